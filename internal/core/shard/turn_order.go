package shard

// In arrival order, a fast caller would wait for the sum of all slow callers' turns. So after a long turn, those that
// have waited behind it pass a first waiter that needs over twice as long, for as long as that turn has lasted.
// That also bounds the delay of the slow ones. The duration of a turn stays the key's, so that no caller loses its first.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// minPassedTurn keeps the variation of ordinary turns from changing their order.
	minPassedTurn = 2 * minTurnTimeout
	// maxMeasuredClients bounds turnOrder.usedDurations.
	maxMeasuredClients = 1024
)

type turnOrder struct {
	// client has the last turn, which isOutOfOrder if it passed an earlier waiter.
	client       admission.FlowID
	isOutOfOrder bool
	// usedDurations has the length of each client's last turn, or 0 if that has timed out, on a contended key.
	usedDurations map[admission.FlowID]time.Duration
	// Waiters that were received by reorderFrom may pass slower ones until reorderUntil.
	reorderFrom, reorderUntil time.Duration
	// mayNewClientPass is false once a client without a measurement has passed and was slow.
	mayNewClientPass bool
}

// measureTurn precedes the end of the open turn, by its timeout or by a request.
func (queue *turnQueue) measureTurn(now time.Duration) {
	duration := max(min(now, queue.endsAt)-queue.startedAt, 1)
	_, wasKnown := queue.usedDurations[queue.client]
	if (!queue.isOutOfOrder || !wasKnown) && duration >= minPassedTurn {
		queue.reorderFrom = now
		queue.reorderUntil = now + duration
		queue.mayNewClientPass = !queue.isOutOfOrder
	}
	if now < queue.endsAt && len(queue.waiters) == 0 && !queue.isRelevant(now) {
		return // an uncontended Update allocates nothing
	}
	// The late Put of another client may have ended this turn.
	isAmbiguous := slices.ContainsFunc(queue.expiredTurns, func(turn expiredTurn) bool {
		return turn.baseDigest == queue.baseDigest || turn.baseDigest == command.ValueDigest{}
	})
	switch {
	case isAmbiguous && now < queue.endsAt:
		return
	case now >= queue.endsAt:
		duration = 0
	}
	if queue.usedDurations == nil {
		queue.usedDurations = map[admission.FlowID]time.Duration{}
	}
	if len(queue.usedDurations) >= maxMeasuredClients {
		clear(queue.usedDurations)
	}
	queue.usedDurations[queue.client] = duration
}

// selectWaiter returns the index of the waiter that gets the next turn.
func (queue *turnQueue) selectWaiter(now time.Duration) int {
	if now >= queue.reorderUntil {
		return 0
	}
	firstDuration, isFirstKnown := queue.usedDurations[queue.waiters[0].client]
	if firstDuration == 0 {
		firstDuration = queue.getExtendedDuration(now) / 2 // an extension is twice the slowest caller's time
	}
	if firstDuration < minPassedTurn {
		return 0
	}
	selected := 0
	maxDuration := firstDuration / 2
	for index, waiter := range queue.waiters {
		duration, isKnown := queue.usedDurations[waiter.client]
		switch {
		case waiter.receivedAt > queue.reorderFrom:
			return selected
		case duration > 0 && duration < maxDuration:
			selected = index
			maxDuration = duration
		case !isKnown && isFirstKnown && queue.mayNewClientPass && selected == 0: // a new client may be fast, and costs one turn to measure
			selected = index
		}
	}
	return selected
}
