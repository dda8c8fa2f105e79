package shard

import (
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// Checkpoint is a durable copy of a store. The zero value is the empty store.
type Checkpoint struct {
	ID        uint64
	SizeBytes int64
	Store     *kv.Store
	// addedDataBytes is what ApplyOldEntries has added to the data of Store since it was saved.
	addedDataBytes int64
}

// checkpointState describes the checkpoint that the replica's base record names.
type checkpointState struct {
	id, index uint64
	sizeBytes int64
	// pendingIndex is the applied index of the checkpoint that is being written.
	pendingIndex uint64
	// dataBytes and pendingDataBytes are the CountDataBytes of the two checkpoints, which omits links and framing.
	dataBytes, pendingDataBytes int64
	isDamaged                   bool
}

// OpenView returns the applied state, which the caller releases.
func (s *Shard) OpenView() *kv.View { return s.machine.getStore().OpenView() }

// GetDiskUsage returns the oldest batch that the shard needs (0 if none) and the size of its checkpoint.
func (s *Shard) GetDiskUsage() (baseBatch uint64, checkpointBytes int64) {
	return s.replica.GetBaseBatch(), s.checkpoint.sizeBytes
}

// IsDiskBehind is that of the replica.
func (s *Shard) IsDiskBehind() bool { return s.replica.IsDiskBehind() }

// GetCheckpointID returns the checkpoint that the newest base record names, or 0.
func (s *Shard) GetCheckpointID() uint64 { return s.checkpoint.id }

// NoteDamagedCheckpoint makes the next BeginCheckpoint replace the checkpoint, even if that is up to date.
func (s *Shard) NoteDamagedCheckpoint() { s.checkpoint.isDamaged = true }

// HasDamagedCheckpoint is true from NoteDamagedCheckpoint until the checkpoint is replaced, except while it is loaded.
func (s *Shard) HasDamagedCheckpoint() bool { return s.checkpoint.isDamaged && !s.IsLoading() }

// BeginCheckpoint returns the state to save and pass to FinishCheckpoint. If the
// current checkpoint is up to date, it renews the base record and returns nil.
func (s *Shard) BeginCheckpoint() *kv.View {
	s.replica.BeginBase()
	if s.GetAppliedIndex() == s.checkpoint.index && !s.checkpoint.isDamaged || s.IsLoading() {
		s.replica.FinishBase(s.checkpoint.id)
		return nil
	}
	s.checkpoint.pendingIndex, s.checkpoint.pendingDataBytes = s.GetAppliedIndex(), s.machine.getStore().CountDataBytes()
	return s.OpenView()
}

// FinishCheckpoint makes a durable checkpoint the shard's base. A zero ID abandons the attempt.
func (s *Shard) FinishCheckpoint(checkpoint Checkpoint) {
	switch {
	case checkpoint.ID == 0:
		s.replica.AbandonBase()
	case s.replica.FinishBase(checkpoint.ID):
		s.adoptCheckpoint(checkpoint, s.checkpoint.pendingIndex, s.checkpoint.pendingDataBytes)
	default:
		s.env.Host.ReleaseCheckpoint(checkpoint.ID)
	}
}

// ReceiveStateCopy offers a leader's state, which the node has already saved as checkpoint. The shard owns it from here on.
// Without checkpoint.Store, FinishStateLoad must follow.
func (s *Shard) ReceiveStateCopy(from quorum.NodeID, header *replica.Message, checkpoint Checkpoint) error {
	err := s.replica.ReceiveStateCopy(from, header, checkpoint.ID, func() { s.replaceStore(checkpoint) })
	if s.checkpoint.id == checkpoint.ID {
		s.checkpoint.index = s.GetAppliedIndex()
		if checkpoint.Store == nil {
			s.replica.BeginStateLoad()
		}
	} else {
		s.env.Host.ReleaseCheckpoint(checkpoint.ID)
	}
	return err
}

// MeasureJoinArchiveBytes returns the size of the files that store lists if its state copy makes this node a new member, and otherwise 0.
// store may be nil, which it is only in place of an earlier state.
func (s *Shard) MeasureJoinArchiveBytes(header *replica.Message, store *kv.Store) (archiveBytes int64) {
	if store == nil || !s.replica.IsJoinedByStateCopy(header) {
		return 0
	}
	catalogs := historyfile.Catalogs{Outcomes: *store.GetOutcomes().GetCatalog(), History: *store.GetHistory().GetCatalog()}
	for listed := range catalogs.IterateFiles {
		archiveBytes += listed.GetFileBytes()
	}
	return archiveBytes
}

// FinishStateLoad passes the content of the checkpoint while IsLoading, or nil if it cannot be loaded.
func (s *Shard) FinishStateLoad(store *kv.Store) {
	if store == nil {
		s.replica.AbandonStateLoad()
		return
	}
	s.machine.store, s.checkpoint.dataBytes = store, store.CountDataBytes()
	s.machine.hasDataBytes = false
	s.files.NoteStateReplaced()
	s.replica.FinishStateLoad()
}

func (s *Shard) adoptCheckpoint(checkpoint Checkpoint, index uint64, dataBytes int64) {
	if s.checkpoint.id != 0 {
		s.env.Host.ReleaseCheckpoint(s.checkpoint.id)
	}
	s.checkpoint = checkpointState{id: checkpoint.ID, index: index, sizeBytes: checkpoint.SizeBytes, dataBytes: dataBytes}
}

// replaceStore leaves the checkpoint's index to the caller, unless it is zero.
func (s *Shard) replaceStore(checkpoint Checkpoint) {
	s.machine.hasJob = false // a pending job keeps the old store
	s.machine.hasDataBytes = false
	s.files.NoteStateReplaced()
	if s.machine.store = checkpoint.Store; s.machine.store == nil {
		s.machine.store = kv.NewStore()
	}
	s.adoptCheckpoint(checkpoint, 0, s.machine.store.CountDataBytes()-checkpoint.addedDataBytes)
}

// HasOversizedCheckpoint reports whether a new checkpoint would free a quarter of the current one's disk space.
func (s *Shard) HasOversizedCheckpoint() bool {
	const minFreedBytes = 64 << 10
	return s.GetAppliedIndex() != s.checkpoint.index && s.checkpoint.dataBytes-s.machine.getStore().CountDataBytes() > max(s.checkpoint.sizeBytes/4, minFreedBytes)
}

// HasCurrentCheckpoint reports that a new base record would need no checkpoint and repeat no entry.
func (s *Shard) HasCurrentCheckpoint() bool {
	return s.replica.GetLog().GetLastIndex() == s.checkpoint.index && !s.checkpoint.isDamaged
}
