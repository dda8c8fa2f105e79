package ledger

import (
	"bytes"
	"math"
	"math/bits"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
)

// Phase is the part of a payment's life that a Plan describes.
type Phase uint8

const (
	// PhasePayment is a payment without a hold. Every further key votes.
	PhasePayment Phase = iota
	// PhaseOpening opens a hold. The further payers vote.
	PhaseOpening
	// PhaseCapture closes a hold. The further keys with a captured amount vote.
	PhaseCapture
	// PhaseReturn gives a whole hold back, and needs no votes.
	PhaseReturn
)

const maxParties = 2 * command.MaxLegs

// Party is one key of a payment.
type Party struct {
	Key []byte
	// Amount is the sum of the key's legs.
	Amount  int64
	IsPayer bool
	// legSet has a bit for each leg that names the key.
	legSet uint16
	// firstLegIndex stays if a capture removes that leg from legSet.
	firstLegIndex uint8
}

// Plan has the legs of a payment, summed by key. It aliases the keys that it was built from.
type Plan struct {
	phase    Phase
	legs     [command.MaxLegs]command.Leg
	legCount int
	// parties are in the order in which the legs name them, so the first key is at index 0.
	parties    [maxParties]Party
	partyCount int
}

// SetTransfer makes p, which must be zero, the plan of a Transfer. It reports whether the legs are valid.
func (p *Plan) SetTransfer(transfer *command.Command) bool {
	phase := PhasePayment
	if transfer.Transfer.HoldTimeoutMs > 0 {
		phase = PhaseOpening
	}
	return p.SetLegs(phase, command.Leg{From: transfer.Key, To: transfer.Transfer.Destination, Amount: transfer.Transfer.Amount}, transfer.Value)
}

// SetLegs is SetTransfer for the arguments of command.DecodeLegs.
func (p *Plan) SetLegs(phase Phase, first command.Leg, further []byte) bool {
	legs, err := command.DecodeLegs(p.legs[:0], first, further)
	p.phase = phase
	p.legCount = len(legs)
	for index, leg := range legs {
		if !p.addToParty(leg.From, index, true) || !p.addToParty(leg.To, index, false) {
			return false
		}
	}
	return err == nil
}

func (p *Plan) addToParty(key []byte, legIndex int, isPayer bool) bool {
	index := 0
	for index < p.partyCount && !bytes.Equal(p.parties[index].Key, key) {
		index++
	}
	party := &p.parties[index]
	if index == p.partyCount {
		*party = Party{Key: key, IsPayer: isPayer, firstLegIndex: uint8(legIndex)}
		p.partyCount++
	}
	amount := p.legs[legIndex].Amount
	isValid := party.IsPayer == isPayer && amount > 0 && party.Amount <= math.MaxInt64-amount && keys.IsWithinLimits(key, nil)
	party.Amount += amount
	party.legSet |= 1 << legIndex
	return isValid
}

// GetLegs aliases p.
func (p *Plan) GetLegs() []command.Leg { return p.legs[:p.legCount] }

// GetParties aliases p.
func (p *Plan) GetParties() []Party { return p.parties[:p.partyCount] }

// GetFirstAmount returns the sum of the legs of the first key.
func (p *Plan) GetFirstAmount() int64 { return p.parties[0].Amount }

// CaptureAmounts turns the plan of a whole hold into that of a Capture with one amount for each leg, none above the leg's.
// It reports whether they are the whole hold.
func (p *Plan) CaptureAmounts(amounts []int64) (isWhole bool) {
	isWhole = true
	for index, amount := range amounts {
		returnedAmount := p.legs[index].Amount - amount
		p.legs[index].Amount = amount
		isWhole = isWhole && returnedAmount == 0
		for partyIndex := range p.partyCount {
			party := &p.parties[partyIndex]
			if party.legSet&(1<<index) == 0 {
				continue
			}
			party.Amount -= returnedAmount
			if amount == 0 && !party.IsPayer {
				party.legSet &^= 1 << index
			}
		}
	}
	return isWhole
}

