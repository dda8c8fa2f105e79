package server

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestBackupNeverHasEarlierFormatThanItsShard(t *testing.T) {
	const isBackup, isExport = true, false
	const accepted, refused, repeated = connect.Code(0), connect.CodePermissionDenied, connect.CodeUnavailable
	shard := kvtest.NewLegacyShard()
	expectCode := func(isComplete bool, formatVersion, maxFormatVersion uint32, expected connect.Code) {
		t.Helper()
		view := shard.OpenView()
		defer view.Release()
		err := checkCallerFormat(view, &wqkvv1.ReadShardRequest{FormatVersion: formatVersion, MaxFormatVersion: maxFormatVersion}, isComplete)
		if (err == nil) != (expected == accepted) || err != nil && connect.CodeOf(err) != expected {
			t.Errorf("at version %d, format %d of at most %d has the error %v, expected code %d", view.GetVersion(), formatVersion, maxFormatVersion, err, expected)
		}
	}
	expectCode(isBackup, 4, 0, accepted)

	shard.Execute(command.SetVersionArguments{Version: protocol.Version5}.BuildCommand())
	expectCode(isBackup, 4, 0, repeated)
	expectCode(isBackup, 4, 6, repeated)
	expectCode(isBackup, 5, 0, accepted)
	expectCode(isBackup, 0, 0, refused)
	expectCode(isExport, 0, 0, refused)
	expectCode(isExport, 4, 0, accepted)

	shard.Execute(command.SetVersionArguments{Version: protocol.Version6}.BuildCommand())
	expectCode(isBackup, 5, 0, refused)
	expectCode(isBackup, 5, 6, repeated)
	expectCode(isBackup, 6, 6, accepted)
	expectCode(isExport, 5, 0, accepted)

	shard.Execute(kvtest.WithKey("opening", command.CreateAccountArguments{Asset: "USD"}.BuildCommand([]byte("alice"))))
	expectCode(isExport, 5, 0, refused)
	expectCode(isExport, 5, 6, accepted)
}

func TestMemberThatFetchesTheArchiveIsNotReady(t *testing.T) {
	incomplete := []filesync.IncompleteMember{{Node: 2, IsFetching: true}, {Node: 3, Keeper: 6}}
	ready := listReadyMembers([]quorum.NodeID{1, 2, 3}, incomplete)
	if !slices.Equal(ready, []quorum.NodeID{1, 3}) {
		t.Errorf("the ready members are %v, expected 1 and the substitute 3", ready)
	}
}
