package kv

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// applyArchiveStep executes an entry that moves outcomes or history into files, or changes the settings.
// It also runs during a restore, whose outcomes become files too.
func (s *Store) applyArchiveStep(request *command.Command, result *command.Result) {
	var hasEffect bool
	switch {
	case s.version < protocol.Version5:
		refuseBeforeVersion5(result)
		return
	case request.Kind == command.Freeze:
		hasEffect = s.outcomes.ApplyFreeze(request.GetFreeze())
	case request.GetSplitFrozenTail().Series == archive.HistoryKind:
		hasEffect = s.history.ApplySplitFrozenTail(request.GetSplitFrozenTail())
	case request.Kind == command.SplitFrozenTail:
		hasEffect = s.outcomes.ApplySplitFrozenTail(request.GetSplitFrozenTail())
	case request.GetAddFile().File.Kind == archive.HistoryKind:
		hasEffect = s.history.ApplyAddFile(request.GetAddFile().File)
	case request.Kind == command.AddFile:
		hasEffect = s.outcomes.ApplyAddFile(request.GetAddFile().File)
	case request.Kind == command.SetHistory:
		hasEffect = s.settings.Revision == 0 && s.history.ApplySetting(request.GetSetHistory())
	case request.Kind == command.SetSettings:
		hasEffect = s.version >= protocol.Version6 && s.applySetSettings(request.GetSetSettings())
	case request.Kind == command.FreezeHistory:
		hasEffect = s.history.ApplyFreeze(request.GetFreezeHistory().Tail)
	default:
		drop := request.GetDropFile()
		hasEffect = s.outcomes.ApplyDropFile(drop) || s.history.ApplyDropFile(drop.Name)
	}
	if !hasEffect {
		result.Status = command.StatusRejected
		result.Reason = command.ReasonNotFound
	}
}

// applyCheckedWrite executes a write whose answer can depend on the archive's files, with the records that its check has of them.
func (s *Store) applyCheckedWrite(write *entry, version uint64, result *command.Result) {
	check := command.PeekCheck(write.encoded)
	if !s.outcomes.IsCheckCurrent(check) {
		*result = outcome.BuildStaleCheckRefusal()
		return
	}
	s.outcomes.BeginCheck(check)
	if write.request.Kind.HasOwnIdentity() {
		s.applyWriteOnce(write, version, result)
	} else {
		s.applyPaymentStep(&write.request, write.keyHash, version, result)
	}
	s.outcomes.EndCheck()
}