// IsVoter reports whether the party at index gets a Prepare.
func (p *Plan) IsVoter(index int) bool {
	party := &p.parties[index]
	return index > 0 && (p.phase == PhasePayment || p.phase == PhaseOpening && party.IsPayer || p.phase == PhaseCapture && party.Amount > 0)
}

// HasVoters reports whether the payment needs an attempt.
func (p *Plan) HasVoters() bool {
	for index := range p.partyCount {
		if p.IsVoter(index) {
			return true
		}
	}
	return false
}

// BuildPrepare returns the arguments for the voter at index, without those that name the attempt.
func (p *Plan) BuildPrepare(index int) command.PrepareArguments {
	party := &p.parties[index]
	if p.phase == PhaseCapture && party.IsPayer {
		return command.PrepareArguments{IsDebit: true}
	}
	return command.PrepareArguments{Amount: party.Amount, IsDebit: party.IsPayer}
}

// GetFirstLegIndex returns the first leg that names the key of p.
func (p *Party) GetFirstLegIndex() uint8 { return p.firstLegIndex }

// DescribeLegs returns the fields of a record of history for the party at index. legs is valid until the next call on s.
func (s *State) DescribeLegs(plan *Plan, index int) (counterparty, legs []byte) {
	party := &plan.parties[index]
	s.legs = s.legs[:0]
	for set := party.legSet; set != 0; set &= set - 1 {
		legIndex := bits.TrailingZeros16(set)
		leg := &plan.legs[legIndex]
		counterparty = leg.From
		if party.IsPayer {
			counterparty = leg.To
		}
		if plan.legCount == 1 {
			return counterparty, nil
		}
		s.legs = command.KeyLeg{Index: legIndex, Counterparty: counterparty, Amount: leg.Amount}.AppendTo(s.legs)
	}
	return nil, s.legs
}

// Tally is the result of an attempt.
type Tally struct {
	AttemptID command.AttemptID
	// Rejection, unless it is command.ReasonNone, concerns the leg at LegIndex.
	Rejection command.Reason
	LegIndex  uint8
	// versions has the posting of each voter, by the index of its party.
	versions [maxParties]uint64
}

// TallyVotes sets *tally from the encoded votes for plan, whose first key is at first. It returns false
// if they are missing or incomplete. It compares the assets of each leg that moves money now.
func (s *State) TallyVotes(plan *Plan, encoded []byte, first *keys.Location, tally *Tally) bool {
	s.hasPayments = true
	if !plan.HasVoters() {
		return true
	}
	reader := codec.NewReader(encoded)
	votes := command.ReadVotes(&reader)
	*tally = Tally{AttemptID: votes.AttemptID, Rejection: votes.Rejection, LegIndex: votes.RejectedLegIndex}
	if votes.Rejection != command.ReasonNone {
		return reader.Err() == nil
	}
	var payerAssets, payeeAssets [command.MaxLegs]command.Asset
	for index, party := range plan.GetParties() {
		acceptance := command.Acceptance{Asset: getAsset(first)}
		if plan.IsVoter(index) {
			acceptance = command.ReadAcceptance(&reader)
		}
		tally.versions[index] = acceptance.Version
		assets := &payeeAssets
		if party.IsPayer {
			assets = &payerAssets
		}
		for set := party.legSet; set != 0; set &= set - 1 {
			assets[bits.TrailingZeros16(set)] = s.resolveAsset(acceptance.Asset)
		}
	}
	for index, leg := range plan.GetLegs() {
		if plan.phase != PhaseOpening && leg.Amount > 0 && payerAssets[index] != payeeAssets[index] {
			tally.Rejection = command.ReasonAssetMismatch
			tally.LegIndex = uint8(index)
			break
		}
	}
	return reader.Finish() == nil
}

// RefuseWithoutVotes answers an entry for which TallyVotes is false. The entry has had no effect.
func RefuseWithoutVotes(result *command.Result) {
	*result = command.Result{
		Status: command.StatusUnavailable, Refusal: command.RefusalVotesMissing,
		Message: "the payment was logged before its other keys were asked; this attempt had no effect",
	}
}
