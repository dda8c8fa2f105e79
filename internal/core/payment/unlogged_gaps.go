package payment

// Below protocol version 4 the replicated state has no gaps, and must equal that of earlier releases. So each store derives
// them from the wall times in the Advances that it applies, outside its views. The first Advance of version 4 replicates the leader's.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// maxUnloggedGaps bounds the size of that Advance.
const maxUnloggedGaps = 1024

// getKnownWallClock includes the unlogged gaps.
func (s *State) getKnownWallClock() wallClock {
	if s.unloggedWallClock != nil {
		return *s.unloggedWallClock
	}
	known := s.wallClock
	known.offsetMs = known.getOffsetMs(s.GetClock())
	return known
}

// trackUnloggedGaps precedes the effects of an advance below protocol version 4. At version 2, which has no anchor, any can follow a change of leader.
func (s *State) trackUnloggedGaps(advance *command.AdvanceArguments) {
	known, offsetMs := s.getKnownWallClock(), int64(0)
	if advance.UnixMs != 0 {
		offsetMs = advance.UnixMs - advance.ClockMs
	}
	anchor, _ := advance.GetAnchor()
	mayFollowGap := anchor.BootID == 0 || anchor != s.clockAnchor
	if !s.HasHolds() {
		known.gaps = nil
	} else if mayFollowGap && known.offsetMs != 0 && (offsetMs == 0 || offsetMs-known.offsetMs > MinGapMs) {
		known.addGap(s.holds.byDeadline)
	}
	if len(known.gaps) > maxUnloggedGaps {
		oldest := known.gaps[0]
		oldest.lastStartMs = known.gaps[1].lastStartMs
		known.gaps = append([]clockGap{oldest}, known.gaps[2:]...)
	}
	if offsetMs != 0 || mayFollowGap {
		known.wallOffset = wallOffset{offsetMs: offsetMs}
	}
	s.unloggedWallClock = &known
}

// EncodeUnloggedGaps returns the field of that name for the next Advance, or nil.
func (s *State) EncodeUnloggedGaps() []byte {
	unlogged := s.unloggedWallClock
	if unlogged == nil || !s.HasHolds() {
		return nil
	}
	return unlogged.appendUncertainties(codec.AppendBytes(nil, unlogged.appendTo(nil)))
}

func decodeUnloggedGaps(encoded []byte) wallClock {
	reader := codec.NewReader(encoded)
	fields := codec.NewReader(reader.Bytes())
	decoded := readWallClock(&fields)
	decoded.readUncertainties(&reader)
	return decoded
}
