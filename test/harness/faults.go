package harness

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// FaultKind names a fault of one node, or of the whole cluster.
type FaultKind string

// The faults of one node.
const (
	Kill            FaultKind = "kill"
	Pause           FaultKind = "pause"
	Restart         FaultKind = "restart"
	SlowNetwork     FaultKind = "slow-network"
	SlowDisk        FaultKind = "slow-disk"
	Stall           FaultKind = "stall"
	StarveCPU       FaultKind = "starve-cpu"
	LateMessages    FaultKind = "late-messages"
	LateFlushes     FaultKind = "late-flushes"
	LosePackets     FaultKind = "lose-packets"
	LimitBandwidth  FaultKind = "limit-bandwidth"
	SlowLinks       FaultKind = "slow-links"
	Isolate         FaultKind = "isolate"
	DropOutbound    FaultKind = "drop-outbound"
	DropInbound     FaultKind = "drop-inbound"
	DropLinks       FaultKind = "drop-links"
	Wipe            FaultKind = "wipe"
	RestoreCopy     FaultKind = "restore-copy"
	RestoreSnapshot FaultKind = "restore-snapshot"
	CorruptLog      FaultKind = "corrupt-log"
	SlowStateCopy   FaultKind = "slow-state-copy"
)

// The faults of the whole cluster.
const (
	// KillAll kills every node at once and restarts all but one.
	KillAll FaultKind = "kill-all"
	// Split divides the nodes into three sides for a while, so that none has a quorum.
	Split FaultKind = "split"
)

var nodeFaultKinds = []FaultKind{
	Kill, Pause, Restart, SlowNetwork, SlowDisk, Isolate, DropOutbound, DropInbound, DropLinks, Wipe, RestoreCopy, RestoreSnapshot, CorruptLog,
	Stall, StarveCPU, LateMessages, LateFlushes, LosePackets, LimitBandwidth, SlowLinks,
}

// CompoundFaultKinds combine several of AllFaultKinds.
var CompoundFaultKinds = []FaultKind{SlowStateCopy, RestartBesideStall, CutBesideStall, StaleHub, DeathsInTurn}

// AllFaultKinds lists every simple fault.
var AllFaultKinds = append([]FaultKind{KillAll, Split}, nodeFaultKinds...)

// faultRound contains the faults that are active together.
type faultRound struct {
	*Local
	random        *rand.Rand
	faultDuration time.Duration
	settings      map[string]*wqkvv1.SetFaultRequest
	// victims do not count toward the quorum from which progress is required.
	victims, killed, paused []devcluster.Node
	restarted               []devcluster.Node
	hasPartialPartition     bool
}

func (l *Local) newFaultRound(random *rand.Rand, faultDuration time.Duration) *faultRound {
	round := &faultRound{Local: l, random: random, faultDuration: faultDuration, settings: map[string]*wqkvv1.SetFaultRequest{}}
	for _, node := range l.Nodes {
		round.settings[node.ID] = &wqkvv1.SetFaultRequest{}
	}
	return round
}

