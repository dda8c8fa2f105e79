package shard

// The part of the replica that a shard's driver may use; package replica documents each method. Proposing,
// applying, barriers and base records are absent, because the shard keeps its store and its requests in step with them.

import (
	"time"

	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// Inputs.

func (s *Shard) Receive(from quorum.NodeID, message *replica.Message) {
	if filesync.IsMessage(message.Kind) {
		s.files.Receive(from, message)
	} else {
		s.replica.Receive(from, message)
	}
}
func (s *Shard) NotePeerRestart(node quorum.NodeID) {
	s.replica.NotePeerRestart(node)
	s.files.NotePeerRestart(node)
}
func (s *Shard) FastTick()                              { s.replica.FastTick() }
func (s *Shard) NoteFlush()                             { s.replica.NoteFlush() }
func (s *Shard) NoteDiskFailure()                       { s.replica.NoteDiskFailure() }
func (s *Shard) RepeatRemoval(node quorum.NodeID)       { s.replica.RepeatRemoval(node) }
func (s *Shard) NoteConnectionReset(node quorum.NodeID) { s.replica.NoteConnectionReset(node) }
func (s *Shard) NoteStateCopyEnd(to quorum.NodeID, delivered bool) {
	s.replica.NoteStateCopyEnd(to, delivered)
}
func (s *Shard) NoteStateCopyTransfer(from quorum.NodeID, header *replica.Message, isInFlight bool) {
	s.replica.NoteStateCopyTransfer(from, header, isInFlight)
}
func (s *Shard) NoteStateCopyProgress(from quorum.NodeID, header *replica.Message, receivedBytes int64) (shouldAbort bool) {
	return s.replica.NoteStateCopyProgress(from, header, receivedBytes)
}
func (s *Shard) SetIntendedMembers(members []quorum.NodeID) { s.replica.SetIntendedMembers(members) }
func (s *Shard) SetLostState(lost bool)                     { s.replica.SetLostState(lost) }
func (s *Shard) Trust(id replica.TrustID)                   { s.replica.Trust(id) }
func (s *Shard) OverruleCommitReports()                     { s.replica.OverruleCommitReports() }
func (s *Shard) AcceptMissingData()                         { s.replica.AcceptMissingData() }
func (s *Shard) HandOverTo(target quorum.NodeID) error      { return s.replica.HandOverTo(target) }
func (s *Shard) Halt(reason string)                         { s.replica.Halt(reason) }
func (s *Shard) DiscardShutdownRecord()                     { s.replica.DiscardShutdownRecord() }
func (s *Shard) DiscardShutdownIntent()                     { s.replica.DiscardShutdownIntent() }
func (s *Shard) UpdateShutdownIntent(isAbsent, isAnswering func(quorum.NodeID) bool, flushedBatch uint64) bool {
	return s.replica.UpdateShutdownIntent(isAbsent, isAnswering, flushedBatch)
}
func (s *Shard) RecordShutdown(isAbsent func(quorum.NodeID) bool) bool {
	return s.replica.RecordShutdown(isAbsent)
}
func (s *Shard) Reweight(table quorum.Table, reason string, manual bool) (uint64, error) {
	return s.replica.Reweight(table, reason, manual)
}
func (s *Shard) NoteBacklogWrite(id uint64, isWritten bool) {
	s.replica.NoteBacklogWrite(id, isWritten)
}
func (s *Shard) NoteBacklogRead(id uint64, entries []byte) { s.replica.NoteBacklogRead(id, entries) }

// Queries.

func (s *Shard) GetShard() quorum.ShardID           { return s.replica.GetShard() }
func (s *Shard) GetLeader() quorum.NodeID           { return s.replica.GetLeader() }
func (s *Shard) GetAppliedIndex() uint64            { return s.replica.GetLog().GetAppliedIndex() }
func (s *Shard) GetPolicy() *shardpolicy.Policy     { return s.replica.GetPolicy() }
func (s *Shard) ListMembers() []quorum.NodeID       { return s.replica.ListMembers() }
func (s *Shard) CanChangeTable() bool               { return s.replica.CanChangeTable() }
func (s *Shard) LacksFastQuorum() bool              { return s.replica.LacksFastQuorum() }
func (s *Shard) HasData() bool                      { return s.replica.HasData() }
func (s *Shard) HasCapacity() bool                  { return s.replica.GetPolicy().HasCapacity }
func (s *Shard) HasCommittedInTerm() bool           { return s.replica.HasCommittedInTerm() }
func (s *Shard) HasDeferredReplies() bool           { return s.replica.HasDeferredReplies() }
func (s *Shard) HasRequestedChange() bool           { return s.replica.HasRequestedChange() }
func (s *Shard) HasShutdownIntent() bool            { return s.replica.HasShutdownIntent() }
func (s *Shard) GetTrustWitnesses() []quorum.NodeID { return s.replica.GetTrustWitnesses() }
func (s *Shard) HasShutdownRecord() bool            { return s.replica.HasShutdownRecord() }
func (s *Shard) HasSuccessor() bool                 { return s.replica.HasSuccessor() }
func (s *Shard) IsAwaitingData() bool               { return s.replica.IsAwaitingData() }
func (s *Shard) IsChanging() bool                   { return s.replica.IsChanging() }
func (s *Shard) IsHalted() bool                     { return s.replica.IsHalted() }
func (s *Shard) IsLeader() bool                     { return s.replica.IsLeader() }
func (s *Shard) IsLoading() bool                    { return s.replica.IsLoading() }
func (s *Shard) IsReady(node quorum.NodeID) bool    { return s.replica.IsReady(node) }
func (s *Shard) IsRecovering() bool                 { return s.replica.IsRecovering() }
func (s *Shard) WasHandedOver() bool                { return s.replica.WasHandedOver() }
func (s *Shard) GetTable() (table quorum.Table, manual bool, age time.Duration) {
	return s.replica.GetTable()
}
func (s *Shard) MeasureCatchUpDuration() time.Duration { return s.replica.MeasureCatchUpDuration() }
func (s *Shard) ListAwaitedVoters(kind quorum.Kind) []quorum.NodeID {
	return s.replica.ListAwaitedVoters(kind)
}
func (s *Shard) InspectEntry(index uint64) replica.InspectedEntry {
	return s.replica.GetLog().InspectEntry(index)
}
