package main

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// phase injects a fault into a healthy cluster. The caller heals it.
type phase struct {
	name   string
	inject func() error
}

func (r *run) listPhases() []phase {
	if r.hasMachines {
		return r.listPowerPhases()
	}
	delay := durationpb.New(800 * time.Millisecond)
	return []phase{
		{"slow-flushes", r.delayFlushes},
		{"short-pauses", r.repeatShortPauses},
		{"kill-minority", func() error { return r.failMinority(cluster.KillNodes) }},
		{"pause-minority", func() error { return r.failMinority(cluster.PauseNodes) }},
		{"split", r.splitNetwork},
		{"one-way-links", r.dropRandomLinks},
		{"slow-network", func() error { return r.slowOneNode(&api.SetFaultRequest{NetworkDelay: delay}) }},
		{"slow-answers", r.delayAnswers},
		{"slow-disk", func() error { return r.slowOneNode(&api.SetFaultRequest{DiskDelay: delay}) }},
		{"kill-majority", r.killMajority},
		{"kill-all", func() error { return r.killEverything(false) }},
		{"wipe-minority", func() error { return r.loseDisks(diskLoss{nodeCount: r.getMinority(), isWipe: true}) }},
		{"roll-back-minority", func() error { return r.loseDisks(diskLoss{nodeCount: r.getMinority()}) }},
		{"one-old-disk", func() error { return r.loseDisks(diskLoss{nodeCount: 1, areOthersDead: true}) }},
		{"one-old-disk-rebooted", func() error { return r.loseDisks(diskLoss{nodeCount: 1, areOthersDead: true, isReboot: true}) }},
		{"admit-minority", func() error {
			return r.loseDisks(diskLoss{nodeCount: r.getMinority(), isWipe: true, needsAdmission: true})
		}},
		{"unmounted-majority", r.startMajorityWithoutVolumes},
		{"foreign-cluster", r.startForeignCluster},
		{"graceful-restarts", r.restartGracefully},
		{"backup", r.backUpBesideDeadNode},
		{"short-pauses-with-late-messages", r.repeatPausesWithLateMessages},
		{"add-node", r.addNode},
		{"replace-dead-node", r.replaceDeadNode},
		{"remove-node", r.removeNode},
		{"expiry", r.expireHoldsAcrossLeaderChanges},
		{"expires-at", r.captureAfterUnmeasuredOutage},
		{"overload-one-key", func() error { return r.overloadCluster(hotWriteBurstSize, newHotWrite, hotKey) }},
		{"overload-transfers", func() error {
			return r.overloadCluster(transferBurstSize, newMerchantTransfer, merchantKey, payerKeys[0])
		}},
		{"reboot-all", func() error { return r.killEverything(true) }},
	}
}

func (r *run) getMinority() int { return (r.record.ReplicaCount - 1) / 2 }

func (r *run) shuffleMembers() []*cluster.Node {
	return slices.Concat(r.cluster.ShuffleCells(r.random)...)
}

// delayFlushes leaves only a minority of disks fast, so every write quorum has a slow one.
func (r *run) delayFlushes() error {
	const delay = 300 * time.Millisecond
	if err := cluster.SetFault(r.ctx, r.shuffleMembers()[r.getMinority():], &api.SetFaultRequest{DiskDelay: durationpb.New(delay)}); err != nil {
		return err
	}
	start := r.getTime()
	r.sleep(3 * time.Second)
	r.probeProgress(nil)
	r.record.SlowDisks = append(r.record.SlowDisks, record.SlowDisks{Interval: record.Interval{Start: start, End: r.getTime()}, Delay: delay})
	return nil
}

// pauseRandomNodes pauses one or two of nodes at a time, for about as long as a takeover needs, until isDone.
func (r *run) pauseRandomNodes(nodes []*cluster.Node, isDone func() bool) {
	for !isDone() && r.ctx.Err() == nil {
		paused := []*cluster.Node{nodes[r.random.IntN(len(nodes))], nodes[r.random.IntN(len(nodes))]}[:1+r.random.IntN(2)]
		cluster.PauseNodes(paused)
		r.sleep(time.Duration(10+r.random.IntN(140)) * time.Millisecond)
		for _, node := range paused {
			node.Signal(syscall.SIGCONT)
		}
		r.sleep(time.Duration(r.random.IntN(200)) * time.Millisecond)
	}
}