// injectFault acts on processes and disks at once. Network and disk delays wait for applySettings.
func (r *faultRound) injectFault(ctx context.Context, kind FaultKind, victim devcluster.Node) error {
	switch kind {
	case SlowNetwork, SlowDisk, Stall, StarveCPU, LateMessages, LateFlushes, LosePackets, LimitBandwidth, SlowLinks:
		// The node is responsive, so progress is promised even if a quorum needs it.
	case Restart:
		r.restarted = append(r.restarted, victim)
	default:
		r.victims = append(r.victims, victim)
	}
	// Only a partial partition may keep a restarted node recovering beyond the recovery timeout.
	if r.hasPartialPartition = r.hasPartialPartition || kind == DropLinks; r.hasPartialPartition {
		r.victims, r.restarted = append(r.victims, r.restarted...), nil
	}
	delay := durationpb.New([]time.Duration{20, 100, 800}[r.random.IntN(3)] * time.Millisecond)
	switch kind {
	case Kill:
		r.killed = append(r.killed, victim)
		return r.KillNodes(victim)
	case KillAll:
		r.killed = append(r.killed, victim)
		return errors.Join(r.KillNodes(r.Nodes...), r.RestartNodes(ctx, r.ListOtherNodes(victim)...))
	case Pause:
		r.paused = append(r.paused, victim)
		return r.SignalNodes(syscall.SIGSTOP, victim)
	case Restart:
		return r.RestartNodes(ctx, victim)
	case Split:
		return r.splitCluster(ctx)
	case SlowNetwork:
		r.settings[victim.ID].NetworkDelay = delay
	case SlowDisk:
		r.settings[victim.ID].DiskDelay = delay
	case Stall:
		r.settings[victim.ID].StallPercent = r.drawPercent(5, 60)
	case StarveCPU:
		r.settings[victim.ID].CpuPercent = r.drawPercent(10, 50)
	case LateMessages:
		r.settings[victim.ID].LateMessagePercent = r.drawPercent(5, 30)
	case LateFlushes:
		r.settings[victim.ID].LateFlushPercent = r.drawPercent(5, 30)
	case LosePackets:
		r.settings[victim.ID].LossPercent = r.drawPercent(1, 15)
	case LimitBandwidth:
		r.settings[victim.ID].BitsPerSecond = 1e6
	case SlowLinks:
		r.settings[victim.ID].LinkDelays = map[string]*durationpb.Duration{}
		for _, other := range r.ListOtherNodes(victim) {
			if r.random.IntN(2) == 0 {
				r.settings[victim.ID].LinkDelays[other.ID] = delay
			}
		}
	case Isolate, DropOutbound, DropInbound, DropLinks:
		for _, other := range r.ListOtherNodes(victim) {
			if kind == Isolate || kind == DropOutbound || kind == DropLinks && r.random.IntN(3) == 0 {
				r.dropLink(victim, other)
			}
			if kind == Isolate || kind == DropInbound || kind == DropLinks && r.random.IntN(3) == 0 {
				r.dropLink(other, victim)
			}
		}
	case Wipe:
		return r.replaceDisk(ctx, victim, DiskImage{}.RestoreAsCopy)
	case SlowStateCopy:
		for _, other := range r.ListOtherNodes(victim) {
			r.settings[other.ID].LinkDelays = map[string]*durationpb.Duration{victim.ID: durationpb.New(800 * time.Millisecond)}
		}
		if err := errors.Join(r.applySettings(ctx), r.replaceDisk(ctx, victim, DiskImage{}.RestoreAsCopy)); err != nil {
			return err
		}
		// Progress is required from the arrival of the first state copy on, while the node catches up.
		return WaitUntil(ctx, func(ctx context.Context) error {
			if len(r.listReplicas(ctx, []devcluster.Node{victim})[victim.ID]) == 0 {
				return errors.New("the wiped node has received no state copy")
			}
			return nil
		})
	case RestartBesideStall, CutBesideStall, StaleHub, DeathsInTurn:
		return r.injectOutage(ctx, kind, victim)
	case CorruptLog:
		return r.replaceDisk(ctx, victim, func(directory string) error { return CorruptFiles(directory, "log-*") })
	case RestoreCopy, RestoreSnapshot:
		return r.rollBackDisk(ctx, kind, victim)
	}
	return nil
}

func (r *faultRound) drawPercent(lowest, highest float64) float64 {
	return lowest + (highest-lowest)*r.random.Float64()
}

func (r *faultRound) dropLink(from, to devcluster.Node) {
	r.settings[from.ID].DropTo = append(r.settings[from.ID].DropTo, to.ID)
}

func (r *faultRound) replaceDisk(ctx context.Context, victim devcluster.Node, modify func(directory string) error) error {
	return errors.Join(r.KillNodes(victim), modify(victim.DataDirectory), r.RestartNodes(ctx, victim))
}

// rollBackDisk makes the victim forget what it acknowledges during faultDuration.
func (r *faultRound) rollBackDisk(ctx context.Context, kind FaultKind, victim devcluster.Node) error {
	var image DiskImage
	if err := r.replaceDisk(ctx, victim, func(directory string) (err error) {
		image, err = ReadDiskImage(directory)
		return err
	}); err != nil {
		return err
	}
	timeutil.Sleep(ctx, r.faultDuration)
	if kind == RestoreCopy {
		return r.replaceDisk(ctx, victim, image.RestoreAsCopy)
	}
	return r.replaceDisk(ctx, victim, image.RestoreInPlace)
}

func (r *faultRound) splitCluster(ctx context.Context) error {
	split, sides := r.newFaultRound(r.random, r.faultDuration), r.random.Perm(len(r.Nodes))
	for fromIndex, from := range r.Nodes {
		for toIndex, to := range r.Nodes {
			if sides[fromIndex]%3 != sides[toIndex]%3 {
				split.dropLink(from, to)
			}
		}
	}
	err := split.applySettings(ctx)
	// Longer than an attempt's timeout, so that writes are refused.
	timeutil.Sleep(ctx, 3*time.Second)
	return err // the round's own settings replace the split
}

func (r *faultRound) applySettings(ctx context.Context) error {
	for _, node := range r.ListOtherNodes(append(r.killed, r.paused...)...) {
		if err := r.SetFault(ctx, r.settings[node.ID], node); err != nil {
			return err
		}
	}
	return nil
}

func (r *faultRound) healFaults(ctx context.Context) error {
	return errors.Join(r.SignalNodes(syscall.SIGCONT, r.paused...), r.RestartNodes(ctx, r.killed...), r.SetFault(ctx, &wqkvv1.SetFaultRequest{}, r.Nodes...))
}
