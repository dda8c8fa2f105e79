package shard

// The leader logs history_retention, and adds its time to each entry that can get a record. Apply reads neither a map nor a clock.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/kv"
)

// proposeHistorySetting is proposeSettings before their first revision: in a new cluster, and below protocol version 6.
func (s *Shard) proposeHistorySetting() {
	if s.historySettingIndex > s.GetAppliedIndex() {
		return
	}
	setting := command.SetHistoryArguments{RetentionMs: s.env.Settings.HistoryRetention.Milliseconds(), MapVersion: s.env.MapVersion}
	if s.machine.getStore().GetHistory().NeedsSetting(setting) && s.getVersion() >= protocol.Version5 && s.canProposeChange() {
		setting.UnixMs = s.readSettingsTimeMs()
		s.historySettingIndex = s.replica.Propose(new(setting.BuildCommand()).AppendTo(nil))
	}
}

// maxChangeLeadMs is how far a change may be dated after the earliest time that may be right. A correction of that lead reopens no period.
const maxChangeLeadMs = history.MaxClockStepMs / 2

// readChangeTimeMs returns the leader's wall time, within the bounds that the other nodes' clocks allow. While nodes are down,
// those can include a wrong clock. So a time falls behind the logged one, or jumps ahead of it, only as far as the bounds prove.
func (s *Shard) readChangeTimeMs() int64 {
	now := s.env.Host.ReadWallTime()
	loggedMs := s.machine.getStore().GetHistory().GetTimeMs()
	return min(max(min(now.OwnMs, now.ChangeEarliestMs+maxChangeLeadMs), now.ChangeEarliestMs, loggedMs), now.ChangeLatestMs)
}

// readSettingsTimeMs returns the time of an entry that logs the map's settings. If that turns history on, the time becomes
// retained_since, and so must follow every change without a record. None precedes the settings of a cluster's first map.
func (s *Shard) readSettingsTimeMs() int64 {
	if s.env.Settings.HistoryRetention == 0 || s.env.MapVersion <= 1 {
		return s.readChangeTimeMs()
	}
	logged := s.getLoggedSettings()
	isLoggedOff := logged.Revision > 0 && logged.HistoryRetention == 0
	if s.machine.getStore().GetHistory().IsEnabled() && !isLoggedOff {
		return s.readChangeTimeMs()
	}
	return s.env.Host.ReadWallTime().ChangeLatestMs
}

// canDateChange is false while readChangeTimeMs depends on the logged time, and an unapplied entry of an earlier term may have raised it.
func (s *Shard) canDateChange() bool {
	if s.GetAppliedIndex() >= s.replica.GetTermStartIndex() {
		return true
	}
	now := s.env.Host.ReadWallTime()
	return now.ChangeLatestMs-now.ChangeEarliestMs <= maxChangeLeadMs
}

// addChangeTime returns the entry for an encoded command, which is valid until the next call.
// A shard without history logs no time.
func (s *Shard) addChangeTime(body []byte) []byte {
	isRecorded := s.machine.getStore().GetHistory().IsEnabled() || s.historySettingIndex > s.GetAppliedIndex() ||
		s.getLoggedSettings().HistoryRetention != 0
	if !isRecorded || !command.PeekKind(body).ChangesSnapshot() {
		return body
	}
	s.env.timedBody = command.AppendTimed(s.env.timedBody[:0], body, s.readChangeTimeMs())
	return s.env.timedBody
}

// findClockDeadline returns the lowest ClockMs at which an Advance has an effect on store, if there is one.
func findClockDeadline(store *kv.Store, idempotencyRetentionMs int64) (deadlineMs int64, hasDeadline bool) {
	deadlineMs, hasDeadline = store.GetPayments().GetNextDeadlineMs(idempotencyRetentionMs)
	if historyMs, ok := store.GetHistory().GetNextDeadlineMs(); ok && !store.IsRestoring() {
		return min(deadlineMs, historyMs), true
	}
	return deadlineMs, hasDeadline
}
