package ledger

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/hashindex"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// MaxFinishes bounds those of one decision: one for each further key, and in a capture a second for each further payer.
const MaxFinishes = maxParties + command.MaxLegs

// Decision is a committed payment, or the opening or closing of a hold, that its further keys have yet to show. It never expires.
type Decision struct {
	// ID is that of the attempt, or else derived from that of the hold's opening.
	ID       command.AttemptID
	Identity outcome.Identity
	// RequestMs is the timestamp of the request ID of a payment without a hold, and otherwise outcome.Retained.
	RequestMs int64
	// First is already recorded. This copy outlasts that record's retention.
	First outcome.First
	// data is a command.PaymentContext with its length, and then a run of a key with its length and a command.PostingChange.
	data []byte
	// closesHeldPosting follows from data. Such a decision has replaced a hold, and its further payers need not have voted.
	closesHeldPosting bool
}

// GetContext returns the encoded command.PaymentContext.
func (d *Decision) GetContext() []byte {
	reader := codec.NewReader(d.data)
	return reader.Bytes()
}

// Finish is one Finish of a decision.
type Finish struct {
	Key []byte
	command.PostingChange
}

// IterateFinishes yields up to MaxFinishes with their indexes. They alias d.
func (d *Decision) IterateFinishes(yield func(int, Finish) bool) { _ = d.visitFinishes(yield) } // readDecision has checked the data

func (d *Decision) visitFinishes(visit func(int, Finish) bool) error {
	reader := codec.NewReader(d.data)
	reader.Bytes()
	for index := 0; index < MaxFinishes && reader.Len() > 0; index++ {
		if !visit(index, Finish{reader.Bytes(), command.ReadPostingChange(&reader)}) {
			return nil
		}
	}
	return reader.Finish()
}

// opensHold reports that the hold has the outcome of d, whose record must not outlast that of the hold's closing.
func (d *Decision) opensHold() bool {
	for _, finish := range d.IterateFinishes {
		if finish.Step == command.FinishHold {
			return true
		}
	}
	return false
}

func (d *Decision) appendTo(dst []byte) []byte {
	dst = binary.AppendVarint(d.Identity.AppendTo(d.ID.AppendTo(dst)), d.RequestMs)
	return codec.AppendBytes(d.First.AppendTo(dst), d.data)
}

// readDecision returns a decision that aliases the data of reader.
func readDecision(reader *codec.Reader) Decision {
	d := Decision{
		ID: command.AttemptID(reader.Uint64()), Identity: outcome.ReadIdentity(reader), RequestMs: reader.Varint(),
		First: outcome.ReadFirst(reader), data: reader.Bytes(),
	}
	err := d.visitFinishes(func(_ int, finish Finish) bool {
		d.closesHeldPosting = d.closesHeldPosting || finish.Step.ClosesHold()
		return true
	})
	if err != nil {
		reader.Fail()
	}
	return d
}

type decisionTable struct {
	pool[Decision]
	byID, byIdentity hashindex.Index[slot[Decision]]
	dataBytes        int64
	// closingCount counts the decisions with closesHeldPosting.
	closingCount int
}

func (t *decisionTable) findSlot(id command.AttemptID) *slot[Decision] {
	return t.byID.Find(uint64(id), func(candidate *slot[Decision]) bool { return candidate.item.ID == id })
}

// addDecision copies added.
func (t *decisionTable) addDecision(added *Decision) {
	stored := t.allocateSlot()
	data := append(stored.item.data, added.data...)
	stored.item = *added
	stored.item.data = data
	t.byID.Add(uint64(added.ID), stored)
	t.byIdentity.Add(added.Identity.Hash, stored)
	t.dataBytes += int64(len(data))
	if added.closesHeldPosting {
		t.closingCount++
	}
}

func (t *decisionTable) removeDecision(stored *slot[Decision]) {
	removed := &stored.item
	t.byID.Remove(uint64(removed.ID), stored)
	t.byIdentity.Remove(removed.Identity.Hash, stored)
	t.dataBytes -= int64(len(removed.data))
	if removed.closesHeldPosting {
		t.closingCount--
	}
	if t.freeSlot(stored) {
		removed.data = trimBuffer(removed.data)
	}
}

// FindDecision returns the decision with id, or nil. It is valid until the next entry is applied.
func (s *State) FindDecision(id command.AttemptID) *Decision {
	return s.decisions.findSlot(id).getItem()
}

// FindDecisionOf is FindDecision by the identity of a payment, or of a hold's closing.
func (s *State) FindDecisionOf(id outcome.Identity) *Decision {
	return s.decisions.byIdentity.Find(id.Hash, func(candidate *slot[Decision]) bool { return candidate.item.Identity == id }).getItem()
}

