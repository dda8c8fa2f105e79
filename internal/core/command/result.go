package command

import (
	"encoding/binary"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// Status classifies a Result.
type Status uint8

const (
	// StatusOK means that the key was found or the write was applied.
	StatusOK Status = iota
	// StatusNotFound answers a Get of a missing key, and a Resolve that has no outcome; see Reason.
	StatusNotFound
	// StatusRejected means that the condition of a write failed; see Reason.
	StatusRejected
	// StatusExpired means that the request ID is older than the horizon. An
	// earlier attempt may have been applied.
	StatusExpired
	// StatusReused means that the request ID was used on this key with other arguments.
	StatusReused

	// An attempt that gets one of the next five statuses never takes effect.

	StatusInvalid
	StatusDenied
	StatusUnavailable
	StatusExhausted
	// StatusRedirect means "ask Leader", or Members if Leader is 0.
	StatusRedirect

	// StatusUnknown means that the write may have been applied.
	StatusUnknown
)

var statusNames = []string{
	"ok", "not_found", "rejected", "expired", "reused", "invalid_argument",
	"permission_denied", "unavailable", "resource_exhausted", "redirect", "unknown",
}

func (s Status) String() string { return formatEnum(statusNames, "status", uint8(s)) }

// IsDefinite reports whether s is an answer to the request, rather than an error.
func (s Status) IsDefinite() bool { return s == StatusOK || s == StatusNotFound || s == StatusRejected }

// Reason explains StatusRejected, and the StatusNotFound of a Resolve. Its numeric values are a stored format.
type Reason uint8

const (
	ReasonNone Reason = iota
	// ReasonVersionMismatch rejects a Put or Delete; a missing key has version 0.
	ReasonVersionMismatch
	// ReasonNotFound rejects an Add without Create, or a Transfer from a missing key.
	ReasonNotFound
	ReasonBelowMinBalance
	ReasonAboveMaxBalance
	ReasonOverflow
	ReasonNotANumber
	// ReasonCanceled means that a Resolve, Capture or Void named the write before it arrived.
	ReasonCanceled
	// The next three reasons reject a Transfer or a Capture whose debit has been refunded.
	ReasonDestinationNotFound
	ReasonDestinationNotANumber
	ReasonDestinationOverflow
	// The next five reasons reject a Capture or a Void.
	ReasonHoldNotFound
	ReasonHoldExpired
	ReasonHoldVoided
	ReasonHoldCaptured
	ReasonAmountExceedsHold
	// ReasonPending answers a Resolve of a transfer that is in transit.
	ReasonPending
	// ReasonExpired answers a Resolve of a write whose outcome may have been forgotten.
	ReasonExpired
)

// These reasons concern accounts, and need protocol version 6.
const (
	// ReasonAssetMismatch rejects a leg whose two keys have different assets.
	ReasonAssetMismatch Reason = iota + 104
	ReasonDebitsBlocked
	ReasonAccountClosed
	// ReasonNotAnAccount rejects a plain key as a further payer, or as the key of an account's command.
	ReasonNotAnAccount
	// ReasonIsAccount rejects a write that would pass an account's rules.
	ReasonIsAccount
	// ReasonNotEmpty rejects the closing of an account that has money or postings, and a change of asset of a key that has holds.
	ReasonNotEmpty
	ReasonDestinationCreditsBlocked
	ReasonDestinationAccountClosed
	ReasonDestinationAboveMaxBalance
	// ReasonReserved answers a Prepare or a Credit that fits only without the key's other postings. It is no outcome, and reaches no client.
	ReasonReserved
)

var reasonNames = []string{
	"none", "version_mismatch", "not_found", "below_min_balance", "above_max_balance", "overflow", "not_a_number",
	"canceled", "destination_not_found", "destination_not_a_number", "destination_overflow",
	"hold_not_found", "hold_expired", "hold_voided", "hold_captured", "amount_exceeds_hold", "pending", "expired",
	ReasonAssetMismatch: "asset_mismatch", "debits_blocked", "account_closed", "not_an_account", "is_account", "not_empty",
	"destination_credits_blocked", "destination_account_closed", "destination_above_max_balance", "reserved",
}

func (r Reason) String() string { return formatEnum(reasonNames, "reason", uint8(r)) }

// formatEnum returns the name of value, or its type and number if names has none.
func formatEnum(names []string, typeName string, value uint8) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("%s(%d)", typeName, value)
}

// maxMemberHints bounds the allocation that a malformed result can cause.
const maxMemberHints = 256

