package server

// The commands of commit ef65440 still connect to a cluster at protocol version 5. A node refuses them a shard
// exactly if their copy would lack a part of it.

import (
	"bytes"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
)

const (
	oldCommandRemedy = "upgrade the command to use the nodes' release"
	// An old command retries every other code.
	oldCommandCode = connect.CodePermissionDenied
)

// checkCallerReadsVersion6 is checkCallerFormat for a view of protocol version 6. No backup of it may have an earlier
// format version: its outcomes and archive files can have marks that a cluster of version 5 would take for rejections.
func checkCallerReadsVersion6(view *kv.View, request *wqkvv1.ReadShardRequest, isComplete bool) error {
	isOldCommand := max(request.FormatVersion, request.MaxFormatVersion) < uint32(protocol.Version6)
	switch {
	case isOldCommand && isComplete:
		return newError(oldCommandCode, "the cluster is at protocol version 6, whose records a backup by this older wqkv would lack or mislabel; %s", oldCommandRemedy)
	case isOldCommand && view.HasLedgerState():
		return newError(oldCommandCode, "an export by this older wqkv would lack the accounts and the payments in progress, and so would its import; %s", oldCommandRemedy)
	case request.FormatVersion == 0 && hasDebitedMoney(view, []byte(request.Prefix)):
		return newError(oldCommandCode, "an export by this older wqkv would lack the money that is held or in transit, and so would its import; %s", oldCommandRemedy)
	case isComplete && request.FormatVersion < uint32(protocol.Version6):
		// This release's command repeats the request with its next map.
		return newError(connect.CodeUnavailable, "the cluster has been raised to protocol version 6, and the request is for format version %d", request.FormatVersion)
	}
	return nil
}

// checkCallerFormat returns an error if the caller of request would make a wrong backup or, without isComplete, export of view.
func checkCallerFormat(view *kv.View, request *wqkvv1.ReadShardRequest, isComplete bool) error {
	if view.GetVersion() >= protocol.Version6 {
		return checkCallerReadsVersion6(view, request, isComplete)
	}
	if view.GetVersion() < protocol.Version5 || request.FormatVersion >= uint32(protocol.Version5) {
		return nil
	}
	isOldCommand := request.FormatVersion == 0
	if !isComplete {
		if isOldCommand && hasDebitedMoney(view, []byte(request.Prefix)) {
			return newError(oldCommandCode, "an export by this older wqkv would lack the money that is held or in transit, and so would its import; %s", oldCommandRemedy)
		}
		return nil
	}
	omission := describeVersion4Omission(view)
	switch {
	case omission == "":
		return nil
	case isOldCommand:
		return newError(oldCommandCode, "a backup by this older wqkv would lack %s; %s", omission, oldCommandRemedy)
	}
	// This release's command repeats the request with its next map.
	return newError(connect.CodeUnavailable, "the cluster has been raised to protocol version 5, and a backup of format version 4 would lack %s", omission)
}

// hasDebitedMoney reports whether a key with prefix has an open hold or an unsettled transfer.
// One shard cannot tell whether the destination already has the latter.
func hasDebitedMoney(view *kv.View, prefix []byte) bool {
	for hold := range view.IterateHolds {
		if bytes.HasPrefix(hold.From, prefix) {
			return true
		}
	}
	return slices.ContainsFunc(view.Payments.GetTransfers(), func(unsettled *payment.Transfer) bool { return bytes.HasPrefix(unsettled.From, prefix) })
}

// describeVersion4Omission returns what a backup of format version 4 cannot store of view, or "".
func describeVersion4Omission(view *kv.View) string {
	for range view.Outcomes.GetCatalog().ListFiles(archive.AllHashes) {
		return "the idempotency keys in the archive files"
	}
	if view.History.GetStart() != view.History.GetEnd() {
		return "the history of changes"
	}
	if view.Payments.HasHoldWithFirstSend() {
		return "the first_sent_at of open holds"
	}
	return ""
}
