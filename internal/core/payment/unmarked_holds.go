package payment

// The outcome of a hold can outlast that of its closing, and must then not pass for an applied transfer. From protocol
// version 6 it has outcome.First.IsHold. An earlier outcome, or one from a backup, may be that of a hold without that mark.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
)

// NoteUnmarkedHolds records that the outcomes with a version below version may lack IsHold.
// Below protocol version 6 all do, and nothing is stored.
func (s *State) NoteUnmarkedHolds(version uint64) {
	if s.version >= protocol.Version6 {
		s.minMarkedVersion = max(s.minMarkedVersion, version)
	}
}

// mayBeClosedHold reports whether first, the outcome of the write that resolve names, may be that of a hold.
// That write must have neither an open hold nor a closing.
func (s *State) mayBeClosedHold(resolve *command.Command, digest outcome.Digest, first outcome.First) bool {
	mayLackMark := s.version < protocol.Version6 || first.Version < s.minMarkedVersion
	switch {
	case first.IsHold:
		return true
	case !mayLackMark || first.Version == 0 || first.Reason != command.ReasonNone || s.transit.findByIdentity(digest.Identity) != nil:
		return false
	case resolve.HasIdempotencyKey():
		return s.outcomes.IsBelowSentHorizon(resolve.FirstSentMs)
	}
	// A backup can have the outcome of a future request ID without its closing.
	return s.outcomes.MayHaveForgottenClosing(digest.RequestMs) || s.restore.MayPrecedeRestore(first.Version)
}

// YieldUnmarkedHolds yields the section of NoteUnmarkedHolds.
func (s *View) YieldUnmarkedHolds(yield stateformat.YieldSection) bool {
	return s.minMarkedVersion == 0 || yield(stateformat.UnmarkedHoldsSection, binary.AppendUvarint(nil, s.minMarkedVersion))
}
