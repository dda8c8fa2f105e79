package shard

// The store's clock times holds and idempotency keys. The leader advances it by its own monotonic
// time, counted from a moment at which it had applied every earlier Advance. So the clock never runs
// fast, whatever the wall clocks do. It loses the time between the last Advance and the next
// leader's first, which only delays an expiry. A shard with nothing to expire logs nothing.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

const (
	// minAdvanceInterval bounds the rate of Advance entries, and is the precision of a hold's timeout.
	minAdvanceInterval = 50 * time.Millisecond
	// An Advance comes after a quarter of the time to the next deadline, and at least this often, which bounds the loss at a leader change.
	maxAdvanceInterval = time.Minute
	maxReleasesPerTick = 256
)

type leaderClock struct {
	// offsetMs converts the monotonic time to the store's clock. It is valid if isRunning.
	offsetMs  int64
	isRunning bool
	// lastIndex is that of the last Advance or Release. The next is proposed only once it is applied.
	lastIndex uint64
}

func (s *Shard) tickClock(store *kv.Store) {
	retentionMs := s.env.Host.GetIdempotencyRetention().Milliseconds()
	deadlineMs, hasDeadline := store.GetNextDeadlineMs(retentionMs)
	if !hasDeadline || retentionMs == 0 || !s.HasCommittedInTerm() || s.countApplicable() > 0 || s.GetAppliedIndex() < s.clock.lastIndex || !s.canProposeChange() {
		return
	}
	loggedMs := store.GetClockMs()
	if !s.clock.isRunning {
		s.clock.offsetMs, s.clock.isRunning = loggedMs-s.env.Now.Milliseconds()-1, true
	}
	for _, release := range store.ListReleases(maxReleasesPerTick) {
		s.clock.lastIndex = s.replica.Propose(release.AppendTo(nil))
	}
	intervalMs := max(min((deadlineMs-loggedMs)/4, maxAdvanceInterval.Milliseconds()), minAdvanceInterval.Milliseconds())
	if nowMs := s.env.Now.Milliseconds() + s.clock.offsetMs; nowMs-loggedMs >= intervalMs {
		advance := command.Command{Kind: command.Advance, ClockMs: nowMs, RetentionMs: retentionMs, UnixMs: s.env.Host.GetUnixMs()}
		s.clock.lastIndex = s.replica.Propose(advance.AppendTo(nil))
	}
}

// hasPaymentWork reports that tickPayments needs regular ticks. A later deadline is served by the ticks of an idle shard.
func (s *Shard) hasPaymentWork() bool {
	if !s.IsLeader() {
		return false
	}
	store := s.machine.getStore()
	deadlineMs, hasDeadline := store.GetNextDeadlineMs(s.env.Host.GetIdempotencyRetention().Milliseconds())
	return len(s.deliveries.list) > 0 || store.CountTransfers() > 0 && !store.IsRestoring() ||
		hasDeadline && deadlineMs-store.GetClockMs() < maxAdvanceInterval.Milliseconds()
}

// tickPayments does the leader's periodic work for transfers, holds and idempotency keys.
func (s *Shard) tickPayments() {
	if !s.IsLeader() {
		return
	}
	if store := s.machine.getStore(); !store.IsRestoring() {
		s.tickDeliveries(store)
		s.tickClock(store)
	}
}
