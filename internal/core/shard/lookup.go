package shard

// A Lookup is a read: any replica answers it after a barrier, from its store and a check of the archive.
// The exception is a transfer in transit. Its caller is answered as soon as the destination has credited it, before
// any entry of this shard says so. Only the leader knows of that, so only the leader may answer "pending".

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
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
	switch {
	case pending == nil && s.awaitLookupFinishes(read.request, &resolve, answer):
	case pending == nil:
		s.respondToRead(read.request, answer.BuildResult())
	case s.IsLeader():
		s.transitLookups = append(s.transitLookups, transitLookup{read, pending, answer})
	default:
		s.redirect(read.request, s.GetLeader())
	}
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
		case !s.IsLeader() || s.machine.getPayments().FindTransfer(id.destination, id.sequence) != waiting.transfer:
			ended = append(ended, waiting.passedRead)
		case tracked != nil && tracked.state >= deliveryAnswered && tracked.refusal == command.ReasonNone:
			s.respondToRead(waiting.request, waiting.credited.BuildResult())
		case s.env.Now-waiting.receivedAt > resolveTimeout:
			s.respondToRead(waiting.request, command.LookupAnswer{State: command.StatePending}.BuildResult())
		default:
			return false
		}
		return true
	})
	for _, read := range ended {
		s.answerLookup(read, command.Check{})
	}
}
