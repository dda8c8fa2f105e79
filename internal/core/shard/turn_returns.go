package shard

// A Release or a Refund returns money to a key, which makes the base of an open turn obsolete.
//
// A Release waits for the end of the turn, as a client's write does. Its hold is due, and cannot be captured meanwhile.
// A Refund cannot wait, since it holds the floor of a link that other keys share. So the next turn waits instead, until
// the destinations have answered the transfers that the last one has let through.

import (
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// maxCreditWait bounds the delay of a turn by a slow or stopped destination. It is well below maxTurnWait.
const maxCreditWait = 250 * time.Millisecond

// turnReturns is lost with its turnQueue, since every tick finds the due holds again.
type turnReturns struct {
	// deferredReleases is the set of the encoded commands that have waited since deferredAt, which is 0 if it is empty.
	// The budget of each tick bounds its growth, and mustAwaitTurnEnd its age.
	deferredReleases map[string]struct{}
	deferredAt       time.Duration
	// releaseIndex is that of the last Release that was deferred, and releaseCount counts those that are proposed with it.
	releaseIndex uint64
	releaseCount int
	// Until refundsExpectedUntil, awaitedCredits has the key's transfers of the last maxCreditWait that may still be refunded, oldest first.
	refundsExpectedUntil time.Duration
	awaitedCredits       []awaitedCredit
}

type awaitedCredit struct {
	deliveryID
	startedAt time.Duration
}

// releaseDueHolds proposes or defers up to limit Releases, and returns their number. Those that are deferred already do not count.
func (s *Shard) releaseDueHolds(limit int) (count int) {
	deferredCount := 0
	for index := range s.turnQueues {
		queue := &s.turnQueues[index]
		deferredCount += len(queue.deferredReleases)
		if queue.releaseIndex > s.GetAppliedIndex() {
			deferredCount += queue.releaseCount
		}
	}
	for _, release := range s.machine.getPayments().ListReleases(limit + deferredCount) {
		if count == limit || !s.hasTailReserve(release.Key) {
			break
		}
		body := release.AppendTo(nil)
		queue := s.findTurnQueue(command.HashKey(release.Key))
		if queue != nil {
			_, isDeferred := queue.deferredReleases[string(body)]
			if isDeferred || queue.releaseIndex > s.GetAppliedIndex() {
				continue
			}
		}
		count++
		if queue != nil && s.mustDeferRelease(queue) {
			queue.deferRelease(s.env.Now, body)
		} else {
			s.clock.lastIndex = s.proposeReturn(queue, body)
		}
	}
	return count
}

// mustDeferRelease is false below protocol version 5, where a hold has no expires_at that would refuse a late Capture.
func (s *Shard) mustDeferRelease(queue *turnQueue) bool {
	waiting := request{keyHash: queue.keyHash, receivedAt: s.env.Now}
	if queue.deferredAt != 0 {
		waiting.receivedAt = queue.deferredAt
	}
	return s.getVersion() >= protocol.Version5 && s.mustAwaitTurnEnd(waiting, nil)
}

func (r *turnReturns) deferRelease(now time.Duration, body []byte) {
	if r.deferredAt == 0 {
		r.deferredAt = now
		r.deferredReleases = map[string]struct{}{}
	}
	r.deferredReleases[string(body)] = struct{}{}
}

// proposeDeferredReleases must precede the start of the next turns, and the queued writes, which may need the money.
// It leaves clock.lastIndex alone: the turns of many keys would keep raising that, and the next Advance waits for it.
func (s *Shard) proposeDeferredReleases() {
	for index := range s.turnQueues {
		queue := &s.turnQueues[index]
		if queue.deferredAt == 0 || !s.canProposeChange() || s.mustDeferRelease(queue) {
			continue
		}
		for _, body := range slices.Sorted(maps.Keys(queue.deferredReleases)) {
			var release command.Command
			_ = release.Decode([]byte(body)) // releaseDueHolds has encoded it
			if !s.hasTailReserve(release.Key) {
				break
			}
			queue.releaseIndex = s.proposeReturn(queue, []byte(body))
		}
		queue.releaseCount = len(queue.deferredReleases)
		queue.deferredReleases = nil
		queue.deferredAt = 0
	}
}

// proposeReturn returns the index of a Release or a Refund. queue is that of its key, or nil.
func (s *Shard) proposeReturn(queue *turnQueue, body []byte) uint64 {
	index := s.replica.Propose(s.addChangeTime(body))
	if queue == nil {
		return index
	}
	queue.noteOtherWrite(s.env.Now, index)
	if command.PeekKind(body) == command.Refund && s.env.Now < queue.exclusiveUntil {
		queue.refundsExpectedUntil = s.env.Now + turnHistoryLifetime
	}
	return index
}

// noteCreditForTurns follows the start of a delivery.
func (s *Shard) noteCreditForTurns(started *delivery) {
	queue := s.findTurnQueue(started.KeyHash)
	if queue != nil && s.env.Now < queue.refundsExpectedUntil {
		queue.awaitedCredits = append(queue.awaitedCredits, awaitedCredit{started.deliveryID, s.env.Now})
	}
}

// dropAnsweredCredits removes the oldest of queue.awaitedCredits, up to one whose Refund may still be proposed.
func (s *Shard) dropAnsweredCredits(queue *turnQueue) {
	for len(queue.awaitedCredits) > 0 {
		oldest := queue.awaitedCredits[0]
		tracked := s.deliveries.findDelivery(oldest.deliveryID)
		if tracked != nil && tracked.state <= deliveryInFlight && s.env.Now-oldest.startedAt < maxCreditWait {
			return
		}
		queue.awaitedCredits = queue.awaitedCredits[1:]
	}
}
