package command

import (
	"fmt"

	"bunting.example/wqkv/internal/base/protocol"
)

// Kind selects the operation. Its numeric values are a stored format, and their order has no meaning.
type Kind uint8

// The zero Kind is invalid, and 31 is longHeaderMark. docs/formats.md assigns a range of the others to each area.
const (
	// Get reads Key.
	Get Kind = 1
	// Scan reads one page of the keys that start with Key.
	Scan Kind = 2
	// Put stores Value at Key, if its Condition holds.
	Put Kind = 3
	// Delete removes Key, if its Condition holds.
	Delete Kind = 4
	// Add changes the balance of Key, within bounds.
	Add Kind = 5
	// Expire raises the request horizon.
	Expire Kind = 6
	// Fence raises the shard's versions and its request horizon. Only a restore proposes it.
	Fence Kind = 7
	// Import writes one row of an import or one key of a restore.
	Import Kind = 8
	// Restore performs one RestoreStep on a whole shard.
	Restore Kind = 9
	// Resolve returns the first outcome of the write with its identity, or cancels that write.
	Resolve Kind = 10
	// Transfer debits Key, and delivers the amount to another key or holds it.
	Transfer Kind = 11
	// Capture delivers all or a part of the hold with its identity.
	Capture Kind = 12
	// Void returns the hold with its identity to Key.
	Void Kind = 13
	// Credit adds the amount of a Delivery to Key, at most once. The source shard's leader sends it.
	Credit Kind = 14
	// Settle records that the deliveries in Value were credited; see AppendSettlement.
	Settle Kind = 15
	// Refund returns the amount of a Delivery to Key, because its destination refused it.
	Refund Kind = 16
	// Release returns the expired hold that Value names to Key.
	Release Kind = 17
	// Advance raises the shard's clock, which times holds and idempotency keys.
	Advance Kind = 18
	// Snapshot performs a SnapshotRequest.
	Snapshot Kind = 19
	// Turn reads the base of a Put; see TurnStep.
	Turn Kind = 20
	// Stamp sets the stamp of the transfers that follow.
	Stamp Kind = 21
	// Suspend stalls or stops the links of the deliveries in Value; see AppendSuspension.
	Suspend Kind = 22
	// ResetLinks performs a LinkReset.
	ResetLinks Kind = 23
	// SetSecret adds the range of key hashes, with its secret, in Value.
	SetSecret Kind = 24
	// Prepare makes Key accept or reject its part of a payment. The leader of the first key's shard sends it.
	Prepare Kind = 25
	// Finish ends what a Prepare has accepted.
	Finish Kind = 26
	// Inquire asks the shard of a payment's first key whether an attempt can still have an effect.
	Inquire Kind = 27
	// CreateAccount gives Key an asset and rules.
	CreateAccount Kind = 28
	// UpdateAccount changes the rules of Key.
	UpdateAccount Kind = 29
	// SettleDecisions drops the decisions of payments that all their keys have finished.
	SettleDecisions Kind = 30
	// SetVersion converts the shard's state to a protocol version, whose rules apply to all later entries.
	SetVersion Kind = 32
	// BeginImport records the shard's version at the start of an import that can undo writes.
	BeginImport Kind = 52
	// Freeze turns the tail of the shard's outcomes into the frozen tail, whose file is built next.
	Freeze Kind = 68
	// AddFile replaces the frozen tail, or the inputs of a merge, by a file.
	AddFile Kind = 69
	// DropFile gives up a file that has no good copy. Its period then counts as forgotten.
	DropFile Kind = 70
	// SetHistory sets the shard's history_retention.
	SetHistory Kind = 96
	// FreezeHistory turns the tail of the shard's history into the frozen tail, whose file is built next.
	FreezeHistory Kind = 97
	// ReadFeed reads the next changes of the keys that start with Key.
	ReadFeed Kind = 100
	// ListAppliedIndexes reads the applied indexes of all shards that the answering node leads.
	ListAppliedIndexes Kind = 101
	// ListChanges reads one page of the history of Key.
	ListChanges Kind = 102
	// Lookup reads the state of the write with an identity.
	Lookup Kind = 103
	// GetAccount reads the rules and the amounts of Key.
	GetAccount Kind = 104
	// ListHolds reads one page of the open holds of Key.
	ListHolds Kind = 105
	// SetDefaultAsset sets the shard's default_asset to Value, once.
	SetDefaultAsset Kind = 106
	// SetSettings replaces the shard's Settings by a later revision.
	SetSettings Kind = 152
	// ClosePeriod keeps later changes from being dated before the end of a statement's period.
	ClosePeriod Kind = 153
	// SplitFrozenTail returns the newer records of a frozen tail that is too large for a file to the tail.
	SplitFrozenTail Kind = 154
)

