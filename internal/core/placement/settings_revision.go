package placement

// Shards log the settings on which their leaders act, and order them by a revision. Unlike the map's
// version, that rises only when those settings change, so a change of membership costs the shards no entry.

import (
	"cmp"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// GetShardSettings returns the part of s that shards log.
func (s Settings) GetShardSettings() command.Settings {
	return command.Settings{
		Revision:              s.Revision,
		HistoryOffRevision:    s.HistoryOffRevision,
		FiniteRevision:        s.FiniteRevision,
		EndedHistoryRetention: s.EndedHistoryRetention,
		HistoryRetention:      s.HistoryRetention,
		IdempotencyRetention:  s.GetIdempotencyRetention(),
		RequestRetention:      s.RequestRetention,
		IsReadOnly:            s.IsReadOnly,
		RequiresFirstSend:     s.RequiresFirstSend,
		DefaultAsset:          s.DefaultAsset,
	}
}

// reviseSettings completes m, which is the unpublished successor of previous. The raise to protocol
// version 6 counts as a change, so that each shard logs settings that supersede those of every earlier map.
func (m *Map) reviseSettings(previous *Map) {
	isUnchanged := previous.Supports(protocol.Version6) && m.GetShardSettings() == previous.GetShardSettings()
	if isUnchanged || !m.Supports(protocol.Version6) {
		return
	}
	m.Revision++
	if m.HistoryRetention == 0 && previous.HistoryRetention != 0 {
		m.HistoryOffRevision = m.Revision
	}
	if previous.IdempotencyRetention == UnlimitedRetention && m.IdempotencyRetention != UnlimitedRetention {
		m.FiniteRevision = m.Revision
	}
}

// NoteRetentionEnd completes m, which is the unpublished result of ChangeSettings on previous at the time unixMs.
// If that has lengthened history_retention, a shard that has missed the shorter one must still apply it.
func (m *Map) NoteRetentionEnd(previous *Map, unixMs int64) {
	ended := command.EndedRetention{Revision: m.Revision, RetentionMs: previous.HistoryRetention.Milliseconds(), EndUnixMs: unixMs}
	isLengthened := previous.HistoryRetention != 0 && previous.HistoryRetention < m.HistoryRetention
	if isLengthened && m.Supports(protocol.Version6) && ended.GetHorizonMs() > m.EndedHistoryRetention.GetHorizonMs() {
		m.EndedHistoryRetention = ended
	}
}

// RecoverSettings returns the next map with the settings that a shard has logged, if a rollback has taken them from m,
// and otherwise m. No retention becomes shorter, since that would delete data which the rollback may have been meant to save.
func (m *Map) RecoverSettings(logged command.Settings) *Map {
	if !m.Supports(protocol.Version6) || !logged.Supersedes(new(m.GetShardSettings())) {
		return m
	}
	next := m.cloneNextVersion()
	next.Revision = logged.Revision + 1
	next.HistoryRetention = max(m.HistoryRetention, logged.HistoryRetention)
	next.IdempotencyRetention = max(m.GetIdempotencyRetention(), logged.IdempotencyRetention)
	next.RequestRetention = max(m.RequestRetention, logged.RequestRetention)
	next.IsReadOnly = logged.IsReadOnly
	next.RequiresFirstSend = m.RequiresFirstSend || logged.RequiresFirstSend
	next.DefaultAsset = cmp.Or(logged.DefaultAsset, m.DefaultAsset)
	return next
}
