package shard

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
)

// GetFiles returns the replica's archive files.
func (s *Shard) GetFiles() *filesync.Shard { return &s.files }

func (s *Shard) attachFiles() { s.files.Attach(&s.env.Files, s.replica, (*fileStore)(s)) }

// observeFiles never waits for an apply job, so a follower's files follow its catalog by one tick.
func (s *Shard) observeFiles() {
	switch {
	case s.machine.hasJob:
	case !s.HasData() || s.IsLoading():
		s.files.Observe(filesync.State{})
		s.env.Lookups.SetCatalog(s.GetShard(), &archive.Catalog{})
	default:
		store := s.machine.getStore()
		changes := store.GetHistory()
		s.files.Observe(filesync.State{
			History:        filesync.HistoryStatus{Catalog: *changes.GetCatalog(), Frozen: changes.GetFrozenTail(), TailBytes: changes.GetTailBytes()},
			ArchiveStatus:  store.GetOutcomes().GetArchiveStatus(),
			AppliedIndex:   s.GetAppliedIndex(),
			MaxFrozenBytes: s.getMaxFrozenBytes(),
			PinnedCatalogs: store.ListPinnedCatalogs(s.env.Now),
		})
		s.env.Lookups.SetCatalog(s.GetShard(), store.GetOutcomes().GetCatalog())
	}
}

// getMaxFrozenBytes is that of filesync.State. Below protocol version 6 no entry splits a frozen tail, so any that may fit a file is built.
func (s *Shard) getMaxFrozenBytes() int64 {
	if s.getVersion() < protocol.Version6 {
		return archive.MaxFileBytes
	}
	return min(s.env.MaxTailBytes*3/2, archive.MaxFileBytes/2)
}

// fileStore implements filesync.Store without adding its methods to the Shard's API.
type fileStore Shard

func (f *fileStore) CanPropose() bool {
	s := (*Shard)(f)
	return s.getVersion() >= protocol.Version5 && s.canProposeChange()
}

func (f *fileStore) ProposeFreeze(kind archive.Kind, tail uint64, drainBytes int64) uint64 {
	if kind == archive.HistoryKind {
		return f.replica.Propose(new(command.FreezeHistoryArguments{Tail: tail}.BuildCommand()).AppendTo(nil))
	}
	freeze := command.FreezeArguments{Tail: tail, UnixMs: f.env.Host.ReadWallTime().LatestMs, DrainBytes: drainBytes}
	return f.replica.Propose(new(freeze.BuildCommand()).AppendTo(nil))
}

func (f *fileStore) ProposeSplit(kind archive.Kind, tail uint64) (index uint64, isProposed bool) {
	s := (*Shard)(f)
	if s.getVersion() < protocol.Version6 {
		return 0, false
	}
	split := command.SplitFrozenTailArguments{Series: kind, Tail: tail, MaxBytes: s.getMaxFrozenBytes() * 2 / 3}
	return f.replica.Propose(new(split.BuildCommand()).AppendTo(nil)), true
}

func (f *fileStore) ProposeAddFile(file archive.Descriptor) uint64 {
	return f.replica.Propose(new(command.AddFileArguments{File: file}.BuildCommand()).AppendTo(nil))
}
