package engine

import (
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

// Errors of Reweight and OpenView. Any other Reweight error means that the table is forbidden.
var (
	ErrNoReplica = errors.New("this node has no replica of the shard")
	ErrNotLeader = replica.ErrNotLeader
	// ErrBusy is temporary: a change is in flight or a member is still catching up.
	ErrBusy = replica.ErrBusy
)

// ShardStatus describes one local replica.
type ShardStatus = shard.Status

// PeerStatus is this node's verdict on a peer or on itself.
type PeerStatus struct {
	Node    quorum.NodeID
	Verdict health.Verdict
	// FaultDuration is the time since Verdict was last Healthy.
	FaultDuration time.Duration
	// RemainingProbation is the least time until Verdict.Probation ends.
	RemainingProbation time.Duration
}

// Suppression is a change of a led shard that waits for Remaining.
type Suppression struct {
	planner.Suppression
	Shard     quorum.ShardID
	Remaining time.Duration
}

// BlockedMove is a node that the move of a led shard waits for.
type BlockedMove struct {
	planner.BlockedMove
	Shard quorum.ShardID
}

// Counters count events since the node started.
type Counters struct {
	replica.Counters
	Reads, Writes, Refusals    uint64
	FramesSent, FramesReceived uint64
	Flushes, FlushedBytes      uint64
	// Stalls counts the probes, or runs of them, that a peer left unanswered for the stall timeout.
	Probes, Stalls          uint64
	Checkpoints, ShardTicks uint64
}

// Status is a copy of the engine's state, for operators.
type Status struct {
	// Shards lists the replicas that have data, in shard order.
	Shards []ShardStatus
	// AwaitedReplicas lists, in order, the shards that the map assigns to this node and that have not arrived.
	AwaitedReplicas []quorum.ShardID
	AwaitsWitnesses bool
	Suppressions    []Suppression
	BlockedMoves    []BlockedMove
	// Peers includes this node.
	Peers    []PeerStatus
	Counters Counters
	Lookups  lookup.Status
	// ReasonCounters counts faults by cause, and reweights and handovers by trigger.
	ReasonCounters  map[string]uint64
	PendingRequests int
	LogBytes        int64
	// LostClockTime is that of shard.Env.
	LostClockTime time.Duration
	// DiskError is the flush error after which the node answers only reads.
	DiskError string
	// ResourceLimit is the reason for which the node refuses new data.
	ResourceLimit string
}

// GetStatus returns the state of the node.
func (e *Engine) GetStatus() Status {
	status := Status{
		Peers:           []PeerStatus{e.getPeerStatus(e.self)},
		Counters:        e.counters,
		Lookups:         e.env.Lookups.GetStatus(),
		ReasonCounters:  map[string]uint64{},
		PendingRequests: e.env.PendingRequests,
		LogBytes:        e.log.countBytes(),
		LostClockTime:   e.env.LostClockTime,
		DiskError:       e.diskError,
		ResourceLimit:   e.resourceLimit,
	}
	status.AwaitedReplicas, status.AwaitsWitnesses = e.listAwaitedReplicas(), e.AwaitsWitnesses()
	status.Counters.Counters = e.env.Counters
	status.Counters.Refusals = e.env.Refusals
	e.monitor.ExportCounters(status.ReasonCounters)
	e.planner.ExportCounters(status.ReasonCounters)
	for _, hosted := range e.shardList {
		if hosted.HasData() {
			status.Shards = append(status.Shards, hosted.GetStatus())
		}
		for _, blocked := range e.planner.GetBlockedMoves(hosted.GetShard()) {
			status.BlockedMoves = append(status.BlockedMoves, BlockedMove{blocked, hosted.GetShard()})
		}
		for _, suppression := range e.planner.GetSuppressions(hosted.GetShard()) {
			if suppression.Until > e.now.Monotonic {
				status.Suppressions = append(status.Suppressions, Suppression{suppression, hosted.GetShard(), suppression.Until - e.now.Monotonic})
			}
		}
	}
	for _, peer := range e.peerList {
		status.Peers = append(status.Peers, e.getPeerStatus(peer.id))
	}
	return status
}

// GetShardStatus returns the state of the local replica, or false if it has no data.
func (e *Engine) GetShardStatus(id quorum.ShardID) (ShardStatus, bool) {
	if hosted := e.findShard(id); hosted != nil && hosted.HasData() {
		return hosted.GetStatus(), true
	}
	return ShardStatus{}, false
}

// FindSupersedingSettings returns the newest settings that a led shard has committed, if they must replace those of the map.
func (e *Engine) FindSupersedingSettings() (newest command.Settings, found bool) {
	for _, hosted := range e.shardList {
		if settings, ok := hosted.FindSupersedingSettings(); ok && settings.Revision > newest.Revision {
			newest = settings
		}
	}
	return newest, newest.Revision != 0
}

// OpenView returns the applied state of the local replica. The caller releases view.
func (e *Engine) OpenView(id quorum.ShardID) (appliedIndex uint64, view *kv.View, err error) {
	hosted := e.findShard(id)
	if hosted == nil || !hosted.IsAvailable() {
		return 0, nil, ErrNoReplica
	}
	return hosted.GetAppliedIndex(), hosted.OpenView(), nil
}

// IsHandoverDone reports whether no shard that this node leads has a member that could take over.
func (e *Engine) IsHandoverDone() bool {
	return !slices.ContainsFunc(e.shardList, (*hostedShard).HasSuccessor)
}
