package shard

// Two things would starve a caller whatever the order of turns: a turn that is shorter than its round trip and
// function, and other writes of the key during its turn. The leader reacts to each once it has seen it on a key.

import (
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// maxExtendedTurn is below maxTurnWait, after which a waiter would compete with the turn.
	maxExtendedTurn = 900 * time.Millisecond
	// A turn renews its client's extension if it uses over 1/renewalDivisor of it.
	renewalDivisor = 4
	// turnHistoryLifetime spans the retry of a caller with the longest turn.
	turnHistoryLifetime = 3 * time.Second
)

type turnHistory struct {
	// expiredTurns may still get their Put, oldest first.
	expiredTurns []expiredTurn
	// extensions has the clients that need longer turns. All have expired at extendedUntil.
	extensions    map[admission.FlowID]turnExtension
	extendedUntil time.Duration
	// Waiters received by reorderFrom may pass slower ones until reorderUntil.
	reorderFrom, reorderUntil time.Duration
	// Until exclusiveUntil, turns alternate with the key's other writes. Those received by releasedAt precede the next turn.
	exclusiveUntil, releasedAt time.Duration
}

type turnExtension struct{ duration, expiresAt time.Duration }

type expiredTurn struct {
	client admission.FlowID
	// baseDigest is zero if it is unknown.
	baseDigest command.ValueDigest
	startedAt  time.Duration
}

func (h *turnHistory) isRelevant(now time.Duration) bool {
	return len(h.expiredTurns) > 0 || now < max(h.extendedUntil, h.exclusiveUntil)
}

func (h *turnHistory) getExtendedDuration(now time.Duration, client admission.FlowID) time.Duration {
	if extension := h.extensions[client]; now < extension.expiresAt {
		return extension.duration
	}
	return 0
}

func (h *turnHistory) extendTurns(now time.Duration, client admission.FlowID, duration time.Duration) {
	if h.extensions == nil {
		h.extensions = map[admission.FlowID]turnExtension{}
	} else if _, found := h.extensions[client]; !found {
		maps.DeleteFunc(h.extensions, func(_ admission.FlowID, extension turnExtension) bool { return now >= extension.expiresAt })
	}
	h.extendedUntil = now + turnHistoryLifetime
	h.extensions[client] = turnExtension{duration, h.extendedUntil}
}

// closeTurn ends the open turn.
func (queue *turnQueue) closeTurn(now time.Duration) {
	if reorderUntil := now + min(now, queue.endsAt) - queue.startedAt; !queue.isOutOfOrder && reorderUntil > queue.reorderUntil {
		queue.reorderFrom, queue.reorderUntil = now, reorderUntil
	}
	queue.endsAt, queue.releasedAt = 0, now
}

// completeTurn ends the open turn, if any, at its caller's request.
func (queue *turnQueue) completeTurn(now time.Duration) {
	if queue.endsAt == 0 {
		return
	}
	if queue.extendedDuration > 0 && now-queue.startedAt > queue.extendedDuration/renewalDivisor {
		queue.extendTurns(now, queue.client, queue.extendedDuration)
	}
	queue.completedAt = now
	queue.closeTurn(now)
}

// expireTurn ends the open turn if it has timed out.
func (queue *turnQueue) expireTurn(now time.Duration) {
	if queue.endsAt != 0 && now >= queue.endsAt {
		queue.expiredTurns = append(queue.expiredTurns, expiredTurn{queue.client, queue.baseDigest, queue.startedAt})
		queue.closeTurn(now)
	}
	for len(queue.expiredTurns) > 0 && now-queue.expiredTurns[0].startedAt > maxExtendedTurn {
		queue.expiredTurns = queue.expiredTurns[1:]
	}
}

// extendAfterLatePut lengthens the turns of client if its Put on baseDigest belongs to an expired one.
func (queue *turnQueue) extendAfterLatePut(now time.Duration, client admission.FlowID, baseDigest command.ValueDigest) {
	index := slices.IndexFunc(queue.expiredTurns, func(turn expiredTurn) bool {
		return turn.client == client && (turn.baseDigest == baseDigest || turn.baseDigest == command.ValueDigest{})
	})
	// The turn after an abandoned one has the same base.
	if index < 0 || queue.endsAt != 0 && queue.client == client && queue.baseDigest == baseDigest {
		return
	}
	queue.extendTurns(now, client, min(2*(now-queue.expiredTurns[index].startedAt), maxExtendedTurn))
	queue.expiredTurns = slices.Delete(queue.expiredTurns, index, index+1)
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
