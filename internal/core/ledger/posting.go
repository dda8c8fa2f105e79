package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/hashindex"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
)

// Posting is a change that a key other than its payment's first has accepted. A pending one has changed no balance.
// A held one is a debit of a hold that has left its balance, and that only the closing of that hold ends.
type Posting struct {
	AttemptID command.AttemptID
	// Version is that of the Prepare.
	Version uint64
	// CoordinatorHash is that of the payment's first key.
	CoordinatorHash uint64
	keyHash         uint64
	amount          int64
	// data is the key, of keyBytes. In a held posting the Value of its FinishHold follows, for ListHolds.
	data     []byte
	keyBytes uint16
	// isDebit is only set for an account.
	isDebit, isHeld bool
	// shortData backs data in a table if it fits, so that a lookup has no further cache miss.
	shortData [48]byte
}

// GetKey is valid for as long as p.
func (p *Posting) GetKey() []byte { return p.data[:p.keyBytes] }

// GetKeyHash returns command.HashKey of the key.
func (p *Posting) GetKeyHash() uint64 { return p.keyHash }

// getAmounts returns what p adds to the amounts of an account.
func (p *Posting) getAmounts() amounts {
	switch {
	case p.isHeld:
		return amounts{heldAmount: p.amount}
	case p.isDebit:
		return amounts{pendingDebits: p.amount, pendingCount: 1}
	}
	return amounts{pendingCredits: p.amount, pendingCount: 1}
}

func (p *Posting) appendTo(dst []byte) []byte {
	dst = codec.AppendUint64(binary.AppendUvarint(p.AttemptID.AppendTo(dst), p.Version), p.CoordinatorHash)
	dst = codec.AppendBool(codec.AppendBool(binary.AppendUvarint(dst, uint64(p.amount)), p.isDebit), p.isHeld)
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(p.keyBytes)), p.data)
}

// readPosting returns a posting that aliases the data of reader.
func readPosting(reader *codec.Reader) Posting {
	p := Posting{
		AttemptID: command.AttemptID(reader.Uint64()), Version: reader.Uvarint(), CoordinatorHash: reader.Uint64(),
		amount: int64(reader.Count(math.MaxInt64)), isDebit: reader.Bool(), isHeld: reader.Bool(),
		keyBytes: uint16(reader.Count(command.MaxKeyBytes)), data: reader.Bytes(),
	}
	if int(p.keyBytes) > len(p.data) || p.isHeld && !p.isDebit {
		reader.Fail()
		return Posting{}
	}
	p.keyHash = command.HashKey(p.GetKey())
	return p
}

type postingTable struct {
	pool[Posting]
	// byAttempt is indexed by the attempt and the key.
	byAttempt hashindex.Index[slot[Posting]]
	heldByKey KeyIndex[Posting]
	dataBytes int64
	// amountHigh and amountLow are the 128 bits of the sum of the amounts.
	amountHigh, amountLow uint64
}

func (t *postingTable) findSlot(id command.AttemptID, keyHash uint64, key []byte) *slot[Posting] {
	return t.byAttempt.Find(uint64(id)^keyHash, func(candidate *slot[Posting]) bool {
		return candidate.item.AttemptID == id && bytes.Equal(candidate.item.GetKey(), key)
	})
}

// findVersion returns the posting of key that change names, or nil.
func (t *postingTable) findVersion(change *command.PostingChange, keyHash uint64, key []byte) *slot[Posting] {
	found := t.findSlot(change.AttemptID, keyHash, key)
	if found == nil || found.item.Version != change.Version {
		return nil
	}
	return found
}

// addPosting copies added, and appends suffix to the data of the copy. The table must have none with its attempt and key.
func (t *postingTable) addPosting(added *Posting, suffix []byte) {
	stored := t.allocateSlot()
	data := stored.item.data
	if len(added.data)+len(suffix) <= len(added.shortData) {
		data = stored.item.shortData[:0]
	}
	stored.item = *added
	data = append(append(data, added.data...), suffix...)
	stored.item.data = data
	t.byAttempt.Add(uint64(added.AttemptID)^added.keyHash, stored)
	if added.isHeld {
		t.heldByKey.AddItem(added.keyHash, added.getPosition(), &stored.item)
	}
	t.dataBytes += int64(len(data))
	var carry uint64
	t.amountLow, carry = bits.Add64(t.amountLow, uint64(added.amount), 0)
	t.amountHigh += carry
}

