package replica

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// Ticket identifies a client request. A replica only hands it back.
type Ticket uint64

// PeerHealth is the node's opinion of a peer. It steers timing and the choice of
// whom to ask first; no answer's correctness depends on it.
type PeerHealth struct {
	Down bool
	// OutboundCut peers are Down because this node's frames do not reach them in time.
	OutboundCut bool
	// Isolated is set for the local node while all its peers are Down.
	Isolated bool
	// Suspect peers should not lead: followers campaign against them.
	Suspect      bool
	ShuttingDown bool
	// Limited peers are near their memory or disk limit.
	Limited          bool
	RoundTrip, Flush time.Duration
	// Rank orders peers by predicted latency for each quorum.Kind; lower is faster.
	Rank [2]int
}

// Node is what a replica needs from the node that hosts it. No method does I/O or
// calls back into the replica, and pointers are borrowed for the call.
type Node interface {
	Send(to quorum.NodeID, message *Message)
	Respond(ticket Ticket, result *command.Result)
	// GetHealth works for the local node too.
	GetHealth(node quorum.NodeID) PeerHealth
	// StartSnapshot streams the applied state of source to a peer, with message as
	// its header. It returns false if the node has no capacity for another transfer.
	StartSnapshot(source *Replica, to quorum.NodeID, message *Message) bool
	// ReleaseCheckpoint deletes a checkpoint once the open batch is flushed.
	ReleaseCheckpoint(id uint64)
}

// Env is the state that all replicas of a node share.
type Env struct {
	Node Node
	Self quorum.NodeID
	Now  time.Duration
	Rand *rand.Rand

	// RecoveryTimeout is the time after which an unresponsive member is silent. Zero means never.
	RecoveryTimeout  time.Duration
	RetainedLogBytes int
	// Hedging asks the fastest quorum first. Without it, every round goes to every member.
	Hedging bool

	// HealthEpoch changes whenever GetHealth may return something new.
	HealthEpoch uint64
	// Verified is true once every witness has answered or is silent.
	Verified bool
	// DiskFailed is true after a failed flush; replicas then answer only reads.
	DiskFailed bool

	// Batch collects the records of the batch with sequence OpenBatch.
	Batch                   []byte
	OpenBatch, FlushedBatch uint64
	// BatchUrgent is set when a client or an election waits for the open batch.
	BatchUrgent bool

	// LastRPCID starts at a random value at every boot, so IDs never repeat across restarts.
	LastRPCID uint64

	PendingRequests, PendingBytes int
	Counters                      Counters

	// Arguments of Node's methods live here because they would otherwise escape to the heap.
	message Message
	result  command.Result
}

func (e *Env) newRPCID() uint64 {
	e.LastRPCID++
	return e.LastRPCID
}

func (e *Env) newBootID() uint64 { return e.Rand.Uint64() | 1 }

func (e *Env) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(e.Rand.Int64N(int64(limit) + 1))
}

// Timeouts decide only when to try something. Most are extended by a multiple of
// the measured quorum latency, so that they suit any distance between nodes.
const (
	minHedgeDelay      = 2 * time.Millisecond
	retransmitInterval = 200 * time.Millisecond
	// holdTimeout is how long a request waits for a leader or a reachable quorum.
	holdTimeout = 300 * time.Millisecond
	// roundTimeout bounds a read round or a commit, and with it the disk losses that one round can span.
	roundTimeout = time.Second
	// commitFlushDelay is how long a commit index may stay unflushed on an idle shard.
	commitFlushDelay = 200 * time.Millisecond
)
