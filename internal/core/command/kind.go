package command

import "fmt"

// Kind selects the operation. It shares the first byte of a command with three flags, so it is below 32.
type Kind uint8

// The zero Kind is invalid.
const (
	Get Kind = iota + 1
	Scan
	Put
	Delete
	Add
	// Expire raises the request horizon to HorizonMs.
	Expire
	// Fence makes later versions exceed VersionFloor and raises the request
	// horizon to HorizonMs. Only a restore proposes it.
	Fence
	// Import writes one row of an import or, with a BackupID, one key of a restore. It
	// creates a missing key unless an earlier Import named that key and Create is unset.
	Import
	// Restore performs one RestoreStep on a whole shard.
	Restore
	// Resolve returns the first outcome of the write with its identity, or cancels that write.
	Resolve
	// Transfer debits Key, and delivers Amount to Destination or, with HoldTimeoutMs, holds it.
	Transfer
	// Capture delivers Amount of the hold with its identity, or all of it if Amount is 0.
	Capture
	// Void returns the hold with its identity to Key.
	Void
	// Credit adds the Amount of Delivery to Key, at most once. The source shard's leader sends it.
	Credit
	// Settle records that the deliveries in Value were credited; see AppendSettlement.
	Settle
	// Refund returns the amount of Delivery to Key, because its destination refused it.
	Refund
	// Release returns the expired hold that Value names to Key.
	Release
	// Advance raises the shard's clock, which times holds and idempotency keys.
	Advance
	// Snapshot performs the SnapshotRequest in Value.
	Snapshot
	// Turn reads the base of a Put; see TurnStep.
	Turn
	// Stamp makes UnixMs the stamp of the transfers that follow.
	Stamp
	// Suspend stalls or stops the links of the deliveries in Value; see AppendSuspension.
	Suspend
	// ResetLinks performs the LinkReset in Value.
	ResetLinks
	// SetSecret adds the kv.SecretRange in Value. It needs protocol version 4.
	SetSecret

	// KindCount is one more than the highest Kind.
	KindCount
)

var kindNames = []string{
	"", "get", "scan", "put", "delete", "add", "expire", "fence", "import", "restore",
	"resolve", "transfer", "capture", "void", "credit", "settle", "refund", "release", "advance", "snapshot", "turn",
	"stamp", "suspend", "reset_links", "set_secret",
}

func (k Kind) String() string { return formatEnum(kindNames, "kind", uint8(k)) }

func (k Kind) isIn(kinds uint32) bool { return kinds>>k&1 != 0 }

// IsRead reports whether k is answered without a log entry.
func (k Kind) IsRead() bool { return k == Get || k == Scan || k == Turn }

// IsWrite reports whether k is a client's command that may modify one key and carries an identity.
func (k Kind) IsWrite() bool {
	return k.isIn(1<<Put | 1<<Delete | 1<<Add | 1<<Import | 1<<Resolve | 1<<Transfer | 1<<Capture | 1<<Void)
}

// NamesEarlierWrite reports whether the identity of k is that of another write, which may be of any age.
func (k Kind) NamesEarlierWrite() bool { return k.isIn(1<<Resolve | 1<<Capture | 1<<Void) }

// IsClosing reports whether k closes a hold at a client's request.
func (k Kind) IsClosing() bool { return k == Capture || k == Void }

// IsSettling reports whether k finishes earlier work, so that refusing it under overload would save nothing.
func (k Kind) IsSettling() bool { return k == Credit || k.NamesEarlierWrite() }

// IsShardWide reports whether k is a caller's command that names a shard and no key.
func (k Kind) IsShardWide() bool { return k.isIn(1<<Fence | 1<<Restore | 1<<Snapshot | 1<<ResetLinks) }

// ChangesSnapshot reports whether k can change a key or an outcome that a client can read.
func (k Kind) ChangesSnapshot() bool {
	return !k.isIn(1<<Expire | 1<<Settle | 1<<Advance | 1<<Snapshot | 1<<Stamp | 1<<Suspend | 1<<SetSecret)
}

// IsLeaderOnly reports whether only a shard's leader may propose k.
func (k Kind) IsLeaderOnly() bool {
	return k.isIn(1<<Expire | 1<<Settle | 1<<Refund | 1<<Release | 1<<Advance | 1<<Stamp | 1<<Suspend | 1<<SetSecret)
}

// NeedsShardCount reports whether k can start a delivery, whose destination depends on Command.ShardCount.
func (k Kind) NeedsShardCount() bool {
	return k.isIn(1<<Transfer | 1<<Capture | 1<<Restore | 1<<ResetLinks)
}

func formatEnum(names []string, typeName string, value uint8) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("%s(%d)", typeName, value)
}
