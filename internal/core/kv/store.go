// Package kv is the state machine of one shard: its keys, the conditions of
// writes, their outcomes, and the money that is held or in transit. The same log gives the same
// results and the same digest on every replica.
package kv

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// Store is the state of one shard. It is not safe for concurrent use; its views are.
type Store struct {
	keys     keyTable
	outcomes outcomeTable
	// horizonMs is the lowest request ID timestamp that is accepted outside horizonGaps. It only rises.
	horizonMs   int64
	horizonGaps []horizonGap
	// lostHorizonMs is above the timestamp of every request ID that a restore may have lost.
	lostHorizonMs int64
	// writtenOff lists the transfers in doubt that a reset has ended, until an operator acknowledges them. Views share it.
	writtenOff []command.ReportedTransfer
	// versionOffset is added to a log index to give a version. It only rises.
	versionOffset   uint64
	tombstones      tombstoneSet
	keyedTombstones keyedTombstoneSet
	secrets         secretRanges
	restore         restoreState
	// clockMs, clockAnchor and clockUnixMs are the fields of Clock.
	clockMs, clockUnixMs int64
	clockAnchor          command.ClockAnchor
	wallClock            wallClock
	idempotency          idempotencyTable
	holds                holdTable
	transit              transitState
	savepoints           savepointState
	scratch              []byte
	// unloggedWallClock is nil unless the last applied Advance was below protocol version 4. Replicas can differ in it.
	unloggedWallClock *wallClock
}

// Stats describes the size of a Store.
type Stats struct {
	KeyCount, OutcomeCount int64
	// KeyBytes and OutcomeBytes are allocated memory, unused capacity included.
	KeyBytes, OutcomeBytes int64
	Payments               PaymentStats
	// IsRestoring means that the store refuses clients until a restore has finished.
	IsRestoring bool
	// SavepointCount is the number of savepoints that this replica keeps for a backup or an export.
	SavepointCount int
}

// PaymentStats describes the records of idempotency keys, holds and transfers. Amounts stop at math.MaxInt64.
type PaymentStats struct {
	IdempotencyCount int64
	// HoldCount and HeldAmount include the deferred refunds, which wait for their key to be a balance again.
	HoldCount, HeldAmount, DeferredRefundCount int64
	// TransitCount and TransitAmount cover the transfers that are debited and not settled.
	TransitCount, TransitAmount int64
	// StoppedLinkCount counts the links from the shard whose two ends disagree.
	StoppedLinkCount int64
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{} }

// Apply executes the log entry at index and overwrites *result, whose Value is
// valid until the next call on s. keyHash must be command.HashEncodedKey(encoded).
// A malformed entry changes nothing and gives StatusInvalid.
func (s *Store) Apply(index uint64, encoded []byte, keyHash uint64, result *command.Result) {
	*result = command.Result{}
	var request command.Command
	if request.Decode(encoded) != nil || request.Kind.IsRead() {
		setError(result, command.StatusInvalid, "log entry is not a well-formed write command")
		return
	}
	switch s.noteEntry(index, &request); {
	case !isWithinLimits(request.Key, request.Value) || len(request.Transfer.Destination) > command.MaxKeyBytes ||
		request.Kind == command.Fence && request.GetFence().VersionFloor > command.MaxVersionFloor:
		setError(result, command.StatusInvalid, "key, value or version floor exceeds its limit")
	case request.Kind == command.Restore:
		s.applyRestoreStep(new(request.GetRestore()), request.ShardCount, result)
	case request.Kind == command.Expire:
		expire := request.GetExpire()
		s.expireOutcomes(expire.HorizonMs, expire.KeepsGaps)
	case request.Kind == command.Fence:
		fence := request.GetFence()
		if fence.VersionFloor > index+s.versionOffset {
			s.versionOffset = fence.VersionFloor - index
		}
		s.expireOutcomes(fence.HorizonMs, false)
	case request.Kind == command.Stamp:
		s.transit.stampMs = max(request.GetStamp().UnixMs, 1)
	case request.Import.BackupID != s.restore.getActiveID():
		s.refuseForRestore(result)
	case request.Kind.HasOwnIdentity():
		s.applyWriteOnce(&request, keyHash, index+s.versionOffset, result)
	case request.Kind == command.Snapshot:
		s.applySnapshotStep(index, request.Value, result)
	default:
		s.applyPaymentStep(&request, keyHash, index+s.versionOffset, result)
	}
}

