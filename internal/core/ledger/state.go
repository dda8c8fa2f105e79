// Package ledger has the accounts of one shard, and the state of the payments that commit by presumed abort: those
// with several legs, and every debit of an account. The shard of a payment's first key coordinates it:
//
//	each further key:  Prepare checks the key's rules, and stores a pending posting. It changes no balance.
//	first key:         the Transfer or Capture, with the Votes of those keys, is the commit point. It changes the first
//	                   key, records the outcome, and stores a decision that lists the postings.
//	each further key:  Finish posts the amount and removes the posting. It checks no rule.
//	first key:         SettleDecisions drops the decision.
//
// Invariants:
//   - A decision lasts until every Finish of it is committed. So a pending posting whose attempt has ended, and has no
//     decision, will never be posted, and an Inquire may abort it.
//   - Only a Finish that names a posting's version ends it, so every step may be lost, repeated or delayed without bound.
//   - An account's pending and held amounts are the sums of its postings and holds, except during a restore.
//   - An account's balance, plus its held amount and pending credits, fits an int64, and so does its balance less its pending debits.
//
// Package payment joins this state to the holds and their clock. Package coordinator has the leaders' volatile part.
package ledger

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
)

const (
	// MaxPendingPostings and MaxDecisions bound the payments in progress of one shard. The second does not
	// count the closing of a hold with further payers, since it replaces that hold.
	MaxPendingPostings = 64 << 10
	MaxDecisions       = 64 << 10
	// itemDataBytes is about the encoded size of a posting or a decision without its data, and itemOverheadBytes its further memory.
	itemDataBytes     = 40
	itemOverheadBytes = 112
)

// State is not safe for concurrent use; its views are.
type State struct {
	settings
	pending, held postingTable
	decisions     decisionTable
	// scratch has the Value of the last result, and legs the last run of command.KeyLeg.
	scratch, legs []byte

	// These belong to the store.
	keys     *keys.State
	outcomes *outcome.State
}

type settings struct {
	// defaultAsset is that of the plain keys. It is zero until it is set, and then never changes.
	defaultAsset command.Asset
	// hasAccounts is false only if no key is an account, and so saves a leader a lookup for each transfer.
	hasAccounts bool
	// hasPayments is false only if no key of the shard has taken part in a payment with votes.
	hasPayments bool
}

// NewState returns a state without accounts and payments.
func NewState(keyState *keys.State, outcomes *outcome.State) *State {
	return &State{keys: keyState, outcomes: outcomes}
}

// HasDefaultAsset reports whether the shard has applied a SetDefaultAsset.
func (s *State) HasDefaultAsset() bool { return s.defaultAsset != command.Asset{} }

// ApplySetDefaultAsset changes nothing after the first time.
func (s *State) ApplySetDefaultAsset(name []byte) {
	if !s.HasDefaultAsset() {
		s.defaultAsset = command.ParseAsset(name)
	}
}

// IsAccount reports whether key is an account.
func (s *State) IsAccount(keyHash uint64, key []byte) bool {
	if !s.hasAccounts {
		return false
	}
	location := s.keys.FindKey(keyHash, key)
	return location.IsAccount()
}

// CountDecisions returns the number of decided payments that are not settled.
func (s *State) CountDecisions() int { return s.decisions.count }

// CountPendingPostings returns the number of accepted changes that are neither finished nor held.
func (s *State) CountPendingPostings() int { return s.pending.count }

// GetHeldAmount returns the sum of the held postings, or math.MaxInt64 if that is lower.
func (s *State) GetHeldAmount() int64 {
	if s.held.amountHigh != 0 {
		return math.MaxInt64
	}
	return int64(min(s.held.amountLow, math.MaxInt64))
}

// CountItems returns the number of postings and decisions.
func (s *State) CountItems() int {
	return s.pending.count + s.held.count + s.decisions.count
}

// CountDataBytes returns the size of the postings and the decisions. It is equal on equal replicas.
func (s *State) CountDataBytes() int64 {
	return int64(s.CountItems())*itemDataBytes + s.pending.dataBytes + s.held.dataBytes + s.decisions.dataBytes
}

// CountMemoryBytes returns about the allocated memory.
func (s *State) CountMemoryBytes() int64 {
	slotCount := len(s.pending.slots) + len(s.held.slots) + len(s.decisions.slots)
	return s.CountDataBytes() + int64(slotCount)*itemOverheadBytes
}