func (t *postingTable) removePosting(stored *slot[Posting]) {
	removed := &stored.item
	t.byAttempt.Remove(uint64(removed.AttemptID)^removed.keyHash, stored)
	if removed.isHeld {
		t.heldByKey.ReplaceItem(removed.keyHash, removed.getPosition(), removed, nil)
	}
	t.dataBytes -= int64(len(removed.data))
	var borrow uint64
	t.amountLow, borrow = bits.Sub64(t.amountLow, uint64(removed.amount), 0)
	t.amountHigh -= borrow
	if t.freeSlot(stored) {
		removed.data = trimBuffer(removed.data)
	}
}

// IteratePendingPostings yields the pending postings. Each is valid until the next entry is applied.
func (s *State) IteratePendingPostings(yield func(*Posting) bool) { s.pending.iterateItems(yield) }

// FindPendingPosting returns a pending posting of an attempt on a key with keyHash, or nil.
func (s *State) FindPendingPosting(id command.AttemptID, keyHash uint64) *Posting {
	return s.pending.byAttempt.Find(uint64(id)^keyHash, func(candidate *slot[Posting]) bool { return candidate.item.AttemptID == id }).getItem()
}

// ApplyPrepare answers with the version of a posting, or with a rejection, which it does not store.
func (s *State) ApplyPrepare(request *command.Command, keyHash, version, snapshotNumber uint64, result *command.Result) {
	reader := codec.NewReader(request.Value)
	arguments := command.ReadPrepare(&reader)
	if reader.Finish() != nil {
		result.SetError(command.StatusInvalid, "the arguments of a prepare are malformed")
		return
	}
	location := s.keys.FindKey(keyHash, request.Key)
	repeatedSlot := s.pending.findSlot(arguments.AttemptID, keyHash, request.Key)
	if repeatedSlot == nil {
		result.Reason = evaluatePrepare(&location, &arguments)
	}
	switch {
	case repeatedSlot != nil:
		result.Version = repeatedSlot.item.Version
	case result.Reason != command.ReasonNone:
		result.Status = command.StatusRejected
	case s.pending.count >= MaxPendingPostings:
		refuseAtLimit(result)
		return
	default:
		accepted := Posting{
			AttemptID: arguments.AttemptID, Version: version, CoordinatorHash: arguments.CoordinatorHash, keyHash: keyHash,
			amount: arguments.Amount, data: request.Key, keyBytes: uint16(len(request.Key)), isDebit: arguments.IsDebit,
		}
		s.pending.addPosting(&accepted, nil)
		s.hasPayments = true
		s.addAmounts(&location, accepted.getAmounts(), 1)
		result.Version = version
	}
	s.answerStep(command.StepAnswer{SnapshotNumber: snapshotNumber, Asset: getAsset(&location)}, result)
}

// evaluatePrepare refuses a pending debit of a plain key, since a Put, an Add or a Delete could not honor it.
func evaluatePrepare(location *keys.Location, arguments *command.PrepareArguments) (reason command.Reason) {
	switch {
	case !arguments.IsDebit:
		_, reason = evaluateCredit(location, arguments.Amount)
		return reason
	case !location.IsAccount():
		return command.ReasonNotAnAccount
	}
	return EvaluateDebit(location, arguments.Amount, NoMinBalance)
}

func refuseAtLimit(result *command.Result) {
	result.SetError(command.StatusExhausted, "a shard of the payment has too many payments in progress, so this attempt moved no money")
	result.Refusal = command.RefusalTransitLimit
}

func (s *State) answerStep(answer command.StepAnswer, result *command.Result) {
	s.scratch = answer.AppendTo(s.scratch[:0])
	result.Value = s.scratch
}

