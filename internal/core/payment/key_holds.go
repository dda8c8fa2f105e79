package payment

// The holds of one key: what an account adopts from its plain key, and what ListHolds shows.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
)

// maxHoldPageBytes ends a page of ListHolds before its limit.
const maxHoldPageBytes = 256 << 10

// getPosition uses that the hash of a deferred refund is the version that deferred it.
func (h *hold) getPosition() ledger.Position {
	if h.IsRefund() {
		return ledger.Position{Version: h.Hash}
	}
	return ledger.Position{Version: h.version, Hash: h.Hash}
}

// ApplyCreateAccount executes a CreateAccount whose identity has no record.
func (s *State) ApplyCreateAccount(request *command.Command, keyHash, version uint64, result *command.Result) {
	s.ledger.ApplyCreateAccount(request, keyHash, version, s.describeDebits(request, keyHash), result)
}

// ApplyAccountImport is ApplyCreateAccount for an Import with IsAccount.
func (s *State) ApplyAccountImport(request *command.Command, keyHash, version uint64, result *command.Result) {
	s.ledger.ApplyAccountImport(request, keyHash, version, s.describeDebits(request, keyHash), result)
}

func (s *State) describeDebits(request *command.Command, keyHash uint64) (debits ledger.Debits) {
	for _, open := range s.holds.byKey.IterateItems(keyHash, ledger.Position{}) {
		if !bytes.Equal(open.From, request.Key) {
			continue
		}
		debits.IsHeldAmountTooLarge = debits.IsHeldAmountTooLarge || open.Amount > math.MaxInt64-debits.HeldAmount
		debits.HeldAmount += open.Amount
	}
	if s.CountTransfers() > 0 {
		for unsettled := range s.IterateTransfers {
			debits.HasTransfers = debits.HasTransfers || unsettled.KeyHash == keyHash && bytes.Equal(unsettled.From, request.Key)
		}
	}
	return debits
}

// FinishRestore follows the last step of a restore, and gives each account the amounts of its holds and postings.
func (s *State) FinishRestore() {
	for _, restored := range s.holds.byDeadline {
		location := s.keys.FindKey(restored.KeyHash, restored.From)
		s.ledger.AddHeldAmount(&location, restored.Amount)
	}
	s.ledger.FinishRestore()
}

func (h *hold) describe() command.OpenHold {
	described := command.OpenHold{FirstKey: h.From, Amount: h.Amount, ExpiresAtMs: h.expiresAtMs, IsDeferredRefund: h.IsRefund(), Origin: h.getOrigin()}
	first, further, _ := h.decodeLegs()
	described.Legs, _ = command.DecodeLegs(nil, first, further) // they were checked when the hold was opened or loaded
	return described
}

type listedHold struct {
	position ledger.Position
	describe func() command.OpenHold
}

// listHolds returns up to count holds of key, and as many of its held postings, after a position and oldest first.
func (s *State) listHolds(keyHash uint64, key []byte, after ledger.Position, count int) (listed []listedHold) {
	for position, open := range s.holds.byKey.IterateItems(keyHash, after) {
		if len(listed) == count {
			break
		}
		if bytes.Equal(open.From, key) {
			listed = append(listed, listedHold{position, open.describe})
		}
	}
	count += len(listed)
	for position, held := range s.ledger.IterateHeldPostings(keyHash, after) {
		if len(listed) == count {
			break
		}
		if bytes.Equal(held.GetKey(), key) {
			listed = append(listed, listedHold{position, held.DescribeHold})
		}
	}
	slices.SortFunc(listed, func(a, b listedHold) int { return a.position.Compare(b.position) })
	return listed
}

// ReadHolds executes a ListHolds. A cursor is the big-endian position of the last hold of its page.
func (s *State) ReadHolds(request *command.Command, keyHash uint64, result *command.Result) {
	arguments := request.GetListHolds()
	limit := cmp.Or(min(max(arguments.Limit, 0), command.MaxListedHolds), command.DefaultListedHolds)
	var after ledger.Position
	if len(arguments.Cursor) == command.HoldCursorBytes {
		after = ledger.Position{Version: binary.BigEndian.Uint64(arguments.Cursor), Hash: binary.BigEndian.Uint64(arguments.Cursor[8:])}
	}
	var encoded, cursor []byte
	for index, listed := range s.listHolds(keyHash, request.Key, after, limit+1) {
		if index == limit || len(encoded) >= maxHoldPageBytes {
			cursor = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, after.Version), after.Hash)
			break
		}
		encoded = new(listed.describe()).AppendTo(encoded)
		after = listed.position
	}
	result.Value = append(codec.AppendBytes(nil, cursor), encoded...)
}
