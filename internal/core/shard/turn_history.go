package shard

// Two things would starve a caller whatever the order of turns: a turn that is shorter than its round trip and
// function, and other writes of the key during its turn. The leader reacts to each once it has seen it on a key.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// maxExtendedTurn is below maxTurnWait, after which a waiter would compete with the turn.
	maxExtendedTurn = command.MaxTurnDuration
	// maxTurnGrowth keeps one paused caller from making abandoned turns expensive.
	maxTurnGrowth = 4
	// turnHistoryLifetime spans the retry of a caller with the longest turn.
	turnHistoryLifetime = 3 * time.Second
)

type turnHistory struct {
	// expiredTurns may still get their Put, oldest first.
	expiredTurns []expiredTurn
	// Turns last extendedDuration until extendedUntil.
	extendedDuration, extendedUntil time.Duration
	// Until exclusiveUntil, turns alternate with the key's other writes. Those received by releasedAt precede the next turn.
	exclusiveUntil, releasedAt time.Duration
}

type expiredTurn struct {
	// baseDigest is zero if it is unknown.
	baseDigest          command.ValueDigest
	startedAt, duration time.Duration
}

func (h *turnHistory) isRelevant(now time.Duration) bool {
	return len(h.expiredTurns) > 0 || now < max(h.extendedUntil, h.exclusiveUntil)
}

func (h *turnHistory) getExtendedDuration(now time.Duration) time.Duration {
	if now >= h.extendedUntil {
		return 0
	}
	return h.extendedDuration
}

// completeTurn ends the open turn, if any, at its caller's request.
func (queue *turnQueue) completeTurn(now time.Duration) {
	if queue.endsAt == 0 {
		return
	}
	queue.measureTurn(now)
	if now < queue.extendedUntil && now-queue.startedAt > queue.extendedDuration/maxTurnGrowth {
		queue.extendedUntil = now + turnHistoryLifetime
	}
	queue.endsAt, queue.completedAt, queue.releasedAt = 0, now, now
}

// expireTurn ends the open turn if it has timed out.
func (queue *turnQueue) expireTurn(now time.Duration) {
	if queue.endsAt != 0 && now >= queue.endsAt {
		queue.measureTurn(now)
		queue.expiredTurns = append(queue.expiredTurns, expiredTurn{queue.baseDigest, queue.startedAt, queue.endsAt - queue.startedAt})
		queue.endsAt, queue.releasedAt = 0, now
	}
	for len(queue.expiredTurns) > 0 && now-queue.expiredTurns[0].startedAt > maxExtendedTurn {
		queue.expiredTurns = queue.expiredTurns[1:]
	}
}

// extendAfterLatePut lengthens the key's turns if a Put on baseDigest belongs to an expired one.
func (queue *turnQueue) extendAfterLatePut(now time.Duration, baseDigest command.ValueDigest) {
	index := slices.IndexFunc(queue.expiredTurns, func(turn expiredTurn) bool {
		return turn.baseDigest == baseDigest || turn.baseDigest == command.ValueDigest{}
	})
	// The turn after an abandoned one has the same base.
	if index < 0 || queue.endsAt != 0 && queue.baseDigest == baseDigest {
		return
	}
	late := queue.expiredTurns[index]
	queue.extendedDuration = max(queue.getExtendedDuration(now), min(2*(now-late.startedAt), maxTurnGrowth*late.duration, maxExtendedTurn))
	queue.extendedUntil, queue.expiredTurns = now+turnHistoryLifetime, slices.Delete(queue.expiredTurns, index, index+1)
}

// noteOtherWrite follows the proposal, at index, of a write that belongs to no turn.
func (queue *turnQueue) noteOtherWrite(now time.Duration, index uint64) {
	if queue.isBusy(now) || len(queue.expiredTurns) > 0 {
		queue.exclusiveUntil = now + turnHistoryLifetime
	}
	if queue.awaitedIndex != 0 {
		queue.awaitedIndex = index
	}
}

// mustAwaitTurnEnd reports that a write stays queued until the open or next turn on its key has ended.
func (s *Shard) mustAwaitTurnEnd(write request, body []byte) bool {
	queue, now := s.findTurnQueue(write.keyHash), s.env.Now
	if queue == nil || now >= queue.exclusiveUntil || now-write.receivedAt > maxTurnWait+maxExtendedTurn {
		return false
	}
	var put command.Command
	if queue.expireTurn(now); !queue.isBusy(now) || write.receivedAt <= queue.releasedAt || isPutOfTurn(body, &put) {
		return false
	}
	queue.exclusiveUntil = now + turnHistoryLifetime
	return true
}

// isDelayedByTurn reports that a turn can explain the age of a queued write, which is then no sign of a missing quorum.
func (s *Shard) isDelayedByTurn(write queuedWrite) bool {
	queue := s.findTurnQueue(write.keyHash)
	return queue != nil && s.env.Now < queue.exclusiveUntil && s.env.Now-write.receivedAt <= maxTurnWait+maxExtendedTurn+replica.QueueTimeout
}
