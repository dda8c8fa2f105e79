package shard

// A leader orders the callers that read, modify and write one key. Each gets a base value in its turn, and the
// turn ends when its Put is proposed, not committed: the next caller continues from the value of that Put. A
// turn therefore costs one round trip to the client and no flush. journal/update-turns.md has the measurements.
//
// Safety needs none of this. A base is only a guess, and the store checks it as the condition of the Put. That
// condition is the value's digest: a version would be wrong, because another leader can reuse an uncommitted index.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// minTurnTimeout is what a caller that sends no Put costs the others. A later Put is likely to be rejected.
	minTurnTimeout = 10 * time.Millisecond
	// A caller is answered out of turn after maxTurnWait in which no turn was completed, so that it cannot wait behind
	// many that have gone, and after maxTotalTurnWait, when it has probably gone itself.
	maxTurnWait      = time.Second
	maxTotalTurnWait = 5 * time.Second
	// maxTurnKeys bounds the linear search of turnQueues. Callers on further keys get a base and no turn.
	maxTurnKeys = 256
)

// turnQueue exists while a turn on its key is open or a caller waits, and while its turnHistory matters.
type turnQueue struct {
	keyHash uint64
	// endsAt is zero between turns.
	endsAt time.Duration
	// startedAt is the start of the last turn, and completedAt the last end of one before its timeout.
	startedAt, completedAt time.Duration
	waiters                []turnWaiter
	// baseDigest is that of the open turn's base. It is zero if the Put of this turn should not be predicted to succeed.
	baseDigest command.ValueDigest
	// value is the key's predicted value after the entry at valueIndex, which is zero without a prediction.
	value      []byte
	valueIndex uint64
	// awaitedIndex, unless zero, is an entry of unknown effect that must be applied before the next turn.
	awaitedIndex uint64
	turnHistory
	turnReturns
	turnOrder
}

// turnWaiter is dropped when its deadline passes or its connection ends, since an unused turn would delay all others.
type turnWaiter struct {
	queuedWrite
	client admission.FlowID
}

func (s *Shard) findTurnQueue(keyHash uint64) *turnQueue {
	for index := range s.turnQueues {
		if s.turnQueues[index].keyHash == keyHash {
			return &s.turnQueues[index]
		}
	}
	return nil
}

// SubmitTurn is Submit for a Turn that has arrived on the connection client.
func (s *Shard) SubmitTurn(ticket Ticket, keyHash uint64, deadline time.Duration, body []byte, client admission.FlowID) {
	admitted := s.admitRequest(ticket, keyHash, deadline, body)
	queue, step := s.findTurnQueue(admitted.keyHash), command.PeekTurnStep(body)
	switch {
	case !s.IsAvailable():
		s.redirect(admitted, 0)
	case step == command.TurnEnd:
		if queue != nil {
			queue.completeTurn(s.env.Now)
		}
		s.submitRead(admitted, body)
	case !s.IsLeader() || queue == nil && !s.makeRoomForTurnQueue():
		s.answerRead(admitted, body)
	case queue == nil && s.findLastWrite(admitted.keyHash) == 0:
		s.turnQueues = append(s.turnQueues, turnQueue{keyHash: admitted.keyHash, startedAt: s.env.Now, endsAt: s.env.Now + s.getMinTurnDuration()})
		s.answerRead(admitted, body)
	case step == command.TurnTry && (s.findLastWrite(admitted.keyHash) != 0 || queue.isBusy(s.env.Now)):
		s.env.result = command.Result{Status: command.StatusRejected}
		s.respond(admitted)
	case queue == nil:
		s.turnQueues = append(s.turnQueues, turnQueue{keyHash: admitted.keyHash, waiters: []turnWaiter{{queuedWrite{admitted, slices.Clone(body)}, client}}})
	default:
		queue.waiters = append(queue.waiters, turnWaiter{queuedWrite{admitted, slices.Clone(body)}, client})
	}
}

// DropTurnWaiters refuses the callers of client that wait for a turn.
func (s *Shard) DropTurnWaiters(client admission.FlowID) {
	for index := range s.turnQueues {
		queue := &s.turnQueues[index]
		queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter turnWaiter) bool {
			if waiter.client == client {
				s.refuseTurn(waiter)
			}
			return waiter.client == client
		})
	}
}

func (s *Shard) refuseTurn(waiter turnWaiter) {
	s.fail(waiter.request, command.StatusExhausted, command.RefusalOverload, "the key is overloaded: the caller has waited too long for its turn")
}

func (queue *turnQueue) isBusy(now time.Duration) bool {
	return now < queue.endsAt || len(queue.waiters) > 0
}

// makeRoomForTurnQueue drops, at maxTurnKeys, the least recently used queue that is kept only for its history.
func (s *Shard) makeRoomForTurnQueue() (hasRoom bool) {
	oldest := -1
	for index := 0; len(s.turnQueues) >= maxTurnKeys && index < len(s.turnQueues); index++ {
		if queue := &s.turnQueues[index]; !queue.isBusy(s.env.Now) && (oldest < 0 || queue.startedAt < s.turnQueues[oldest].startedAt) {
			oldest = index
		}
	}
	if oldest >= 0 {
		s.turnQueues = slices.Delete(s.turnQueues, oldest, oldest+1)
	}
	return len(s.turnQueues) < maxTurnKeys
}