// ApplyFinish ends the posting that request names, if that exists, and sets *cause if it changes a key.
// It returns the amount of a credit that its plain key cannot take now, which the caller must defer.
func (s *State) ApplyFinish(request *command.Command, keyHash, version, snapshotNumber uint64, cause *history.Cause, result *command.Result) (deferredAmount int64) {
	finish, err := command.DecodeFinish(request.Value)
	if err != nil {
		result.SetError(command.StatusInvalid, "the arguments of a finish are malformed")
		return 0
	}
	*cause = history.Cause{
		Counterparty: finish.Counterparty, Legs: finish.Legs, Amount: finish.Amount, Reason: finish.Context.Reason, Origin: finish.Context.Origin,
	}
	pendingSlot := s.pending.findVersion(&finish.PostingChange, keyHash, request.Key)
	switch {
	case finish.Step.ClosesHold() && pendingSlot != nil:
		// The decision of the opening lasts until its Finish is committed, so this one can wait, and history keeps their order.
		// An error would make the shard look silent to the sender, which would then withhold that Finish.
		*result = command.Result{Status: command.StatusRejected, Reason: command.ReasonPending}
		return 0
	case finish.Step.ClosesHold():
		s.closeHeldPosting(request.Key, keyHash, &finish.PostingChange, version, cause)
	case pendingSlot != nil:
		deferredAmount = s.finishPending(pendingSlot, request, finish.Step, version, cause)
	}
	s.answerStep(command.StepAnswer{SnapshotNumber: snapshotNumber}, result)
	return deferredAmount
}

func (s *State) finishPending(stored *slot[Posting], request *command.Command, step command.FinishStep, version uint64, cause *history.Cause) (deferredAmount int64) {
	finished := stored.item
	finished.data = request.Key
	s.pending.removePosting(stored)
	location := s.keys.FindKey(finished.keyHash, request.Key)
	s.addAmounts(&location, finished.getAmounts(), -1)
	delta := -finished.amount
	switch {
	case step == command.FinishAbort:
		return 0
	case !finished.isDebit:
		cause.Kind = history.KindTransferIn
		delta = finished.amount
	case step == command.FinishHold:
		cause.Kind = history.KindHold
		finished.isHeld = true
		s.held.addPosting(&finished, request.Value)
		s.addAmounts(&location, finished.getAmounts(), 1)
	default:
		cause.Kind = history.KindTransferOut
	}
	// Only a plain key, which takes no pending debit, can have changed so that this fails.
	balance, reason := keys.BuildCredit(delta, true).Evaluate(&location)
	if reason != command.ReasonNone || !location.IsWritable() {
		return delta
	}
	s.keys.PutBalance(&location, request.Key, balance, version, cause)
	return 0
}

var closingKinds = [...]history.Kind{
	command.FinishCapture: history.KindCapture, command.FinishVoid: history.KindVoid, command.FinishExpiry: history.KindHoldExpired,
}

func (s *State) closeHeldPosting(key []byte, keyHash uint64, change *command.PostingChange, version uint64, cause *history.Cause) {
	stored := s.held.findVersion(change, keyHash, key)
	if stored == nil {
		return
	}
	location := s.keys.FindKey(keyHash, key)
	returnedAmount := stored.item.amount
	s.AddHeldAmount(&location, -returnedAmount)
	s.held.removePosting(stored)
	if change.Step == command.FinishCapture {
		returnedAmount -= change.Amount
	}
	cause.Kind = closingKinds[change.Step]
	if returnedAmount > 0 {
		s.keys.PutBalance(&location, key, location.GetBalance()+returnedAmount, version, cause)
	} else {
		s.keys.RecordStep(&location, key, version, cause)
	}
}

// IterateHeldPostings returns those of keyHash after a position, oldest first.
func (s *State) IterateHeldPostings(keyHash uint64, after Position) iter.Seq2[Position, *Posting] {
	return s.held.heldByKey.IterateItems(keyHash, after)
}

func (p *Posting) getPosition() Position { return Position{p.Version, uint64(p.AttemptID)} }

// DescribeHold returns a held posting as ListHolds shows it. The result aliases p.
func (p *Posting) DescribeHold() command.OpenHold {
	opening, _ := command.DecodeFinish(p.data[p.keyBytes:]) // ApplyFinish has decoded it before
	described := command.OpenHold{FirstKey: opening.Context.FirstKey, Amount: p.amount, ExpiresAtMs: opening.Context.ExpiresAtMs, Origin: opening.Context.Origin}
	for _, leg := range command.DecodeKeyLegs(opening.Legs) {
		described.Legs = append(described.Legs, command.Leg{From: p.GetKey(), To: leg.Counterparty, Amount: leg.Amount})
	}
	return described
}
