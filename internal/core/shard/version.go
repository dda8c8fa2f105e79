package shard

// Once the cluster's protocol version is above that of a shard's store, the shard's leader logs a SetVersion.
//
// Invariant: while canProposeChange is true, getVersion is the version at which a new entry will be applied. So a leader
// checks a write against the state that will execute it, and encodes it for that version. Writes wait for one commit.
// A leader's map can be older than its log, so the map decides only when to log the entry.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// versionEntry is what a leader knows of a SetVersion among its unapplied entries. It lasts for one term.
type versionEntry struct {
	// isKnown means that the entries of earlier terms have been searched.
	isKnown bool
	// index is 0 if there was none.
	index uint64
}

// getVersion returns the protocol version of the applied store.
func (s *Shard) getVersion() protocol.Version { return s.machine.getStore().GetVersion() }

// proposeVersion logs a SetVersion if this replica leads and one is due.
func (s *Shard) proposeVersion() {
	if s.IsLeader() && s.getVersion() < s.env.ProtocolVersion && s.replica.CanPropose() && !s.hasUnappliedVersion() {
		entry := command.SetVersionArguments{Version: s.env.ProtocolVersion, UnixMs: s.env.Host.ReadWallTime().LatestMs}.BuildCommand()
		s.versionEntry.index = s.replica.Propose(entry.AppendTo(nil))
	}
}

// isVersionSettled reports that no SetVersion is due or unapplied. Only a leader may call it.
func (s *Shard) isVersionSettled() bool {
	version := s.getVersion()
	return version == protocol.Latest || version >= s.env.ProtocolVersion && !s.hasUnappliedVersion()
}

func (s *Shard) hasUnappliedVersion() bool {
	if !s.versionEntry.isKnown {
		s.versionEntry = versionEntry{isKnown: true, index: s.findUnappliedVersion()}
	}
	return s.versionEntry.index > s.GetAppliedIndex()
}

// findUnappliedVersion returns the index of the last SetVersion that is not applied, or 0.
func (s *Shard) findUnappliedVersion() uint64 {
	log := s.replica.GetLog()
	for index := log.GetLastIndex(); index > s.GetAppliedIndex(); index-- {
		payload, isCommand := log.GetCommand(index)
		if isCommand && command.PeekKind(payload) == command.SetVersion {
			return index
		}
	}
	return 0
}

// HasOutdatedCheckpoint reports that a restart would load state, or replay entries, from before the last SetVersion.
// It never waits for an apply job.
func (s *Shard) HasOutdatedCheckpoint() bool {
	return s.machine.estimateConversionIndex() > s.checkpoint.index && !s.IsLoading()
}
