package main

import (
	"errors"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

// diskLoss describes how nodes return after they have forgotten writes.
type diskLoss struct {
	nodeCount      int
	isWipe         bool // The disks are empty instead of old.
	needsAdmission bool // The empty nodes have no rejoin-cluster-id.
	isReboot       bool // The flush markers are gone too.
	// areOthersDead keeps the nodes that remember the writes down for longer than --recovery-timeout.
	// Promise 7 allows that only beside one lost disk.
	areOthersDead bool
}

// loseDisks builds the case that loses a write if a replica with an old disk counts: a stale minority misses the
// latest writes, the victims forget them, and these two groups then run without the nodes that remember.
func (r *run) loseDisks(loss diskLoss) (err error) {
	members, minority := r.shuffleMembers(), r.getMinority()
	stale, victims, others := members[:minority], members[minority:][:loss.nodeCount], members[minority+loss.nodeCount:]
	cluster.KillNodes(stale) // Before the images, so that these nodes witness no later flush.
	images := make([]cluster.DiskImage, len(victims))
	for index, node := range victims {
		if images[index], err = node.CopyDisk(); err != nil {
			return err
		}
	}
	r.probeProgress(stale)

	cluster.PauseNodes(others)
	cluster.KillNodes(victims)
	for index, node := range victims {
		if loss.isWipe {
			err = errors.Join(err, node.WipeDisk())
		} else {
			err = errors.Join(err, node.RollBackDisk(images[index]))
		}
		if loss.isReboot {
			err = errors.Join(err, node.ClearRuntimeDirectory())
		}
	}
	r.addCount(record.CountLostDisks, len(victims))
	outage := 3 * time.Second
	if loss.areOthersDead {
		cluster.KillNodes(others)
		r.addCount(record.CountSingleOldDisks, 1)
		outage = 10 * time.Second
	}
	err = errors.Join(err, cluster.StartNodes(stale))
	if loss.needsAdmission {
		err = errors.Join(err, r.startWithoutAdmission(victims, stale[0]), r.admitNodes(victims))
	}
	err = errors.Join(err, cluster.StartNodes(victims))
	r.sleep(outage)
	return err
}
