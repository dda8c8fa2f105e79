package shard

// A payment with votes sends two steps for each of its keys, and a hold is followed by a Capture. Nodes start those before new
// work, and refusing them would only repeat them. So the leader that would cause them must refuse: first new holds and
// payments, and only at a longer delay the Captures. Voids, expiries, Finishes and aborts are never refused here.
// journal/k427-payments-collapse.md has the measurements.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
)

const (
	// stepRoundCount rounds share the delay that one credit may take: the Prepares, and then the Finishes.
	stepRoundCount = 2
	// captureDelayFactor leaves Captures room after the new work has been refused.
	captureDelayFactor = 4
)

// isKeyOverloaded reports whether a further request for the shard of key would wait for delay.
func (s *Shard) isKeyOverloaded(key []byte, delay time.Duration) bool {
	return s.env.DataShardCount > 0 && s.env.exceedsMarkedDelay(command.FindDataShard(command.HashKey(key), s.env.DataShardCount), delay)
}

// getKindDelay returns the time that the credit of admitted, a write of kind, may be expected to take.
func (s *Shard) getKindDelay(admitted request, kind command.Kind) time.Duration {
	delay := s.env.getTransitDelay(admitted.deadline)
	if kind == command.Capture {
		return delay * captureDelayFactor
	}
	return delay
}

func (s *Shard) refuseForTransit(admitted request) {
	s.env.Refusals++
	const message = "the shard of a payee or a further payer is overloaded: too many steps of payments wait for it, so this attempt moved no money"
	s.fail(admitted, command.StatusExhausted, command.RefusalQueueFull, message)
}

// refuseOverloadingAttempt answers admitted if the Prepares of plan would wait for too long, and reports whether it has.
func (s *Shard) refuseOverloadingAttempt(admitted request, kind command.Kind, plan *ledger.Plan) bool {
	delay := s.getKindDelay(admitted, kind) / stepRoundCount
	for index, party := range plan.GetParties() {
		if plan.IsVoter(index) && s.isKeyOverloaded(party.Key, delay) {
			s.refuseForTransit(admitted)
			return true
		}
	}
	return false
}

// refuseOverloadingHold answers a new hold whose Capture would join a backlog, and reports whether it has.
func (s *Shard) refuseOverloadingHold(admitted request, hold *command.Command, check command.Check) bool {
	delay := s.env.getTransitDelay(admitted.deadline) / stepRoundCount
	if len(hold.Votes) > 0 || !s.isKeyOverloaded(hold.Transfer.Destination, delay) || s.machine.getOutcomes().HasRecord(hold, check) {
		return false
	}
	s.refuseForTransit(admitted)
	return true
}
