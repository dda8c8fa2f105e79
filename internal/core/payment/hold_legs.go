package payment

// A hold with several legs is an ordinary hold of its first key, whose Amount is the sum of that key's legs. So it has
// the same clock and closings. Each further payer has a held posting, which only the decision of that closing ends.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
)

// encodeHoldLegs returns hold.legs: the amount of the first leg, the further legs with their length, and the held postings.
func encodeHoldLegs(request *command.Command, plan *ledger.Plan, tally *ledger.Tally) []byte {
	if len(request.Value) == 0 {
		return nil
	}
	encoded := binary.AppendUvarint(make([]byte, 0, len(request.Value)+32), uint64(request.Transfer.Amount))
	return ledger.AppendHeldPostings(codec.AppendBytes(encoded, request.Value), plan, tally)
}

func (h *hold) decodeLegs() (first command.Leg, further, heldPostings []byte) {
	first = command.Leg{From: h.From, To: h.To, Amount: h.Amount}
	if h.legs == nil {
		return first, nil, nil
	}
	reader := codec.NewReader(h.legs)
	first.Amount = int64(reader.Count(math.MaxInt64))
	return first, reader.Bytes(), reader.Take(reader.Len())
}

// planLegs sets *plan, which must be zero, to the whole hold, and reports whether its legs are valid.
func (h *hold) planLegs(phase ledger.Phase, plan *ledger.Plan) bool {
	first, further, _ := h.decodeLegs()
	return plan.SetLegs(phase, first, further) && plan.GetFirstAmount() == h.Amount
}

// appendWithLegs is appendWithExpiresAt for a hold with one leg.
func (h *hold) appendWithLegs(dst []byte) []byte {
	dst = h.appendWithExpiresAt(dst)
	if h.legs == nil {
		return dst
	}
	return codec.AppendBytes(dst, h.legs)
}

func readHoldWithLegs(reader *codec.Reader) *hold {
	decoded := readHoldWithExpiresAt(reader)
	decoded.legs = append([]byte{}, reader.Bytes()...)
	if !decoded.planLegs(ledger.PhaseReturn, new(ledger.Plan)) {
		reader.Fail()
	}
	return decoded
}

// planCapture sets *plan, which must be zero, to the part of h that capture names. If that can never apply, it sets *result.
func (h *hold) planCapture(capture *command.Command, plan *ledger.Plan, result *command.Result) (isWhole, isValid bool) {
	h.planLegs(ledger.PhaseCapture, plan)
	var buffer [command.MaxLegs + 1]int64
	amounts, legs := capture.AppendLegAmounts(buffer[:0]), plan.GetLegs()
	if len(amounts) > 0 && len(amounts) != len(legs) {
		const format = "the capture has %d amounts, and the hold has %d legs; expected capture_all, or leg_amounts with one amount for each leg"
		result.SetError(command.StatusInvalid, fmt.Sprintf(format, len(amounts), len(legs)))
		return false, false
	}
	for index, amount := range amounts {
		if amount > legs[index].Amount {
			outcome.First{Reason: command.ReasonAmountExceedsHold, FailedLeg: command.NameFailedLeg(uint8(index))}.FillResult(result)
			return false, false
		}
	}
	return plan.CaptureAmounts(amounts), true
}

// admitsAmounts reports whether h has the amounts of a Capture or a Void.
func (h *hold) admitsAmounts(closing *command.Command) bool {
	if h.legs == nil && len(closing.Value) == 0 {
		return closing.Capture.Amount <= h.Amount
	}
	_, isValid := h.planCapture(closing, new(ledger.Plan), new(command.Result))
	return isValid
}

// refuseOutsideScope reports whether a leg of h is outside the scope of closing, and then sets *result. It names no key of the leg.
func (h *hold) refuseOutsideScope(closing *command.Command, result *command.Result) bool {
	if len(closing.Scope) == 0 {
		return false
	}
	first, further, _ := h.decodeLegs()
	legs, _ := command.DecodeLegs(nil, first, further) // they were checked when the hold was opened or loaded
	index := slices.IndexFunc(legs, func(leg command.Leg) bool { return !closing.Scope.CoversLeg(leg) })
	if index >= 0 {
		const format = "the certificate has no grant for leg %d of the hold; expected %s for its payer, and that or transfer_to for its payee"
		result.SetError(command.StatusDenied, fmt.Sprintf(format, index, closing.Kind))
	}
	return index >= 0
}

// fingerprintWholeCapture returns the same for a Capture of all of open, whether or not it has amounts.
func (s *State) fingerprintWholeCapture(open *hold, request *command.Command) uint64 {
	explicit := *request
	explicit.Capture.Amount = open.Amount
	if open.legs != nil {
		first, further, _ := open.decodeLegs()
		legs, _ := command.DecodeLegs(nil, first, further) // they were checked when the hold was opened or loaded
		amounts := make([]int64, len(legs))
		for index, leg := range legs {
			amounts[index] = leg.Amount
		}
		explicit.Capture.Amount = 0
		_ = explicit.SetLegAmounts(amounts)
	}
	return markWholeCapture(s.outcomes.DigestRequest(&explicit, open.KeyHash).Fingerprint)
}

// returnHoldWithLegs is returnHold for a hold with several legs.
func (s *State) returnHoldWithLegs(open *hold, closed outcome.First, version uint64, cause *history.Cause) outcome.First {
	var plan ledger.Plan
	open.planLegs(ledger.PhaseReturn, &plan)
	cause.Counterparty, cause.Legs = s.ledger.DescribeLegs(&plan, 0)
	closed = s.endHold(open, closed, open.Amount, version, cause)
	step := command.FinishVoid
	if closed.Fingerprint == expiryFingerprint {
		step = command.FinishExpiry
	}
	s.addClosingDecision(open, closed, &plan, &ledger.Tally{}, step, cause)
	return closed
}

func (s *State) addClosingDecision(open *hold, closed outcome.First, plan *ledger.Plan, tally *ledger.Tally, step command.FinishStep, cause *history.Cause) {
	_, _, heldPostings := open.decodeLegs()
	decision := ledger.Decision{Identity: open.DeriveClosing(), RequestMs: outcome.Retained, First: closed}
	context := command.PaymentContext{Reason: cause.Reason, Origin: cause.Origin}
	s.ledger.AddDecision(decision, plan, tally, ledger.Closing{Step: step, HeldPostings: heldPostings}, &context)
}

// HasHoldWithLegs reports whether an open hold has several legs.
func (s *View) HasHoldWithLegs() bool {
	return slices.ContainsFunc(s.holds, func(open *hold) bool { return open.legs != nil })
}