// kindProperties is a set of the facts that the methods of Kind report.
type kindProperties uint16

const (
	isRead kindProperties = 1 << iota
	// readsAnyKey makes Command.Key a prefix, which belongs to no shard.
	readsAnyKey
	isWrite
	namesEarlierWrite
	isClosing
	// isResolvable lets a Resolve carry a write of the kind.
	isResolvable
	isSettling
	isShardWide
	isLeaderOnly
	isAllowedOnSystemShard
	needsShardCount
	// needsValidKey makes Validate require a key of the data API. Every write needs one too.
	needsValidKey
	// preservesSnapshot is the negation of ChangesSnapshot, so that an omission errs on the safe side.
	preservesSnapshot
	// hasLengthPrefix means that the encoded arguments are stored with their length. Command.Decode accepts any
	// such bytes, since logged entries of these kinds have always replayed that way.
	hasLengthPrefix
	// needsLedger marks the entries that only concern accounts or payments with Votes.
	needsLedger
)

// kindInfo is one row of kinds.
type kindInfo struct {
	// name is empty for an unassigned number.
	name       string
	properties kindProperties
	// minVersion is the protocol version that added the kind, or 0 if every supported version has it.
	minVersion protocol.Version
	// decode checks that the encoded arguments in Command.Value are well-formed. It is nil for a kind with
	// hasLengthPrefix, and for one whose arguments are a field of Command: see Command.readArguments.
	decode func(value []byte) error
	// validate, unless it is nil, checks the encoded arguments of a caller's command against their limits.
	validate func(value []byte, maxValueBytes int) error
}

