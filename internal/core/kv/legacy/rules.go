// Package legacy has the rules that only the entries and records of protocol versions 1 to 4 need. A replica cannot
// convert its uncommitted entries, since another may have applied them, so they must replay exactly as they did.
// Nothing here may change its effect. A cluster that was created at version 5 runs none of it.
//
// Those versions logged no version. A shard's first Stamp switched on the rules of version 3, and its first secret
// those of version 4, in either order.
package legacy

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/secret"
)

// Rules implements payment.LegacyRules for the parts of one store.
type Rules struct {
	Keys     *keys.State
	Outcomes *outcome.State
	Payments *payment.State
	Table    *Table
	Secrets  *secret.Ranges
	Restore  payment.RestoreStatus
}

func (r *Rules) hasVersion3Rules() bool { return r.Payments.IsStamped() }

func (r *Rules) hasVersion4Rules() bool { return !r.Secrets.IsEmpty() }

// PrepareSecret precedes the addition of a secret by a SetSecret. Version 1 imported with Put, and a store records
// neither which keys that were nor that it ever had that version. So all keys from before version 4 count as imported.
func (r *Rules) PrepareSecret() {
	if !r.hasVersion4Rules() {
		r.Keys.MarkKeysImported()
	}
}

// SelectOutcomeValue returns what the outcome of a write with flags keeps of value, the Value of its result.
// A rejected Put of version 1 kept all. That is never read, but it is part of the digest.
func (r *Rules) SelectOutcomeValue(flags command.Flags, value []byte) []byte {
	if flags&command.FlagSmallOutcome != 0 {
		return nil
	}
	return value
}

// FindsRestoredHold reports whether the resend of a hold finds it without the outcome of its request ID. Version 2 opened it again.
func (r *Rules) FindsRestoredHold() bool { return r.hasVersion3Rules() }

// MarksWholeCapture implements payment.LegacyRules.
func (r *Rules) MarksWholeCapture() bool { return r.hasVersion3Rules() }

// ReservesLinkTransfers implements payment.LegacyRules.
func (r *Rules) ReservesLinkTransfers() bool { return r.hasVersion3Rules() }
