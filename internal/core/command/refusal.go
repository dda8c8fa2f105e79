package command

// Refusal is the cause of an error status, so that no program depends on the text of
// Result.Message. Its numeric values are a wire format: append new ones.
type Refusal uint8

const (
	// RefusalNone means that Status is the whole classification.
	RefusalNone Refusal = iota
	// RefusalQueueFull means that the node's request queue is full. A client should send that node less.
	RefusalQueueFull
	// RefusalOverload reports another limit on a node's requests or responses in flight.
	RefusalOverload
	// RefusalDiskBehind means that the leader's unflushed log is at its limit.
	RefusalDiskBehind
	// RefusalReplicaBehind means that a replica must first catch up from a state copy. Only earlier releases send it.
	RefusalReplicaBehind
	// RefusalResourceLimit means that too many replicas are near their memory or disk limit.
	RefusalResourceLimit
	// RefusalNoQuorum means that the reachable replicas lack the votes, or have no leader.
	RefusalNoQuorum
	// RefusalLeaderChanged means that the leader stepped down with the write in its log.
	RefusalLeaderChanged
	// RefusalRecoveryBlocked means that restarted replicas wait for voters that may have newer writes.
	RefusalRecoveryBlocked
	// RefusalNotInitialized means that the node belongs to no cluster yet.
	RefusalNotInitialized
	// RefusalRestoring means that a restore has begun and is not complete.
	RefusalRestoring
	// RefusalUpgradeIncomplete means that the request needs a protocol version that some node lacks.
	RefusalUpgradeIncomplete
	// RefusalClockSkew means that a request's timestamp is too far ahead of the cluster's time.
	RefusalClockSkew
	// RefusalTransitLimit means that too many transfers to the destination's shard are unsettled.
	RefusalTransitLimit
	// RefusalClientLimit reports the client's own limit on operations in flight.
	RefusalClientLimit
	// RefusalTimeout means that the call ended before any node gave a cause.
	RefusalTimeout
	// RefusalTransferPending means that the source is debited, and that the credit or the refund will follow.
	RefusalTransferPending
	// RefusalDestinationUnavailable means that the shard of a transfer's destination has stopped answering credits.
	RefusalDestinationUnavailable
)

// RefusalReadOnly answers a new write while the cluster's setting read_only is true.
const RefusalReadOnly Refusal = 75

const (
	// RefusalArchiveUnreadable means that no reachable replica can read a file that the request needs.
	RefusalArchiveUnreadable Refusal = 68
	// RefusalArchiveTimeout means that no replica has read such a file in time.
	RefusalArchiveTimeout Refusal = 69
)

// RefusalStaleCheck answers an entry whose Check omits a file. The leader checks the write again.
const RefusalStaleCheck Refusal = 78

// These two refuse a read of history. With StatusExpired they are final.
const (
	// RefusalHistoryOff means that the setting history_retention is off.
	RefusalHistoryOff Refusal = 102
	// RefusalCursorExpired means that a cursor cannot continue without a gap.
	RefusalCursorExpired Refusal = 103
)

const (
	// RefusalBalanceReserved means that a change fits the rules of an account, but not together with its payments in progress.
	RefusalBalanceReserved Refusal = 104
	// RefusalVotesMissing answers an entry that needs the Votes of other keys. The leader collects them.
	RefusalVotesMissing Refusal = 105
)

var refusalNames = []string{
	"none", "queue_full", "overload", "disk_behind", "replica_behind", "resource_limit", "no_quorum", "leader_changed",
	"recovery_blocked", "not_initialized", "restoring", "upgrade_incomplete", "clock_skew", "transit_limit",
	"client_limit", "timeout", "transfer_pending", "destination_unavailable",
	RefusalReadOnly:          "read_only",
	RefusalArchiveUnreadable: "archive_unreadable",
	RefusalArchiveTimeout:    "archive_timeout",
	RefusalStaleCheck:        "stale_check",
	RefusalBalanceReserved:   "balance_reserved",
	RefusalVotesMissing:      "votes_missing",
	RefusalHistoryOff:        "history_off",
	RefusalCursorExpired:     "cursor_expired",
}

func (r Refusal) String() string { return formatEnum(refusalNames, "refusal", uint8(r)) }

// QueueFullMessage is the Message of RefusalQueueFull.
const QueueFullMessage = "the node is overloaded: its request queue is full"

// BelowHorizonMessage is that of StatusExpired for a request ID below its shard's horizon. The Go client compares it, so it must not change.
const BelowHorizonMessage = "request_id is older than request_retention or from before a restore; an earlier attempt may have been applied"

// DeadlineMessage is that of RefusalQueueFull for a request that cannot finish by its caller's deadline.
const DeadlineMessage = "the node is overloaded: the request cannot finish by its deadline"