// kinds describes every kind of command.
var kinds = [...]kindInfo{
	Get:     {name: "get", properties: isRead | needsValidKey | isAllowedOnSystemShard},
	Scan:    {name: "scan", properties: isRead | readsAnyKey | isAllowedOnSystemShard},
	Turn:    {name: "turn", properties: isRead | needsValidKey},
	Put:     {name: "put", properties: isWrite | isResolvable | isAllowedOnSystemShard},
	Delete:  {name: "delete", properties: isWrite | isResolvable | isAllowedOnSystemShard},
	Add:     {name: "add", properties: isWrite | isResolvable | isAllowedOnSystemShard},
	Import:  {name: "import", properties: isWrite | isAllowedOnSystemShard},
	Resolve: {name: "resolve", properties: isWrite | namesEarlierWrite | isSettling | isAllowedOnSystemShard},

	Transfer: {name: "transfer", properties: isWrite | isResolvable | needsShardCount},
	Capture:  {name: "capture", properties: isWrite | isResolvable | namesEarlierWrite | isClosing | isSettling | needsShardCount},
	Void:     {name: "void", properties: isWrite | isResolvable | namesEarlierWrite | isClosing | isSettling},
	Credit:   {name: "credit", properties: isSettling | needsValidKey},
	Settle:   {name: "settle", properties: isLeaderOnly | preservesSnapshot},
	Refund:   {name: "refund", properties: isLeaderOnly, decode: adaptDecoder(decodeRefund)},
	Release:  {name: "release", properties: isLeaderOnly | hasLengthPrefix},
	Suspend:  {name: "suspend", properties: isLeaderOnly | preservesSnapshot | hasLengthPrefix},

	Prepare: {name: "prepare", properties: needsLedger | isSettling | needsValidKey | preservesSnapshot | hasLengthPrefix, minVersion: protocol.Version6},
	Finish:  {name: "finish", properties: needsLedger | isSettling | needsValidKey | hasLengthPrefix, minVersion: protocol.Version6},
	Inquire: {name: "inquire", properties: needsLedger | isSettling | isShardWide | preservesSnapshot | hasLengthPrefix, minVersion: protocol.Version6},
	SettleDecisions: {
		name: "settle_decisions", properties: needsLedger | isLeaderOnly | preservesSnapshot | hasLengthPrefix, minVersion: protocol.Version6,
	},
	SetDefaultAsset: {name: "set_default_asset", properties: needsLedger | isLeaderOnly | hasLengthPrefix, minVersion: protocol.Version6},
	CreateAccount: {
		name: "create_account", properties: needsLedger | isWrite | isResolvable | hasLengthPrefix, minVersion: protocol.Version6,
		validate: validateCreateAccount,
	},
	UpdateAccount: {
		name: "update_account", properties: needsLedger | isWrite | isResolvable | hasLengthPrefix, minVersion: protocol.Version6,
		validate: validateUpdateAccount,
	},
	GetAccount: {name: "get_account", properties: isRead | needsValidKey, minVersion: protocol.Version6, decode: checkNoArguments},
	ListHolds: {
		name: "list_holds", properties: isRead | needsValidKey, minVersion: protocol.Version6,
		decode: adaptDecoder(decodeListHolds), validate: validateListHolds,
	},

	Expire:    {name: "expire", properties: isLeaderOnly | preservesSnapshot, decode: adaptDecoder(decodeExpire)},
	Advance:   {name: "advance", properties: isLeaderOnly | preservesSnapshot, decode: adaptDecoder(decodeAdvance)},
	Stamp:     {name: "stamp", properties: isLeaderOnly | preservesSnapshot, decode: adaptDecoder(decodeStamp)},
	SetSecret: {name: "set_secret", properties: isLeaderOnly | preservesSnapshot | hasLengthPrefix},
	SetVersion: {
		name: "set_version", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeSetVersion),
	},

	ReadFeed: {
		name: "read_feed", properties: isRead | readsAnyKey, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeReadFeed),
	},
	ListAppliedIndexes: {
		name: "list_applied_indexes", properties: isRead | readsAnyKey, minVersion: protocol.Version5,
		decode: checkNoArguments,
	},
	ListChanges: {
		name: "list_changes", properties: isRead | needsValidKey, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeListChanges), validate: validateListChanges,
	},
	Lookup: {
		name: "lookup", properties: isRead | needsValidKey, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeLookup), validate: validateLookup,
	},

	Fence: {
		name: "fence", properties: isShardWide | isAllowedOnSystemShard,
		decode: adaptDecoder(decodeFence), validate: validateFence,
	},
	Restore: {
		name: "restore", properties: isShardWide | needsShardCount | isAllowedOnSystemShard,
		decode: adaptDecoder(decodeRestore), validate: validateRestore,
	},
	Snapshot: {
		name: "snapshot", properties: isShardWide | preservesSnapshot | hasLengthPrefix,
		validate: validateSnapshot,
	},
	BeginImport: {
		name: "begin_import", properties: isShardWide, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeBeginImport),
	},
	ResetLinks: {
		name: "reset_links", properties: isShardWide | needsShardCount | hasLengthPrefix,
		validate: validateLinkReset,
	},

	Freeze: {
		name: "freeze", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeFreeze),
	},
	AddFile: {
		name: "add_file", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeAddFile),
	},
	DropFile: {
		name: "drop_file", properties: isShardWide | isAllowedOnSystemShard, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeDropFile),
	},

	SetHistory: {
		name: "set_history", properties: isLeaderOnly, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeSetHistory),
	},
	FreezeHistory: {
		name: "freeze_history", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version5,
		decode: adaptDecoder(decodeFreezeHistory),
	},
	SetSettings: {
		name: "set_settings", properties: isLeaderOnly, minVersion: protocol.Version6,
		decode: adaptDecoder(decodeSetSettings),
	},
	ClosePeriod: {
		name: "close_period", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version6,
		decode: adaptDecoder(decodeClosePeriod),
	},
	SplitFrozenTail: {
		name: "split_frozen_tail", properties: isLeaderOnly | preservesSnapshot, minVersion: protocol.Version6,
		decode: adaptDecoder(decodeSplitFrozenTail),
	},
}

