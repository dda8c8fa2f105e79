package payment

// The commit points of package ledger's protocol: a Transfer or a Capture with the votes of its further keys.
// Each records its outcome at once. Only the leader's answer waits for the Finishes.

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
)

// GetLedger returns the accounts, postings and decisions.
func (s *State) GetLedger() *ledger.State { return s.ledger }

// needsDecision reports whether no link may carry a Transfer or a Capture, whose first key is at first.
func needsDecision(request *command.Command, first *keys.Location) bool {
	return len(request.Value)+len(request.Votes) > 0 || first.IsAccount()
}

// decideTransfer executes a Transfer for which needsDecision is true, and whose identity has no record.
func (s *State) decideTransfer(request *command.Command, digest *outcome.Digest, first *keys.Location, version uint64, result *command.Result) {
	var plan ledger.Plan
	var tally ledger.Tally
	if !plan.SetTransfer(request) {
		result.SetError(command.StatusInvalid, "legs is malformed")
		return
	}
	reason := ledger.EvaluateDebit(first, plan.GetFirstAmount(), ledger.GetMinBalance(request, first))
	hasVotes := s.ledger.TallyVotes(&plan, request.Votes, first, &tally)
	rejection := outcome.First{Fingerprint: digest.Fingerprint, Version: first.GetVersion(), Balance: first.GetBalance()}
	switch {
	case reason != command.ReasonNone && reason != command.ReasonReserved:
		rejection.Reason = reason
	case hasVotes && tally.Rejection != command.ReasonNone:
		rejection.Reason = tally.Rejection
		rejection.FailedLeg = command.NameFailedLeg(tally.LegIndex)
	case reason == command.ReasonReserved:
		ledger.RefuseReserved(result)
	case !hasVotes:
		ledger.RefuseWithoutVotes(result)
	case s.ledger.AdmitDecision(result):
		s.commitTransfer(request, digest, first, &plan, &tally, version, result)
	}
	if rejection.Reason != command.ReasonNone {
		s.outcomes.RecordOutcome(digest, rejection, nil)
		rejection.FillResult(result)
	}
}

func (s *State) commitTransfer(request *command.Command, digest *outcome.Digest, first *keys.Location, plan *ledger.Plan, tally *ledger.Tally, version uint64, result *command.Result) {
	amount := plan.GetFirstAmount()
	debited := debit{Digest: *digest, Amount: amount, version: version, balance: first.GetBalance() - amount}
	cause := history.Cause{Kind: history.KindTransferOut, Amount: amount, Origin: request.GetOrigin()}
	cause.Counterparty, cause.Legs = s.ledger.DescribeLegs(plan, 0)
	decision := ledger.Decision{Identity: digest.Identity, RequestMs: digest.RequestMs, First: debited.getOutcome()}
	context := command.PaymentContext{Origin: cause.Origin}
	if request.Transfer.HoldTimeoutMs > 0 {
		cause.Kind = history.KindHold
		decision.RequestMs = outcome.Retained
		decision.First.IsHold = true
		context.FirstKey = request.Key
		context.ExpiresAtMs = request.Transfer.ExpiresAtMs
		s.ledger.AddHeldAmount(first, amount)
		debited.setKeys(request.Key, request.Transfer.Destination, &cause.Origin)
		s.openHold(debited, encodeHoldLegs(request, plan, tally), &request.Transfer, result)
	} else {
		s.outcomes.RecordOutcome(digest, decision.First, nil)
		decision.First.FillResult(result)
	}
	s.keys.PutBalance(first, request.Key, debited.balance, version, &cause)
	s.ledger.AddDecision(decision, plan, tally, ledger.Closing{}, &context)
}

// decideCapture executes the first Capture of open. A rule that rejects it returns the whole hold.
func (s *State) decideCapture(open *hold, request *command.Command, closing *outcome.Digest, first *keys.Location, version uint64, result *command.Result) {
	var plan ledger.Plan
	isWhole, isValid := open.planCapture(request, &plan, result)
	if !isValid {
		return
	}
	tally := ledger.Tally{Rejection: evaluateCapture(&plan, first)}
	if tally.Rejection == command.ReasonNone && !s.ledger.TallyVotes(&plan, request.Votes, first, &tally) {
		ledger.RefuseWithoutVotes(result)
		return
	}
	closed := outcome.First{Fingerprint: closing.Fingerprint, Reason: tally.Rejection}
	if isWhole {
		closed.Fingerprint = s.fingerprintWholeCapture(open, request)
	}
	cause := open.buildClosingCause(history.KindCapture, request)
	if closed.Reason != command.ReasonNone {
		closed.FailedLeg = command.NameFailedLeg(tally.LegIndex)
		cause.Kind = history.KindVoid
		cause.Reason = closed.Reason
		s.returnHold(open, closed, version, &cause).FillResult(result)
		return
	}
	if !s.ledger.AdmitDecision(result) {
		return
	}
	cause.Amount = plan.GetFirstAmount()
	cause.Counterparty, cause.Legs = s.ledger.DescribeLegs(&plan, 0)
	closed = s.endHold(open, closed, open.Amount-cause.Amount, version, &cause)
	s.addClosingDecision(open, closed, &plan, &tally, command.FinishCapture, &cause)
	closed.FillResult(result)
}

