package shard

// A Lookup is a read: any replica answers it after a barrier, from its store and a check of the archive.
// The exception is a transfer in transit. Its caller is answered as soon as the destination has credited it, before
// any entry of this shard says so. Only the leader knows of that, so only the leader may answer "pending".
// The same holds for a payment with a decision. Two rules carry this across a change of leader:
//   - A leader answers "pending" only for a payment of its own term, since an earlier leader may have reported any other.
//   - A leader reports a credit only after it has committed an entry. A deposed leader then passes no further barrier.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/payment"
)

// transitLookup waits at the leader for the destination's answer to a transfer.
type transitLookup struct {
	passedRead
	transfer *payment.Transfer
	// credited is the answer if the destination credits the amount.
	credited command.LookupAnswer
}

// answerLookup extends earlier to a current check, and answers read or makes it wait.
func (s *Shard) answerLookup(read passedRead, earlier command.Check) {
	if s.refuseReplacedState(read) {
		return
	}
	decoded := decodeRead(read.body)
	resolve := decoded.GetLookup().BuildResolve(decoded.Key)
	check, search := s.checkArchive(resolve.AppendTo(nil), read.keyHash, earlier)
	if search != nil {
		s.startSearch(read.request, search, func(result lookup.Result, deadline time.Duration) {
			switch {
			case result.UnreadFile == nil:
				s.answerLookup(read, result.Check)
			case !s.IsAvailable() || s.env.Now < deadline && !s.machine.getOutcomes().GetCatalog().HasFile(result.UnreadFile):
				s.answerLookup(read, earlier)
			default:
				s.failSearch(read.request, result)
			}
		})
		return
	}
	answer, pending := s.machine.getPayments().FindWriteState(&resolve, check)
	decision := s.machine.getPayments().FindLookupDecision(&resolve, read.keyHash, answer.State)
	switch {
	case answer.State == command.StateRefundDeferred && s.getVersion() < protocol.Version6:
		s.fail(read.request, command.StatusUnavailable, command.RefusalNone, "the payment's money waits as a deferred refund, a state that needs protocol version 6")
	case pending == nil && decision == nil:
		s.respondToRead(read.request, answer.BuildResult())
	case !s.IsLeader():
		s.redirect(read.request, s.GetLeader())
	case !s.payments.areInheritedMarked:
		s.fail(read.request, command.StatusUnavailable, command.RefusalLeaderChanged, "the payment is unsettled, and the shard's new leader has yet to commit an entry")
	case pending != nil:
		s.transitLookups = append(s.transitLookups, transitLookup{read, pending, answer})
	default:
		s.awaitFinishes(decision, paymentCaller{read.request, command.Lookup}, new(answer.BuildResult()))
	}
}

// markInheritedPayments follows the application of a leader's first entry, so store has only the payments of earlier terms.
func (s *Shard) markInheritedPayments(store *kv.Store) {
	s.payments.areInheritedMarked = true
	if store.IsRestoring() {
		return // no leader of this cluster has sent a credit or a Finish
	}
	for unsettled := range store.GetPayments().IterateTransfers {
		s.findOrStartDelivery(unsettled).isInherited = true
	}
	if s.getLedger().CountDecisions() > 0 || !s.isCoordinatorIdle() {
		s.getCoordinator().MarkInheritedDecisions()
	}
}

// answerUnconfirmedLookup answers a Lookup whose payment another shard has not confirmed to this leader in time.
func (s *Shard) answerUnconfirmedLookup(read request, isInherited bool) {
	if isInherited {
		s.fail(read, command.StatusUnavailable, command.RefusalNone,
			"an earlier leader may have finished the payment, and the shard of one of its other keys has not confirmed that to the present leader")
		return
	}
	s.respondToRead(read, command.LookupAnswer{State: command.StatePending}.BuildResult())
}

// advanceTransitLookups only observes the deliveries, which the leader starts and repeats in any case.
func (s *Shard) advanceTransitLookups() {
	if len(s.transitLookups) == 0 {
		return
	}
	var ended []passedRead
	s.transitLookups = slices.DeleteFunc(s.transitLookups, func(waiting transitLookup) bool {
		id := deliveryID{waiting.transfer.Destination, waiting.transfer.Sequence}
		tracked := s.deliveries.findDelivery(id)
		switch {
		case !s.payments.areInheritedMarked || s.machine.getPayments().FindTransfer(id.destination, id.sequence) != waiting.transfer:
			ended = append(ended, waiting.passedRead)
		case tracked != nil && tracked.state >= deliveryAnswered && tracked.refusal == command.ReasonNone:
			s.respondToRead(waiting.request, waiting.credited.BuildResult())
		case s.env.Now-waiting.receivedAt > resolveTimeout:
			s.answerUnconfirmedLookup(waiting.request, tracked != nil && tracked.isInherited)
		default:
			return false
		}
		return true
	})
	for _, read := range ended {
		s.answerLookup(read, command.Check{})
	}
}
