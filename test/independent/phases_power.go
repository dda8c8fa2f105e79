package main

// These phases replace the others under -machines. The tests in ./payments have further ones, and wrong clocks.

import (
	"errors"
	"slices"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/machine"
	"bunting.example/independent/record"
)

func (r *run) listPowerPhases() []phase {
	return []phase{
		{"slow-flushes", r.delayFlushes},
		{"power-loss-of-minority", func() error { return r.repeatPowerLosses(r.getMinority()) }},
		{"power-loss-of-majority", func() error { return r.repeatPowerLosses(r.getMinority() + 2) }},
		{"power-loss-of-all", func() error { return r.repeatPowerLosses(len(r.cluster.ListMembers())) }},
		{"power-loss-with-old-disks", r.cutPowerAndRollBackDisks},
	}
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *run) cutPower(nodes []*cluster.Node) error {
	_, err := cluster.CutPower(nodes, r.random, r.drawDuration(500*time.Millisecond))
	if len(nodes) == len(r.cluster.ListMembers()) {
		r.addCount(record.CountFullRestarts, 1)
	}
	return err
}

// repeatPowerLosses cuts the power of nodeCount random nodes, also while they recover from the previous loss.
func (r *run) repeatPowerLosses(nodeCount int) error {
	for range 8 {
		nodes := r.shuffleMembers()[:nodeCount]
		if err := errors.Join(r.cutPower(nodes), cluster.StartNodes(nodes)); err != nil {
			return err
		}
		r.sleep(r.drawDuration(3 * time.Second))
	}
	return nil
}

// cutPowerAndRollBackDisks is loseDisks with snapshots of whole volumes, and with a power loss of every node.
func (r *run) cutPowerAndRollBackDisks() error {
	members := r.shuffleMembers()
	stale, others := members[:r.getMinority()], members[r.getMinority():]
	victims := others[:len(stale)]
	err := r.cutPower(stale)
	var images []machine.Image
	for _, node := range victims {
		images = append(images, node.Machine.TakeSnapshot())
	}
	r.sleep(3 * time.Second)
	err = errors.Join(err, r.cutPower(others))
	for index, node := range victims {
		node.Machine.Image = images[index]
	}
	r.addCount(record.CountLostDisks, len(victims))
	err = errors.Join(err, cluster.StartNodes(slices.Concat(stale, victims)))
	r.sleep(10 * time.Second) // Longer than --recovery-timeout.
	return err
}