// evaluateCapture returns the first key's reason against a capture. A plain key has none: its money has already left.
func evaluateCapture(plan *ledger.Plan, first *keys.Location) command.Reason {
	if !first.IsAccount() || plan.GetFirstAmount() == 0 {
		return command.ReasonNone
	}
	return ledger.EvaluateDebit(first, 0, ledger.NoMinBalance)
}

// ApplyFinish executes a Finish. A credit that its plain key cannot take becomes a deferred refund.
func (s *State) ApplyFinish(request *command.Command, keyHash, version, snapshotNumber uint64, result *command.Result) {
	var cause history.Cause
	amount := s.ledger.ApplyFinish(request, keyHash, version, snapshotNumber, &cause, result)
	if amount > 0 {
		credit := debit{From: request.Key, To: cause.Counterparty, Amount: amount}
		credit.Identity = outcome.BuildRefundIdentity(version, keyHash)
		credit.Fingerprint = deferredCreditFingerprint
		// A deferred refund has one counterparty. As for a hold with several legs, it is that of the key's first leg.
		legs := command.DecodeKeyLegs(cause.Legs)
		if len(legs) > 0 {
			credit.To = legs[0].Counterparty
		}
		s.returnAmount(&credit, amount, version, 0, &cause)
	}
}

// PlanAttempt reports whether a Transfer or a Capture would be refused for lack of votes if it were the next
// entry, and then sets *plan, which must be zero. Every other one can be proposed as it is.
func (s *State) PlanAttempt(write *command.Command, keyHash uint64, check command.Check, plan *ledger.Plan) bool {
	first := s.keys.FindKey(keyHash, write.Key)
	if write.Kind == command.Transfer {
		return plan.SetTransfer(write) && plan.HasVoters() &&
			ledger.EvaluateDebit(&first, plan.GetFirstAmount(), ledger.GetMinBalance(write, &first)) == command.ReasonNone &&
			!s.outcomes.HasRecord(write, check)
	}
	open := s.findHold(write)
	if open == nil || open.isDue(s.clock.logged.Ms) || open.isCanceled(command.Capture) {
		return false
	}
	var refusal command.Result
	_, isValid := open.planCapture(write, plan, &refusal)
	return isValid && evaluateCapture(plan, &first) == command.ReasonNone
}

// UsesLink reports whether a Transfer or a Capture without votes, if it were the next entry, would involve no decision.
func (s *State) UsesLink(write *command.Command, keyHash uint64) bool {
	if len(write.Value) > 0 || s.ledger.IsAccount(keyHash, write.Key) {
		return false
	}
	if write.Kind != command.Capture || s.holds.legHoldCount == 0 {
		return true
	}
	open := s.findHold(write)
	return open == nil || open.legs == nil
}

// FindAwaitedDecision returns the decision whose Finishes must precede the answer to an applied write, or nil.
func (s *State) FindAwaitedDecision(request *command.Command, keyHash uint64) *ledger.Decision {
	write := request.GetResolvedWrite()
	id := s.outcomes.DigestRequest(&write, keyHash).Identity
	if write.Kind.IsClosing() {
		id = id.DeriveClosing()
	}
	return s.ledger.FindDecisionOf(id)
}

// FindLookupDecision is FindAwaitedDecision for the Lookup of the write that resolve names, which has found state.
// The caller of a closing does not wait for the decision that has opened the hold, so a Lookup after it must not either.
func (s *State) FindLookupDecision(resolve *command.Command, keyHash uint64, state command.WriteState) *ledger.Decision {
	if s.ledger.CountDecisions() == 0 {
		return nil
	}
	id := s.outcomes.DigestRequest(resolve, keyHash).Identity
	if state != command.StateApplied && state != command.StateHeld {
		id = id.DeriveClosing()
	}
	return s.ledger.FindDecisionOf(id)
}
