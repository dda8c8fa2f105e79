package replica

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// Node is what a replica needs from the node that hosts it. No method does I/O or
// calls back into the replica, and pointers are borrowed for the call.
type Node interface {
	Send(to quorum.NodeID, message *Message)
	// GetHealth answers the questions of an election that a policy does not; see policy.go.
	GetHealth(node quorum.NodeID) shardpolicy.Health
	// Probe reports whether node has answered a probe in time since the given time, and sends one if necessary.
	Probe(node quorum.NodeID, since time.Duration) ProbeState
	// ComputePolicy adds the health to inputs, and returns the planner's result.
	ComputePolicy(inputs *shardpolicy.Inputs) shardpolicy.Policy
	// MarkDiskUnverified makes the next process start unverified, unless all replicas recover first.
	MarkDiskUnverified()
}

// Application is the state machine above one replica, and the requests that wait for it. Its methods
// may use the replica's getters and RequestBarrier.
type Application interface {
	// FinishBarrier is called once for each ID that RequestBarrier returned.
	FinishBarrier(id BarrierID, result BarrierResult)
	// NoteTruncation reports that the entries after index were discarded.
	NoteTruncation(index uint64)
	// NoteStepDown reports that this replica will not learn the fate of its proposals as their leader.
	NoteStepDown()
	// DiscardState empties the state machine of a replica that was removed.
	DiscardState()
	// EstimateDataBytes returns the size of the applied state.
	EstimateDataBytes() int64
	// StartStateCopy streams the applied state to a peer, with header before it.
	// It returns false if the node has no capacity for another state copy.
	StartStateCopy(to quorum.NodeID, header *Message) bool
}

// Env is the state that all replicas of a node share.
type Env struct {
	Node Node
	Self quorum.NodeID
	Now  time.Duration
	Rand *rand.Rand
	// ProtocolVersion is that of the node's cluster map, or 0 without one. It decides what a leader may log, never how an entry is applied.
	ProtocolVersion protocol.Version

	// RecoveryTimeout is the time after which an unresponsive member is silent. Zero means never.
	RecoveryTimeout  time.Duration
	RetainedLogBytes int
	// RetainedLogBudgetBytes is shared equally by the retainingCount replicas that keep entries for a lagging member.
	RetainedLogBudgetBytes, retainingCount int
	// lastRecoveryQueryAt is the end of the replicas' shared schedule of recovery queries.
	lastRecoveryQueryAt time.Duration
	// windowDemandBytes is the sum of the leaders' extensions of their send windows.
	windowDemandBytes int
	// Backlogs and Planner are optional.
	Backlogs BacklogStore
	Planner  TablePlanner
	// Hedging asks the fastest quorum first. Without it, every round goes to every member.
	Hedging bool

	// FastTakeover makes leaders name a successor; see takeover.go.
	FastTakeover bool
	// HealthEpoch changes whenever GetHealth may return something new.
	HealthEpoch uint64
	// MembershipEpoch changes whenever some replica's members may have changed.
	MembershipEpoch uint64
	// HasHeardWitnesses is true once every witness has answered or is silent.
	HasHeardWitnesses bool
	// IsDiskVerified is true if the disk is known to lack nothing that an earlier reply depended on.
	IsDiskVerified bool
	// LineageID is shared by consecutive processes of which each started on the verified disk of the one before.
	LineageID uint64
	// DiskFailed is true after a failed flush; replicas then store and acknowledge nothing.
	DiskFailed bool

	// Batch collects the records of the batch with sequence OpenBatch.
	Batch                   []byte
	OpenBatch, FlushedBatch uint64
	// VolatileBatch is the last batch that a volatile reply has depended on. The flush marker verifies nothing until it is flushed.
	VolatileBatch uint64
	// BatchUrgent is set when a client or an election waits for the open batch.
	BatchUrgent      bool
	acknowledgements acknowledgementQueues

	// LastRPCID starts at a random value at every boot, so IDs never repeat across restarts.
	LastRPCID uint64

	Counters Counters

	// replicas is indexed by shard, and nil where the node has none.
	replicas []*Replica
	// freeRounds are reused so that reads do not allocate. The last is the most likely to be in the CPU's cache.
	freeRounds []*readRound

	// Arguments of Node's methods live here because they would otherwise escape to the heap.
	message      Message
	policyInputs shardpolicy.Inputs
}

func (e *Env) addReplica(added *Replica) {
	missingCount := max(int(added.shard)+1-len(e.replicas), 0)
	e.replicas = append(e.replicas, make([]*Replica, missingCount)...)
	e.replicas[added.shard] = added
}

// findReplica returns nil if the node has no replica of shard.
func (e *Env) findReplica(shard quorum.ShardID) *Replica {
	if int(shard) >= len(e.replicas) {
		return nil
	}
	return e.replicas[shard]
}

func (e *Env) newRPCID() uint64 {
	e.LastRPCID++
	return e.LastRPCID
}

func (e *Env) newBootID() uint64 { return e.Rand.Uint64() | 1 }

func (e *Env) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(e.Rand.Int64N(int64(limit) + 1))
}