// KindCount is one more than the highest Kind. Not every lower number is assigned: see Kind.IsKnown.
const KindCount = Kind(len(kinds))

// adaptDecoder turns the decoder of an argument type into a kindInfo.decode.
func adaptDecoder[Arguments any](decode func(value []byte) (Arguments, error)) func(value []byte) error {
	return func(value []byte) error {
		_, err := decode(value)
		return err
	}
}

// getInfo returns the row of k, which is empty for an unknown kind.
func (k Kind) getInfo() *kindInfo {
	if k >= KindCount {
		return &kinds[0]
	}
	return &kinds[k]
}

// hasAny reports whether k has at least one of properties.
func (k Kind) hasAny(properties kindProperties) bool { return k.getInfo().properties&properties != 0 }

func (k Kind) String() string {
	if !k.IsKnown() {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return k.getInfo().name
}

// IsKnown reports whether this release has the kind k.
func (k Kind) IsKnown() bool { return k.getInfo().name != "" }

// IsRead reports whether k is answered without a log entry.
func (k Kind) IsRead() bool { return k.hasAny(isRead) }

// ReadsAnyKey reports whether k is a read that names a shard, and at most a prefix of its keys.
func (k Kind) ReadsAnyKey() bool { return k.hasAny(readsAnyKey) }

// IsWrite reports whether k is a client's command that may modify one key and carries an identity.
func (k Kind) IsWrite() bool { return k.hasAny(isWrite) }

// NamesEarlierWrite reports whether the identity of k is that of another write, which may be of any age.
func (k Kind) NamesEarlierWrite() bool { return k.hasAny(namesEarlierWrite) }

// HasOwnIdentity reports whether k is a write that is applied at most once under its identity.
func (k Kind) HasOwnIdentity() bool {
	return k.getInfo().properties&(isWrite|namesEarlierWrite) == isWrite
}

// IsClosing reports whether k closes a hold at a client's request.
func (k Kind) IsClosing() bool { return k.hasAny(isClosing) }

// IsPaymentStep reports whether k passes between the shards of a payment with Votes.
func (k Kind) IsPaymentStep() bool { return k == Prepare || k == Finish || k == Inquire }

// IsBegunWork reports whether k is a request that a node sends to finish a write that it has admitted.
func (k Kind) IsBegunWork() bool { return k == Credit || k.IsPaymentStep() }

// IsSettling reports whether k finishes earlier work, so that refusing it under overload would save nothing.
func (k Kind) IsSettling() bool { return k.hasAny(isSettling) }

// IsShardWide reports whether k is a caller's command that names a shard and no key.
func (k Kind) IsShardWide() bool { return k.hasAny(isShardWide) }

// ChangesSnapshot reports whether k can change a key or an outcome that a client can read.
func (k Kind) ChangesSnapshot() bool { return !k.hasAny(preservesSnapshot) }

// ChangesAnyHistory reports whether k can add or remove the records of keys that its entry does not name.
func (k Kind) ChangesAnyHistory() bool {
	return k == ResetLinks || k == DropFile || k == SetHistory || k == SetSettings
}

// ListRequestKinds returns the kinds that a client, a tool or another shard's leader can send.
func ListRequestKinds() (listed []Kind) {
	for kind := range KindCount {
		if kind.IsKnown() && !kind.IsLeaderOnly() {
			listed = append(listed, kind)
		}
	}
	return listed
}

// IsLeaderOnly reports whether only a shard's leader may propose k.
func (k Kind) IsLeaderOnly() bool { return k.hasAny(isLeaderOnly) }

// IsAllowedOnSystemShard reports whether a caller may send k to the system shard, which has no payments and no snapshots.
func (k Kind) IsAllowedOnSystemShard() bool { return k.hasAny(isAllowedOnSystemShard) }

// NeedsShardCount reports whether k can start a delivery, whose destination depends on Command.ShardCount.
func (k Kind) NeedsShardCount() bool { return k.hasAny(needsShardCount) }
