package node

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// Access is the role of a client. Each level includes the lower ones.
type Access uint8

// The zero Access permits nothing.
const (
	AccessNone Access = iota
	AccessRead
	AccessWrite
	AccessAdmin
)

func (a Access) String() string { return [...]string{"none", "read", "write", "admin"}[a] }

// getRequiredAccess lists what the lower roles may send, so that a new kind is not exposed by omission.
func getRequiredAccess(shard quorum.ShardID, request *command.Command, clusterMap *placement.Map) Access {
	if shard == quorum.SystemShard || request.GetBackupID() != 0 {
		return AccessAdmin
	}
	switch request.Kind {
	case command.Get, command.Scan, command.GetAccount, command.ListHolds, command.Lookup, command.ListChanges, command.ReadFeed, command.ListAppliedIndexes:
		return AccessRead
	case command.Put, command.Delete, command.Add, command.Import, command.BeginImport, command.Resolve, command.Transfer, command.Capture, command.Void,
		command.CreateAccount, command.UpdateAccount,
		command.Turn: // it changes nothing, but other writers of the key wait for it
		return AccessWrite
	case command.Snapshot:
		if isExportStep(request, clusterMap) {
			return AccessRead
		}
	}
	return AccessAdmin
}

// isExportStep reports whether a Snapshot command stays within what an export needs. Snapshot numbers never fall, so
// the Unix time in seconds bounds them: that leaves a number for every later snapshot, a few steps from any shard's.
func isExportStep(step *command.Command, clusterMap *placement.Map) bool {
	request, _ := command.DecodeSnapshotRequest(step.Value) // Validate refuses a malformed one
	return !request.IsBackup && (clusterMap == nil || request.Pause <= clusterMap.ChooseSnapshotPause()) && int64(request.Number) <= time.Now().Unix()
}