func (r *run) repeatShortPauses() error {
	countBefore, errBefore := r.sumTakeovers()
	end := r.getTime() + 15*time.Second
	r.pauseRandomNodes(r.cluster.ShuffleCells(r.random)[0], func() bool { return r.getTime() > end })
	countAfter, errAfter := r.sumTakeovers()
	r.addCount(record.CountTakeovers, countAfter-countBefore)
	return errors.Join(errBefore, errAfter)
}

func (r *run) repeatPausesWithLateMessages() error {
	fault := &api.SetFaultRequest{LateMessagePercent: 3, LateFlushPercent: 5, LossPercent: 2}
	var nodes []*cluster.Node
	for _, cell := range r.cluster.ShuffleCells(r.random) {
		nodes = append(nodes, cell[:3]...)
	}
	return errors.Join(cluster.SetFault(r.ctx, nodes, fault), r.repeatShortPauses())
}

func (r *run) failMinority(fail func([]*cluster.Node)) error {
	nodes := r.shuffleMembers()[:r.getMinority()]
	fail(nodes)
	r.probeProgress(nodes)
	r.sleep(3 * time.Second)
	return nil
}

// partitionMinority cuts the first of members off from the others, in both directions.
func (r *run) partitionMinority(members []*cluster.Node) error {
	minority, majority := members[:r.getMinority()], members[r.getMinority():]
	return errors.Join(
		cluster.SetFault(r.ctx, minority, &api.SetFaultRequest{DropTo: cluster.ListNames(majority)}),
		cluster.SetFault(r.ctx, majority, &api.SetFaultRequest{DropTo: cluster.ListNames(minority)}),
	)
}

func (r *run) splitNetwork() error {
	members := r.shuffleMembers()
	if err := r.partitionMinority(members); err != nil {
		return err
	}
	minority := members[:r.getMinority()]
	r.probeRefusals(r.listUnaryTargets(minority))
	r.probeProgress(minority)
	return nil
}

// dropRandomLinks may leave no quorum, so only the answers are checked.
func (r *run) dropRandomLinks() error {
	for range 4 {
		if err := r.cluster.DropRandomLinks(r.ctx, r.random); err != nil {
			return err
		}
		r.sleep(1500 * time.Millisecond)
	}
	return nil
}

func (r *run) slowOneNode(fault *api.SetFaultRequest) error {
	node := r.shuffleMembers()[:1]
	if err := cluster.SetFault(r.ctx, node, fault); err != nil {
		return err
	}
	r.probeProgress(node)
	r.sleep(3 * time.Second)
	return nil
}

// delayAnswers makes every read of the Go client late, while the replicas go on applying writes at full speed.
func (r *run) delayAnswers() error {
	members := r.cluster.ListMembers()
	err := cluster.SetFault(r.ctx, members, &api.SetFaultRequest{NetworkDelay: durationpb.New(250 * time.Millisecond), ExemptPeers: cluster.ListNames(members)})
	r.sleep(6 * time.Second)
	return err
}

func (r *run) killMajority() error {
	members := r.shuffleMembers()
	cluster.KillNodes(members[r.getMinority():])
	r.probeRefusals(append(r.listUnaryTargets(members[:r.getMinority()]), r.targets.goClient, r.targets.proxy[0], r.targets.proxy[1], r.targets.proxy[2]))
	return nil
}

func (r *run) killEverything(isReboot bool) (err error) {
	members := r.cluster.ListMembers()
	cluster.KillNodes(members)
	cluster.Stop(syscall.SIGKILL, r.proxy)
	for _, node := range members {
		if isReboot {
			err = errors.Join(err, node.ClearRuntimeDirectory())
		}
	}
	r.addCount(record.CountFullRestarts, 1)
	err = errors.Join(err, cluster.StartNodes(members), r.proxy.Start())
	r.probeProgress(nil)
	return err
}

func (r *run) restartGracefully() error {
	cluster.Stop(syscall.SIGTERM, r.proxy)
	if err := r.proxy.Start(); err != nil {
		return err
	}
	for _, node := range r.shuffleMembers()[:3] {
		cluster.Stop(syscall.SIGTERM, node.Process)
		if err := r.cluster.Heal(r.ctx, recoveryTimeout); err != nil {
			return err
		}
	}
	return nil
}
