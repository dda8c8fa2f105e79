package shard

// A node's map can be older than a shard's log, so the leader logs each revision of the settings that it sees, and
// acts on the newest that it knows from either.
//
// Invariant: no entry that follows a SetSettings was admitted under an earlier revision.

import (
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// loggedSettings is what a leader knows of the settings in its log, unapplied entries included. It lasts for one term.
type loggedSettings struct {
	isKnown bool
	command.Settings
}

// getSettings returns the newer of the map's settings and the log's. The caller must not modify them.
func (s *Shard) getSettings() *command.Settings {
	logged := s.getLoggedSettings()
	if logged.Revision > s.env.Settings.Revision {
		return logged
	}
	return &s.env.Settings
}

// getLoggedSettings includes the unapplied entries only on a leader.
func (s *Shard) getLoggedSettings() *command.Settings {
	if !s.IsLeader() || !s.IsAvailable() {
		return s.machine.getStore().GetSettings()
	}
	if !s.loggedSettings.isKnown {
		s.loggedSettings = loggedSettings{isKnown: true, Settings: s.findNewestSettings()}
	}
	return &s.loggedSettings.Settings
}

func (s *Shard) findNewestSettings() command.Settings {
	log := s.replica.GetLog()
	for index := log.GetLastIndex(); index > s.GetAppliedIndex(); index-- {
		payload, isCommand := log.GetCommand(index)
		if isCommand && command.PeekKind(payload) == command.SetSettings {
			entry := s.decodeWrite(payload)
			return entry.GetSetSettings().Settings
		}
	}
	return *s.machine.getStore().GetSettings()
}

// getRetention uses the newest settings.
func (s *Shard) getRetention() Retention {
	settings := s.getSettings()
	return Retention{Duration: settings.IdempotencyRetention, RequiresFirstSend: settings.RequiresFirstSend}
}

// GetRequestRetention returns request_retention, by the newest settings.
func (s *Shard) GetRequestRetention() time.Duration { return s.getSettings().RequestRetention }

// proposeSettings logs the map's settings if this replica leads and its log lacks them. It precedes each write.
func (s *Shard) proposeSettings() {
	if !s.IsLeader() || s.GetShard() == quorum.SystemShard {
		return
	}
	logged := s.getLoggedSettings()
	switch {
	case logged.Revision == 0 && s.env.Settings.Revision == 0:
		s.proposeHistorySetting()
	case logged.Revision < s.env.Settings.Revision && s.getVersion() >= protocol.Version6 && s.canProposeChange():
		entry := command.SetSettingsArguments{Settings: s.env.Settings, UnixMs: s.readSettingsTimeMs()}
		s.replica.Propose(new(entry.BuildCommand()).AppendTo(nil))
		s.loggedSettings.Settings = s.env.Settings
	}
}

// FindSupersedingSettings returns the committed settings of a shard that this replica leads, if they must replace the map's.
func (s *Shard) FindSupersedingSettings() (settings command.Settings, found bool) {
	if !s.IsLeader() || !s.getLoggedSettings().Supersedes(&s.env.Settings) {
		return command.Settings{}, false
	}
	applied := s.machine.getStore().GetSettings()
	return *applied, applied.Supersedes(&s.env.Settings)
}

// hasPendingSettings reports that this replica leads, and that the applied state differs from the settings of the node's map.
func (s *Shard) hasPendingSettings() bool {
	if !s.IsLeader() || s.GetShard() == quorum.SystemShard {
		return false
	}
	store := s.machine.getStore()
	applied := store.GetSettings()
	expected := &s.env.Settings
	return max(applied.Revision, expected.Revision) > 0 && *applied != *expected ||
		store.GetHistory().GetRetentionMs() != expected.HistoryRetention.Milliseconds() ||
		expected.DefaultAsset != "" && !s.getLedger().HasDefaultAsset()
}
