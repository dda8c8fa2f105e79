package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// LookupArguments name the write of a Lookup, whose key is Command.Key. The fields are those of Command.
type LookupArguments struct {
	RequestID         RequestID
	HasIdempotencyKey bool
	FirstSentMs       int64
}

// BuildLookup returns the Lookup of the write with the key and the identity of c.
func (c *Command) BuildLookup() Command {
	value := codec.AppendBool(append([]byte(nil), c.RequestID[:]...), c.HasIdempotencyKey())
	return Command{Kind: Lookup, Key: c.Key, Value: binary.AppendVarint(value, c.FirstSentMs)}
}

// GetLookup returns the arguments of a Lookup, and zeros for another kind.
func (c *Command) GetLookup() LookupArguments { return getArguments(c, Lookup, decodeLookup) }

// BuildResolve returns a Resolve that names the same write, and so has the same digest and the same Check.
func (a LookupArguments) BuildResolve(key []byte) Command {
	resolve := Command{Kind: Resolve, Key: key, RequestID: a.RequestID, FirstSentMs: a.FirstSentMs}
	if a.HasIdempotencyKey {
		resolve.Flags = FlagIdempotencyKey
	}
	return resolve
}

func decodeLookup(value []byte) (LookupArguments, error) {
	var arguments LookupArguments
	reader := codec.NewReader(value)
	copy(arguments.RequestID[:], reader.Take(len(arguments.RequestID)))
	arguments.HasIdempotencyKey = reader.Bool()
	arguments.FirstSentMs = reader.Varint()
	return arguments, reader.Finish()
}

func validateLookup(value []byte, _ int) error {
	arguments, err := decodeLookup(value)
	if err != nil || arguments.HasIdempotencyKey {
		return err
	}
	return arguments.RequestID.validate()
}

// WriteState is the answer to a Lookup. Its numeric values are a wire format.
type WriteState uint8

// kv.proto describes the states.
const (
	// StateExpired claims nothing, so it is the zero value.
	StateExpired WriteState = iota
	StateNotFound
	StateApplied
	StateRejected
	StateCanceled
	StatePending
	StateHeld
	StateCaptured
	StateVoided
	StateHoldExpired
	// StateRefundDeferred needs protocol version 6.
	StateRefundDeferred
)

var writeStateNames = []string{
	"expired", "not_found", "applied", "rejected", "canceled", "pending", "held", "captured", "voided", "hold_expired", "refund_deferred",
}

func (s WriteState) String() string { return formatEnum(writeStateNames, "state", uint8(s)) }

// LookupAnswer is what a Lookup has found.
type LookupAnswer struct {
	State WriteState
	// Reason is that of a rejection, or of the refusal by which a Capture's destination has voided a hold.
	Reason Reason
	// FailedLeg accompanies Reason.
	FailedLeg FailedLeg
	// Version and Balance are those of the write's first outcome, and 0 unless it has one.
	Version uint64
	Balance int64
	// ExpiresAtMs is that of a hold in StateHeld, and otherwise 0.
	ExpiresAtMs int64
}

// BuildResult returns the result that carries a. Its status is OK in every state.
func (a LookupAnswer) BuildResult() Result {
	value := []byte{byte(a.State)}
	if a.FailedLeg != 0 {
		value = append(value, byte(a.FailedLeg))
	}
	return Result{Value: value, Reason: a.Reason, Version: a.Version, Balance: a.Balance, ExpiresAtMs: a.ExpiresAtMs}
}

// GetLookupAnswer undoes LookupAnswer.BuildResult.
func (r *Result) GetLookupAnswer() LookupAnswer {
	reader := codec.NewReader(r.Value)
	state := WriteState(reader.Byte())
	return LookupAnswer{State: state, FailedLeg: FailedLeg(reader.Byte()), Reason: r.Reason, Version: r.Version, Balance: r.Balance, ExpiresAtMs: r.ExpiresAtMs}
}

// IsRefunded is as in Result.
func (a LookupAnswer) IsRefunded() bool {
	return a.State == StateRejected && a.FailedLeg.isRefund(a.Reason)
}

// FormatReason returns the API's name of Reason, or "" if there is none.
func (a LookupAnswer) FormatReason() string {
	if a.Reason == ReasonNone {
		return ""
	}
	return a.Reason.String()
}
