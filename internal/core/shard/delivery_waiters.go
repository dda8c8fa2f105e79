package shard

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// transferTimeout covers the commit of the debit and of the credit.
	transferTimeout = 3 * replica.RoundTimeout
	// resolveTimeout lets a Resolve outwait a healthy delivery, so that "pending" means a delay.
	resolveTimeout = replica.QueueTimeout
)

// waiter is an applied Transfer, Capture, Void or Resolve whose transfer is in transit.
type waiter struct {
	request
	isResolve bool
	relation  payment.Relation
}

// awaitDelivery defers the answer to an entry for which the store has reported a pending transfer.
func (s *Shard) awaitDelivery(applied request, payload []byte) {
	unsettled, relation := s.machine.getPayments().GetPendingTransfer()
	pending := s.findOrStartDelivery(unsettled)
	if pending.state == deliveryQueued {
		s.sendCredit(pending)
	}
	pending.waiters = append(pending.waiters, waiter{applied, command.PeekKind(payload) == command.Resolve, relation})
	if pending.state >= deliveryAnswered && pending.refusal == command.ReasonNone {
		s.reportCredited(pending)
	}
}

func (s *Shard) reportCredited(credited *delivery) {
	credited.isReported = credited.isReported || len(credited.waiters) > 0
	s.answerWaiters(credited, credited.FillResult)
}

// reportRefund passes env.result, the result of a Refund entry, to the callers of its transfer, whatever their relation.
func (s *Shard) reportRefund(payload []byte) {
	var refund command.Command
	if refund.Decode(payload) == nil {
		delivery := refund.GetRefund().Delivery
		refunded := s.deliveries.findDelivery(deliveryID{delivery.Peer, delivery.Sequence})
		switch {
		case refunded == nil:
		case s.env.result.Refusal == command.RefusalTransferPending:
			s.continueDelivery(refunded)
		default:
			s.answerWaiters(refunded, func(payment.Relation, *command.Result) {})
		}
	}
}

func (s *Shard) answerWaiters(finished *delivery, fillResult func(payment.Relation, *command.Result)) {
	for _, waiting := range finished.waiters {
		fillResult(waiting.relation, &s.env.result)
		s.env.result.Successor, s.env.result.IsCongested = s.replica.GetSuccessor(), finished.isCongested
		s.respond(waiting.request)
	}
	finished.waiters = finished.waiters[:0]
}

func (s *Shard) failWaiters(abandoned *delivery, message string) {
	for _, waiting := range abandoned.waiters {
		s.fail(waiting.request, command.StatusUnknown, command.RefusalLeaderChanged, message)
	}
	abandoned.waiters = nil
}

func (s *Shard) expireWaiters(pending *delivery) {
	if len(pending.waiters) == 0 {
		return
	}
	pending.waiters = slices.DeleteFunc(pending.waiters, func(waiting waiter) bool {
		switch age := s.env.Now - waiting.receivedAt; {
		case waiting.isResolve && age > resolveTimeout:
			s.env.result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonPending}
			s.respond(waiting.request)
		case age > transferTimeout && age > transferTimeout+8*s.replica.GetLatency(quorum.Write):
			s.fail(waiting.request, command.StatusUnknown, command.RefusalTransferPending,
				fmt.Sprintf("the amount is debited and in transit to shard %d; the cluster will credit or refund it", pending.Destination))
		default:
			return false
		}
		return true
	})
}
