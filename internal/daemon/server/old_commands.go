package server

// The commands of commit cc1d362a still connect to a cluster at protocol version 6. A node refuses them a shard
// if their copy would be wrong.

import (
	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/kv"
)

// checkCallerFormat returns an error if the caller of request would make a wrong backup or, without isComplete, export of view.
//
// No backup has an earlier format version than its shards. For example, the outcomes and archive files of version 6
// have marks that a cluster of version 5 would take for rejections.
func checkCallerFormat(view *kv.View, request *wqkvv1.ReadShardRequest, isComplete bool) error {
	const remedy = "upgrade the command to use the nodes' release"
	// An old command retries every other code.
	const code = connect.CodePermissionDenied
	version := uint32(view.GetVersion())
	// Commit ef65440 sends neither field, and commit cc1d362a only the first.
	maxFormatVersion := max(request.FormatVersion, request.MaxFormatVersion, uint32(protocol.Oldest))
	switch {
	case request.FormatVersion == 0:
		// During an upgrade, such a command still gets its map and its snapshot from a node of commit cc1d362a.
		return newError(code, "format_version is 0: a backup or export by this older wqkv could lack records, or the money that is held or in transit; %s", remedy)
	case maxFormatVersion < version && isComplete:
		return newError(code, "the cluster is at protocol version %d, whose records a backup by this older wqkv would lack or mislabel; %s", version, remedy)
	case maxFormatVersion < version && view.HasLedgerState():
		return newError(code, "an export by this older wqkv would lack the accounts and the payments in progress, and so would its import; %s", remedy)
	case isComplete && request.FormatVersion < version:
		// The command repeats the request with its next map.
		return newError(connect.CodeUnavailable, "the cluster has been raised to protocol version %d, and the request is for format version %d", version, request.FormatVersion)
	}
	return nil
}
