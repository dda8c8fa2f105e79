package history

// A shard can miss both a shorter retention and its end. It then removes the records that this retention would have.
// Only wall clocks tell when it ended, so they can lower the removal, but no record younger than that retention is removed.

import "bunting.example/wqkv/internal/core/command"

// NoteEndedRetention follows a revision of the settings in which ended was lengthened. It must precede SetRetention.
func (s *State) NoteEndedRetention(ended command.EndedRetention) {
	if ended.RetentionMs < s.retentionMs {
		s.missedRetention = ended
	}
}

// ApplyMissedRetention follows ApplyAdvance. latestUnixMs is the latest wall time that may be right.
func (s *State) ApplyMissedRetention(minClockMs, latestUnixMs int64) {
	missed := s.missedRetention
	if missed.RetentionMs != 0 {
		s.missedRetention = command.EndedRetention{}
		s.expireSeals(minClockMs - max(latestUnixMs-missed.EndUnixMs, 0) - missed.RetentionMs)
	}
}
