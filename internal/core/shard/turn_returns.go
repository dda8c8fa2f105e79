package shard

// A Refund or a Release returns money to a key, which makes the base of an open turn obsolete. So they alternate with
// the key's turns as its clients' writes do, and wait no longer. A hold cannot be captured once it is due, released or not.
//
// Every tick finds the refused transfers and the due holds again, so nothing is lost with a turnQueue.

import (
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

// deferredReturns are the Refunds and Releases that wait for the end of a turn on their key.
type deferredReturns struct {
	// since is the time at which the oldest was deferred, or 0 if there is none.
	since      time.Duration
	hasRefunds bool
	// releases is a set of encoded commands.
	releases map[string]struct{}
}

// mustDeferReturn reports that a Refund or a Release must wait for the end of a turn. queue is that of its key, or nil.
func (s *Shard) mustDeferReturn(queue *turnQueue) bool {
	if queue == nil {
		return false
	}
	since := queue.returns.since
	if since == 0 {
		since = s.env.Now
	}
	isDeferred := s.mustAwaitTurnEnd(request{keyHash: queue.keyHash, receivedAt: since}, nil)
	if isDeferred {
		queue.returns.since = since
	}
	return isDeferred
}

// proposeReturn returns the index of a Refund or a Release. queue is that of its key, or nil.
func (s *Shard) proposeReturn(queue *turnQueue, body []byte) uint64 {
	index := s.replica.Propose(body)
	if queue != nil {
		queue.noteOtherWrite(s.env.Now, index)
	}
	return index
}

// releaseDueHolds proposes or defers up to limit Releases, and returns their number. Those that are deferred already do not count.
func (s *Shard) releaseDueHolds(store *kv.Store, limit int) (count int) {
	deferredCount := 0
	for index := range s.turnQueues {
		deferredCount += len(s.turnQueues[index].returns.releases)
	}
	for _, release := range store.ListReleases(limit + deferredCount) {
		body, queue := release.AppendTo(nil), s.findTurnQueue(command.HashKey(release.Key))
		if queue != nil {
			if _, isDeferred := queue.returns.releases[string(body)]; isDeferred {
				continue
			}
		}
		switch {
		case !s.mustDeferReturn(queue):
			s.clock.lastIndex = s.proposeReturn(queue, body)
		case queue.returns.releases == nil:
			queue.returns.releases = map[string]struct{}{string(body): {}}
		default:
			queue.returns.releases[string(body)] = struct{}{}
		}
		if count++; count == limit {
			break
		}
	}
	return count
}

// proposeDeferredReturns must precede the start of the next turns, and the queued writes, which may need the money.
func (s *Shard) proposeDeferredReturns() {
	for index := range s.turnQueues {
		queue := &s.turnQueues[index]
		if queue.returns.since == 0 || !s.canProposeChange() || s.mustDeferReturn(queue) {
			continue
		}
		if queue.returns.hasRefunds {
			for _, tracked := range s.deliveries.list {
				if tracked.state == deliveryAnswered && tracked.refusal != command.ReasonNone && command.HashKey(tracked.From) == queue.keyHash {
					s.proposeRefund(tracked)
				}
			}
		}
		s.observeClock() // an applied Advance must be seen before lastIndex rises
		for _, body := range slices.Sorted(maps.Keys(queue.returns.releases)) {
			s.clock.lastIndex = s.proposeReturn(queue, []byte(body))
		}
		queue.returns = deferredReturns{}
	}
}