// IterateDecisions yields all decisions. Each is valid until the next entry is applied.
func (s *State) IterateDecisions(yield func(*Decision) bool) { s.decisions.iterateItems(yield) }

// IterateDecisionsBackward is IterateDecisions in the reverse order, in which the latest ones mostly come first.
func (s *State) IterateDecisionsBackward(yield func(*Decision) bool) {
	for _, used := range slices.Backward(s.decisions.slots[:s.decisions.count]) {
		if !yield(&used.item) {
			return
		}
	}
}

// AdmitDecision reports whether an attempt may add a decision, and otherwise sets *result.
// Holds close while a further payer's shard is down, so counting their decisions would let that shard block all others.
func (s *State) AdmitDecision(result *command.Result) bool {
	if s.CountDecisions()-s.decisions.closingCount >= MaxDecisions {
		refuseAtLimit(result)
		return false
	}
	return true
}

// AppendHeldPostings appends what a hold must keep to close the postings of its opening: its attempt, and a version for each further payer.
func AppendHeldPostings(dst []byte, plan *Plan, tally *Tally) []byte {
	dst = tally.AttemptID.AppendTo(dst)
	for index := range plan.partyCount {
		if plan.IsVoter(index) {
			dst = binary.AppendUvarint(dst, tally.versions[index])
		}
	}
	return dst
}

// Closing is the part of a decision that ends a hold.
type Closing struct {
	// Step is zero unless the decision closes a hold.
	Step command.FinishStep
	// HeldPostings is from AppendHeldPostings, or empty for a hold with one leg.
	HeldPostings []byte
}

// AddDecision stores decision, with its ID and the Finishes of plan, unless no further key takes part.
func (s *State) AddDecision(decision Decision, plan *Plan, tally *Tally, closing Closing, context *command.PaymentContext) {
	held := codec.NewReader(closing.HeldPostings)
	openingID := command.AttemptID(held.Uint64())
	decision.ID = tally.AttemptID
	if plan.phase == PhaseReturn {
		// The opening may still have its decision, and the attempt of a rejected Capture must have none.
		decision.ID = ^openingID
	}
	s.legs = context.AppendTo(s.legs[:0])
	data := codec.AppendBytes(s.scratch[:0], s.legs)
	contextBytes := len(data)
	for index := 1; index < plan.partyCount; index++ {
		party := &plan.parties[index]
		change := command.PostingChange{Amount: party.Amount}
		change.Counterparty, change.Legs = s.DescribeLegs(plan, index)
		if party.IsPayer && closing.Step.ClosesHold() {
			change.AttemptID = openingID
			change.Version = held.Uvarint()
			change.Step = closing.Step
			decision.closesHeldPosting = true
			data = change.AppendTo(codec.AppendBytes(data, party.Key))
			change = command.PostingChange{Step: command.FinishAbort} // for the posting that has checked its rules
		} else if plan.phase == PhaseOpening {
			change.Step = command.FinishHold
		} else {
			change.Step = command.FinishPost
		}
		if plan.IsVoter(index) {
			change.AttemptID = tally.AttemptID
			change.Version = tally.versions[index]
			data = change.AppendTo(codec.AppendBytes(data, party.Key))
		}
	}
	s.scratch = data
	if len(data) > contextBytes {
		decision.data = data
		s.decisions.addDecision(&decision)
	}
}

// ApplyInquire rejects an attempt that has no decision. The leader logs no Inquire for an attempt that it still runs,
// and the entries of every other attempt precede this one or are lost, so the rejection is final.
func (s *State) ApplyInquire(request *command.Command, result *command.Result) {
	if s.FindDecision(request.PeekAttemptID()) == nil {
		*result = command.Result{Status: command.StatusRejected, Reason: command.ReasonCanceled}
	}
}

// ApplySettleDecisions drops decisions. An outcome that a caller may have yet to learn outlasts its request ID, or gets a new
// idempotency_retention, as that of a link's transfer does.
func (s *State) ApplySettleDecisions(request *command.Command) {
	for settled := range request.IterateSettledDecisions {
		stored := s.decisions.findSlot(settled.AttemptID)
		if stored == nil {
			continue
		}
		decision := &stored.item
		if decision.RequestMs != outcome.Retained && (settled.IsUnanswered || s.outcomes.IsTimestampExpired(decision.RequestMs)) {
			s.outcomes.RetainOutcome(&outcome.Digest{Identity: decision.Identity, RequestMs: decision.RequestMs}, decision.First)
		} else if settled.IsUnanswered && !decision.opensHold() {
			s.outcomes.RenewOutcome(decision.Identity, decision.First)
		}
		s.decisions.removeDecision(stored)
	}
}