func (s *Store) applyPaymentStep(request *command.Command, keyHash, version uint64, result *command.Result) {
	switch request.Kind {
	case command.Resolve:
		s.resolveWrite(s.digestRequest(request, keyHash), request.FirstSentMs, result)
	case command.Capture, command.Void:
		s.applyClosing(request, keyHash, version, result)
	case command.Credit:
		s.applyCredit(request, keyHash, version, result)
	case command.Settle:
		s.applySettle(request.Value)
	case command.Refund:
		s.applyRefund(request.GetRefund().Delivery, keyHash, version, result)
	case command.Suspend:
		s.applySuspend(request.Value)
	case command.ResetLinks:
		s.applyLinkReset(request, result)
	case command.Release:
		s.applyRelease(request, keyHash, version)
	case command.Advance:
		s.applyAdvance(new(request.GetAdvance()))
	case command.SetSecret:
		hadSecrets := s.hasSecrets()
		if s.readSecret(new(codec.NewReader(request.Value))); !hadSecrets && s.hasSecrets() {
			s.keys.markKeysImported()
		}
	}
}

// Read executes a Get or a Scan, with the same conventions as Apply.
func (s *Store) Read(encoded []byte, keyHash uint64, result *command.Result) {
	*result = command.Result{}
	var request command.Command
	switch {
	case request.Decode(encoded) != nil || !request.Kind.IsRead():
		setError(result, command.StatusInvalid, "request is not a well-formed read command")
	case s.restore.getActiveID() != 0:
		s.refuseForRestore(result)
	case request.Kind == command.Scan:
		result.Value = s.keys.scanKeys(request.Key, request.Scan.Cursor, int(request.Scan.Limit))
	default:
		if current := s.keys.findKey(keyHash, request.Key).record; current != nil {
			result.Value, result.Version = current.value(), current.version()
		} else {
			result.Status = command.StatusNotFound
		}
	}
}

// IsRestoring reports that the store refuses clients, deliveries and expiry until a restore has finished.
func (s *Store) IsRestoring() bool { return s.restore.getActiveID() != 0 }

// CountDataBytes returns the size of the keys, values, outcomes, holds and transfers. Unlike Stats, it is equal on equal replicas.
func (s *Store) CountDataBytes() int64 {
	return s.keys.recordBytes + s.outcomes.dataBytes + 8*int64(len(s.tombstones.hashes)) + keyedTombstoneBytes*int64(s.keyedTombstones.tombstoneCount) +
		s.idempotency.dataBytes + s.holds.totals.dataBytes + s.transit.totals.dataBytes
}

// Stats returns the size of s in constant time.
func (s *Store) Stats() Stats {
	return Stats{
		KeyCount:     s.keys.keyCount,
		OutcomeCount: s.outcomes.outcomeCount,
		KeyBytes:     s.keys.getMemoryBytes() + s.tombstones.getMemoryBytes() + s.keyedTombstones.getMemoryBytes(),
		OutcomeBytes: s.outcomes.getMemoryBytes() + s.idempotency.getMemoryBytes() + s.holds.totals.getMemoryBytes() + s.transit.totals.getMemoryBytes() +
			s.transit.outboxes.getMemoryBytes() + s.transit.inboxes.getMemoryBytes(),
		Payments: PaymentStats{
			IdempotencyCount: s.idempotency.recordCount,
			HoldCount:        s.holds.totals.count, HeldAmount: s.holds.totals.getAmount(), DeferredRefundCount: s.holds.refundCount,
			TransitCount: s.transit.totals.count, TransitAmount: s.transit.totals.getAmount(), StoppedLinkCount: int64(s.transit.stoppedCount),
		},
		IsRestoring: s.IsRestoring(), SavepointCount: s.CountSavepoints(),
	}
}

func setError(result *command.Result, status command.Status, message string) {
	*result = command.Result{Status: status, Message: message}
}