// Result is the answer to a Command.
type Result struct {
	Status Status
	Reason Reason
	// Refusal is the cause of an error status.
	Refusal Refusal
	// IsCongested means that the request waited in a queue, so that its sender should send less.
	IsCongested bool
	// RestorePhase answers a Restore.
	RestorePhase RestorePhase
	// SnapshotNumber answers a Credit, with the number of the destination shard.
	SnapshotNumber uint64
	// MapVersion answers a ping, with the version of the node's cluster map.
	MapVersion uint64
	// Version is the version that a write created, and otherwise the key's
	// current version (0 if it is missing).
	Version uint64
	// Balance is the balance after an Add or after the debit of a Transfer, unchanged if it was rejected.
	Balance int64
	// ExpiresAtMs is the wall time from which a hold cannot be captured. It answers the hold while that is open, and
	// is otherwise 0. It needs protocol version 5.
	ExpiresAtMs int64
	// Value is the value of a Get or a rejected Put, the encoded page of a Scan, or what GetFailedLegIndex reads.
	Value []byte
	// Message describes an error status.
	Message string
	// Leader is a routing hint that may accompany any status; 0 if none.
	Leader quorum.NodeID
	// Successor is a routing hint: the replica that would replace Leader; 0 if none.
	Successor quorum.NodeID
	// Members is a routing hint that accompanies errors and redirects.
	Members []quorum.NodeID
}

// GetRejection returns the API's name of the reason for StatusRejected, and otherwise "".
func (r *Result) GetRejection() string {
	if r.Status != StatusRejected {
		return ""
	}
	return r.Reason.String()
}

// GetResolveOutcome returns the API's name of a Resolve's definite result: applied, rejected, canceled, pending or expired.
func (r *Result) GetResolveOutcome() string {
	switch {
	case r.Status == StatusOK:
		return "applied"
	case r.Status == StatusRejected && r.Reason != ReasonCanceled:
		return "rejected"
	}
	return r.Reason.String()
}

// GetCause returns the most specific name for an error status: that of Refusal, or else of Status.
func GetCause(status Status, refusal Refusal) string {
	if refusal != RefusalNone {
		return refusal.String()
	}
	return status.String()
}

// Flags in the status byte.
const (
	// extensionFlag announces Refusal and Successor, which most results lack.
	extensionFlag = 0x80
	congestedFlag = 0x40
	// expiresAtFlag announces ExpiresAtMs, at the end.
	expiresAtFlag = 0x20
)

// AppendTo appends the encoding of r.
func (r *Result) AppendTo(dst []byte) []byte {
	status := byte(r.Status)
	if r.IsCongested {
		status |= congestedFlag
	}
	if r.Refusal != RefusalNone || r.Successor != 0 {
		status |= extensionFlag
	}
	if r.ExpiresAtMs != 0 {
		status |= expiresAtFlag
	}
	dst = binary.AppendUvarint(append(dst, status, byte(r.Reason)), r.Version|r.MapVersion|r.SnapshotNumber|uint64(r.RestorePhase))
	dst = codec.AppendBytes(binary.AppendVarint(dst, r.Balance), r.Value)
	dst = binary.AppendUvarint(codec.AppendBytes(dst, r.Message), uint64(r.Leader))
	dst = binary.AppendUvarint(dst, uint64(len(r.Members)))
	for _, member := range r.Members {
		dst = codec.AppendUint64(dst, uint64(member))
	}
	if status&extensionFlag != 0 {
		dst = binary.AppendUvarint(append(dst, byte(r.Refusal)), uint64(r.Successor))
	}
	if r.ExpiresAtMs != 0 {
		dst = binary.AppendVarint(dst, r.ExpiresAtMs)
	}
	return dst
}

// AssignNumber follows Decode, once the kind of the answered command is known. A result sets
// at most one of Version, MapVersion, SnapshotNumber and RestorePhase, and they share one field of the encoding.
func (r *Result) AssignNumber(kind Kind) {
	switch kind {
	case Credit:
		r.Version, r.SnapshotNumber = 0, r.Version
	case Restore:
		r.Version, r.RestorePhase = 0, RestorePhase(r.Version)
	}
}

// AssignMapVersion is AssignNumber for the answer to a ping.
func (r *Result) AssignMapVersion() { r.Version, r.MapVersion = 0, r.Version }

// Decode overwrites r with the result in src. Value aliases src, or is nil if empty.
func (r *Result) Decode(src []byte) error {
	reader := codec.NewReader(src)
	status := reader.Byte()
	*r = Result{Status: Status(status &^ (extensionFlag | congestedFlag | expiresAtFlag)), IsCongested: status&congestedFlag != 0, Reason: Reason(reader.Byte())}
	r.Version = reader.Uvarint()
	r.Balance = reader.Varint()
	if value := reader.Bytes(); len(value) > 0 {
		r.Value = value
	}
	r.Message = string(reader.Bytes())
	r.Leader = quorum.NodeID(reader.Uvarint())
	for range reader.Count(maxMemberHints) {
		r.Members = append(r.Members, quorum.NodeID(reader.Uint64()))
	}
	if status&extensionFlag != 0 {
		r.Refusal, r.Successor = Refusal(reader.Byte()), quorum.NodeID(reader.Uvarint())
	}
	if status&expiresAtFlag != 0 {
		r.ExpiresAtMs = reader.Varint()
	}
	if r.Status > StatusUnknown {
		reader.Fail()
	}
	return reader.Finish()
}
