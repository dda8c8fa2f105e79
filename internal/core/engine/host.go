// Package engine is the deterministic part of a node: all its replicas, its view
// of its peers, the planner, and the layout of frames and log batches. It does no
// I/O and reads no clock, so the server and the simulator run the same code.
//
// A driver repeats three steps on one goroutine: SetTime, any number of inputs,
// then Flush. Inputs borrow their slices only for the call.
package engine

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/core/shard"
)

// Ticket identifies a client request. The engine only hands it back.
type Ticket = shard.Ticket

// Time is a reading of both clocks. Only request expiry and witness numbers use UnixMs.
type Time struct {
	// Monotonic is positive and never decreases.
	Monotonic time.Duration
	UnixMs    int64
}

// Host performs the engine's effects. No method may block or call the engine.
// Slices and results are borrowed for the call unless stated otherwise.
type Host interface {
	// SendFrame sends frame to a peer's ReceiveFrame. It may be lost.
	SendFrame(to quorum.NodeID, frame []byte)
	// Respond answers a request. It is called exactly once for each Submit.
	Respond(ticket Ticket, result *command.Result)
	// SendCredit sends credit to the leader of a shard in any cell, as a client's router would, and then
	// calls CompleteCredit, exactly once. Any status other than OK and Rejected makes the engine send it again.
	SendCredit(destination quorum.ShardID, credit *command.Command)
	// Sender does the same for the steps of other payments, and then calls CompletePaymentStep.
	coordinator.Sender
	// WriteBatch appends batch to the log and then calls CompleteBatch. One batch
	// is in flight at a time, and it stays valid until CompleteBatch.
	WriteBatch(sequence uint64, batch []byte)
	// MarkDiskVerified calls storage.Store.MarkVerified.
	MarkDiskVerified()
	// MarkDiskUnverified calls storage.Store.MarkUnverified before it returns.
	MarkDiskUnverified()
	// TruncateLog allows the batches below sequence to be dropped.
	TruncateLog(sequence uint64)
	// WriteCheckpoint saves and releases view, then calls CompleteCheckpoint.
	WriteCheckpoint(id uint64, view *kv.View)
	// DeleteCheckpoint removes a checkpoint that the log no longer refers to.
	DeleteCheckpoint(id uint64)
	// SendStateCopy delivers header and view to the peer's ReceiveStateCopy,
	// releases view, then calls CompleteStateCopySend. The host owns header.
	SendStateCopy(sendID uint64, to quorum.NodeID, header []byte, view *kv.View)
	// WriteBacklog saves entries under a checkpoint ID, unless disk space is short, then calls CompleteBacklogWrite.
	// They stay valid until then. DeleteCheckpoint or the next start removes them.
	WriteBacklog(shard quorum.ShardID, id uint64, entries []byte)
	// ReadBacklog passes those entries to CompleteBacklogRead.
	ReadBacklog(shard quorum.ShardID, id uint64)
	// StartApplyJob should call job.Run soon, on another goroutine. Otherwise the engine does the work itself.
	StartApplyJob(job *shard.ApplyJob)
	// StartArchiveJob calls job.Run off the event loop, and then CompleteArchiveJob, exactly once.
	// No job may wait for a background job unless it is one itself.
	StartArchiveJob(job *filesync.Job)
	// FetchArchiveFile passes the requested bytes of a peer's file to fetch.Receive, off the event loop, and then calls
	// CompleteArchiveFetch, exactly once. It fails with an *archive.DamageError if the peer lacks the file, and with
	// another error if the peer stops sending. The peer's engine takes no part.
	FetchArchiveFile(fetch *filesync.Fetch)
	// FetchMap reports that a peer contains a newer cluster map. It is repeated until SetMap.
	FetchMap(from quorum.NodeID)
}

// Config identifies the node.
type Config struct {
	Self quorum.NodeID
	// BootID is random, nonzero and new at every start. It seeds all the engine's randomness.
	BootID uint64
	// Secret must be unpredictable, also to those who know BootID.
	Secret  secret.Secret
	Options Options
	// CreditCarrier is nil if the host sends all credits through a router.
	CreditCarrier CreditCarrier
}

// Options are the engine's settings. Start from DefaultOptions.
type Options struct {
	// RecoveryTimeout is how long a voter must leave requests unanswered before
	// recovering replicas form a quorum without it. Zero waits for every voter.
	RecoveryTimeout time.Duration
	Mechanisms      planner.Mechanisms
	// Hedging asks the fastest quorum first and the others when it is late. Without it, every round asks every voter.
	Hedging bool
	// MinLogBytes is the log size below which no checkpoint is written.
	MinLogBytes int64
	// RetainedLogBytes bounds the applied entries that a replica keeps in memory for lagging peers.
	RetainedLogBytes int
	// RetainedLogBudgetBytes bounds those that all replicas together keep for peers that are not healthy.
	RetainedLogBudgetBytes int
	// MaxPaymentSteps is coordinator.Node.MaxSteps.
	MaxPaymentSteps int
	// MaxIterationWeight bounds the requests that one iteration starts, in units of a read, and the credits that one tick resends.
	MaxIterationWeight int
	// ShardsPerTick is the number of active shards from which a steady follower skips ticks: with n times as many, it gets every nth.
	ShardsPerTick int
	// LargeWriteBytes is the size from which a Put waits while the uncommitted ones would delay smaller writes.
	LargeWriteBytes int
	// MaxPendingRequests and MaxPendingBytes bound the admitted, unanswered requests. A Get counts less; see shard.RequestWeight.
	MaxPendingRequests int
	MaxPendingBytes    int
	Archive            filesync.Options
	// MaxTailBytes bounds the outcomes, and the history, that a shard takes while their frozen tail waits for a file,
	// and so the next file. It must exceed the sizes at which Archive freezes them.
	MaxTailBytes int64
	// MaxNodeTailBytes bounds the tails of all replicas, with the frozen ones, while a shard's nodes are limited and may save no file.
	MaxNodeTailBytes int64
	// FeedCacheBytes bounds the parts of history files that wait for the next pages of the feed.
	FeedCacheBytes int64
	// MaxLinkBytes bounds the links that the node's shards open to other shards.
	MaxLinkBytes int64
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		RecoveryTimeout:        5 * time.Second,
		Mechanisms:             planner.Mechanisms{MoveVotes: true, MoveLeaders: true, MoveReplicas: true},
		Hedging:                true,
		MinLogBytes:            128 << 20,
		RetainedLogBytes:       2 << 20,
		RetainedLogBudgetBytes: 256 << 20,
		MaxIterationWeight:     1600,
		MaxPaymentSteps:        coordinator.DefaultMaxSteps,
		ShardsPerTick:          8,
		LargeWriteBytes:        1 << 10,
		MaxPendingRequests:     32 << 10,
		MaxPendingBytes:        128 << 20,
		Archive:                filesync.DefaultOptions(),
		MaxTailBytes:           32 << 20,
		MaxNodeTailBytes:       16 << 30,
		FeedCacheBytes:         256 << 20,
		MaxLinkBytes:           16 << 30,
	}
}
