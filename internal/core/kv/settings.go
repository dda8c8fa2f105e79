package kv

import "bunting.example/wqkv/internal/core/command"

// GetSettings returns those of the last SetSettings that had an effect, or zeros. Only Apply may change them.
func (s *Store) GetSettings() *command.Settings { return &s.settings }

// applySetSettings reports false, and changes nothing, for a repeated or stale entry.
func (s *Store) applySetSettings(arguments command.SetSettingsArguments) bool {
	if arguments.Revision <= s.settings.Revision {
		return false
	}
	if arguments.HistoryOffRevision > s.settings.Revision {
		s.history.SetRetention(0, arguments.UnixMs)
	}
	if arguments.EndedHistoryRetention.Revision > s.settings.Revision {
		s.history.NoteEndedRetention(arguments.EndedHistoryRetention)
	}
	s.history.SetRetention(arguments.HistoryRetention.Milliseconds(), arguments.UnixMs)
	if arguments.FiniteRevision > s.settings.Revision {
		s.outcomes.RestartRetention()
	}
	s.settings = arguments.Settings
	return true
}