// getMinTurnDuration takes the round trip to a peer for that to a client.
func (s *Shard) getMinTurnDuration() time.Duration {
	return minTurnTimeout + 4*s.replica.GetLatency(quorum.Read)
}

// isPutOfTurn reports whether body has the condition that SetBase gives. It decodes any Put into put.
func isPutOfTurn(body []byte, put *command.Command) bool {
	return command.PeekKind(body) == command.Put && put.Decode(body) == nil && !put.Condition.Overwrite && put.Condition.ExpectedVersion == 0
}

// endTurn handles a write that was proposed at index, and reports whether later turns assume that it succeeds.
// previousIndex is the key's unapplied entry before it, or 0.
func (queue *turnQueue) endTurn(now time.Duration, body []byte, previousIndex, index uint64) (isPredicted bool) {
	var put command.Command
	if queue.expireTurn(now); isPutOfTurn(body, &put) {
		queue.extendAfterLatePut(now, put.Condition.ExpectedDigest)
	} else {
		queue.noteOtherWrite(now, index)
	}
	switch {
	case put.Kind != command.Put:
	case queue.baseDigest == command.ValueDigest{}:
		queue.completeTurn(now)
	case put.Condition.ExpectedDigest == queue.baseDigest:
		queue.completeTurn(now)
		queue.baseDigest = command.ValueDigest{}
		queue.value, queue.valueIndex = append(queue.value[:0], put.Value...), index
		return true
	case put.HasExpectedDigest() && previousIndex != 0 && queue.valueIndex == previousIndex:
		queue.valueIndex = index // its turn has timed out, so it will be rejected and leave the value as it is
	}
	return false
}

// cancelPrediction follows the rejection of a Put that later turns have continued from.
func (s *Shard) cancelPrediction(keyHash uint64) {
	if queue := s.findTurnQueue(keyHash); queue != nil {
		queue.baseDigest, queue.valueIndex = command.ValueDigest{}, 0
	}
}

// advanceTurns starts the turns that are due, and drops the queues that are finished.
func (s *Shard) advanceTurns() {
	remaining := s.turnQueues[:0]
	for index := range s.turnQueues {
		queue := &s.turnQueues[index]
		queue.expireTurn(s.env.Now)
		s.dropAnsweredCredits(queue)
		for len(queue.waiters) > 0 && (!s.IsLeader() || queue.isFirstWaiterOverdue(s.env.Now)) {
			if s.IsLeader() && s.IsAvailable() {
				s.answerRead(queue.waiters[0].request, queue.waiters[0].body)
			} else {
				s.redirect(queue.waiters[0].request, s.GetLeader())
			}
			queue.waiters = queue.waiters[1:]
		}
		for len(queue.waiters) > 0 && queue.waiters[0].deadline != 0 && s.env.Now >= queue.waiters[0].deadline {
			s.refuseTurn(queue.waiters[0])
			queue.waiters = queue.waiters[1:]
		}
		if len(queue.waiters) > 0 && s.env.Now >= queue.endsAt {
			s.startTurn(queue)
		}
		if !queue.isBusy(s.env.Now) && queue.valueIndex <= s.GetAppliedIndex() {
			queue.value, queue.valueIndex, queue.awaitedIndex = nil, 0, 0
		}
		if s.IsLeader() && (queue.isBusy(s.env.Now) || queue.isRelevant(s.env.Now)) {
			remaining = append(remaining, *queue)
		}
	}
	clear(s.turnQueues[len(remaining):])
	s.turnQueues = remaining
}

func (queue *turnQueue) isFirstWaiterOverdue(now time.Duration) bool {
	receivedAt := queue.waiters[0].receivedAt
	return now-max(receivedAt, queue.completedAt) > maxTurnWait || now-receivedAt > maxTotalTurnWait
}

// startTurn answers the next waiter, unless the key's value depends on an unapplied entry of unknown effect, or on a credit.
func (s *Shard) startTurn(queue *turnQueue) {
	if len(queue.awaitedCredits) > 0 {
		return
	}
	position := queue.selectWaiter(s.env.Now)
	first, lastIndex, result := queue.waiters[position], s.findLastWrite(queue.keyHash), &s.env.result
	if lastIndex != 0 && lastIndex == queue.valueIndex {
		*result = command.Result{Value: queue.value}
	} else {
		if queue.awaitedIndex == 0 {
			queue.awaitedIndex = lastIndex
		}
		if queue.awaitedIndex > s.GetAppliedIndex() {
			return
		}
		s.readStore(first.body, first.keyHash)
	}
	copy(queue.waiters[1:], queue.waiters[:position])
	queue.waiters, queue.awaitedIndex = queue.waiters[1:], 0
	queue.client = first.client
	queue.isOutOfOrder = position > 0
	queue.startedAt, queue.endsAt = s.env.Now, s.env.Now+max(s.getMinTurnDuration(), queue.getExtendedDuration(s.env.Now))
	if queue.baseDigest = (command.ValueDigest{}); result.Status == command.StatusOK {
		queue.baseDigest = command.DigestValue(result.Value)
	}
	s.respond(first.request)
}

func (s *Shard) hasTurnWaiters() bool {
	return slices.ContainsFunc(s.turnQueues, func(queue turnQueue) bool { return len(queue.waiters) > 0 })
}
