package payment

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// LegacyRules are the rules for the entries before a shard's SetVersion. Package kv/legacy implements them.
//
// It takes and returns values: a pointer that passes through an interface would move every command and result to the heap.
type LegacyRules interface {
	// CloseMissingHold replaces State.closeMissingHold.
	CloseMissingHold(closing command.Command, digest outcome.Digest) command.Result
	// GetHoldFirstSentMs replaces State.GetHoldFirstSentMs, for a closing with the given FirstSentMs.
	GetHoldFirstSentMs(firstSentMs int64) int64
	// MarksWholeCapture reports whether a Capture of a whole hold gets one fingerprint, with or without an amount.
	MarksWholeCapture() bool
	// ReservesLinkTransfers reports whether each link takes reservedLinkTransfers in a shard that is at its limit.
	ReservesLinkTransfers() bool
}

// SetLegacyRules completes a new state, whose shard has not applied a SetVersion.
func (s *State) SetLegacyRules(rules LegacyRules) { s.legacy = rules }

// SetVersion selects the rules of version, which is at least protocol.Version5.
func (s *State) SetVersion(version protocol.Version) { s.version = version }

// DropLegacyRules makes the rules of protocol version 5 apply. It follows SetLegacyRules in a state that is converted or loaded.
func (s *State) DropLegacyRules() { s.legacy = nil }
