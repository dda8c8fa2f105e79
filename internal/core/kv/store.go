// Package kv is the state machine of one shard. It decodes each entry and passes it to the packages keys, outcome and
// payment, which own their state, and it joins their views. The same log gives the same results and the same digest
// on every replica.
package kv

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/secret"
)

// Store is the state of one shard. It is not safe for concurrent use; its views are.
type Store struct {
	keys     *keys.State
	outcomes *outcome.State
	payments *payment.State
	history  history.State
	settings command.Settings
	// secrets and restore are also read by those three.
	secrets        secret.Ranges
	restore        restoreState
	restoreCursors restoreCursors
	versionState
	// versionOffset is added to a log index to give a version. It only rises.
	versionOffset uint64
	savepoints    savepointState
	// scratch has the Value of the last result.
	scratch []byte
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

// PaymentStats describes the records of idempotency keys, holds and transfers.
type PaymentStats struct {
	IdempotencyCount int64
	payment.Stats
}

// NewStore returns an empty store.
func NewStore() *Store {
	s := &Store{restoreCursors: restoreCursors{}}
	s.keys = keys.NewState(&s.secrets, &s.history)
	s.outcomes = outcome.NewState(&s.secrets)
	s.payments = payment.NewState(s.keys, s.outcomes, s)
	s.setLegacyRules()
	return s
}

// GetKeys returns the keys, for queries. Only Apply may change them.
func (s *Store) GetKeys() *keys.State { return s.keys }

// GetOutcomes returns the outcomes, for queries. Only Apply may change them.
func (s *Store) GetOutcomes() *outcome.State { return s.outcomes }

// GetPayments returns the holds, the transfers and the clock, for queries. Only Apply may change them.
func (s *Store) GetPayments() *payment.State { return s.payments }

// GetHistory returns the records of changes, for queries and for OpenSnapshot. Only Apply may change them.
func (s *Store) GetHistory() *history.State { return &s.history }

// Apply executes the log entry at index and overwrites *result, whose Value is
// valid until the next call on s. keyHash must be command.HashEncodedKey(encoded).
// A malformed entry changes nothing and gives StatusInvalid.
func (s *Store) Apply(index uint64, encoded []byte, keyHash uint64, result *command.Result) {
	var logged entry
	logged.decode(encoded, keyHash)
	s.applyEntry(index, &logged, result)
}

func (s *Store) applyEntry(index uint64, logged *entry, result *command.Result) {
	*result = command.Result{}
	request := &logged.request
	keyHash := logged.keyHash
	if !logged.isWellFormed {
		result.SetError(command.StatusInvalid, "log entry is not a well-formed write command")
		return
	}
	s.noteEntry(index, request)
	if request.Kind == command.SetVersion {
		s.applySetVersion(index, request.GetSetVersion())
		return
	}
	s.noteHistory()
	s.history.SetTime(request.GetTimeMs(logged.encoded))
	switch {
	case !keys.IsWithinLimits(request.Key, request.Value) || len(request.Transfer.Destination) > command.MaxKeyBytes || request.CheckAnnotation() != nil ||
		request.Kind == command.Fence && request.GetFence().VersionFloor > command.MaxVersionFloor:
		result.SetError(command.StatusInvalid, "key, value or version floor exceeds its limit")
	case s.version < protocol.Version6 && request.NeedsVersion6():
		result.SetError(command.StatusUnavailable, "the shard has not reached protocol version 6 yet")
	case request.Kind == command.SetDefaultAsset:
		s.payments.GetLedger().ApplySetDefaultAsset(request.Value)
	case request.Kind == command.Restore:
		s.applyRestoreStep(new(request.GetRestore()), request.ShardCount, index+s.versionOffset, result)
	case request.Kind == command.Expire:
		expire := request.GetExpire()
		s.outcomes.ExpireOutcomes(expire.HorizonMs, expire.KeepsGaps)
	case request.Kind == command.Fence:
		fence := request.GetFence()
		if fence.VersionFloor > index+s.versionOffset {
			s.versionOffset = fence.VersionFloor - index
		}
		if s.legacy == nil {
			s.outcomes.FenceRequestIDs(fence.HorizonMs)
		} else {
			s.outcomes.ExpireOutcomes(fence.HorizonMs, false)
		}
	case request.Kind == command.ClosePeriod:
		s.history.ApplyClosePeriod(request.GetClosePeriod())
	case request.Kind == command.Stamp:
		s.payments.ApplyStamp(request.GetStamp().UnixMs)
	case request.Kind == command.Freeze || request.Kind == command.SplitFrozenTail || request.Kind == command.AddFile || request.Kind == command.DropFile,
		request.Kind == command.SetHistory || request.Kind == command.FreezeHistory || request.Kind == command.SetSettings:
		s.applyArchiveStep(request, result)
	case request.Import.BackupID != s.restore.getActiveID():
		s.refuseForRestore(result)
	case request.NeedsCheck():
		s.applyCheckedWrite(logged, index+s.versionOffset, result)
	case request.Kind.HasOwnIdentity():
		s.applyWriteOnce(logged, index+s.versionOffset, result)
	case request.Kind == command.BeginImport:
		s.applyBeginImport(request.GetBeginImport(), index+s.versionOffset, result)
	case request.Kind == command.Snapshot:
		s.applySnapshotStep(index, request.Value, result)
	default:
		s.applyPaymentStep(request, keyHash, index+s.versionOffset, result)
	}
}

func (s *Store) applyPaymentStep(request *command.Command, keyHash, version uint64, result *command.Result) {
	switch request.Kind {
	case command.Resolve:
		s.applyResolve(request, keyHash, version, result)
	case command.Capture, command.Void:
		s.payments.ApplyClosing(request, keyHash, version, result)
	case command.Credit:
		s.payments.ApplyCredit(request, keyHash, version, s.savepoints.number, result)
	case command.Prepare:
		s.payments.GetLedger().ApplyPrepare(request, keyHash, version, s.savepoints.number, result)
	case command.Finish:
		s.payments.ApplyFinish(request, keyHash, version, s.savepoints.number, result)
	case command.Inquire:
		s.payments.GetLedger().ApplyInquire(request, result)
	case command.SettleDecisions:
		s.payments.GetLedger().ApplySettleDecisions(request)
	case command.Settle:
		s.payments.ApplySettle(request.Value)
	case command.Refund:
		s.payments.ApplyRefund(request.GetRefund().Delivery, keyHash, version, result)
	case command.Suspend:
		s.payments.ApplySuspend(request.Value)
	case command.ResetLinks:
		s.payments.ApplyLinkReset(request, version, result)
	case command.Release:
		s.payments.ApplyRelease(request, keyHash, version)
	case command.Advance:
		advance := request.GetAdvance()
		s.payments.ApplyAdvance(&advance)
		_, uncertaintyMs := advance.GetAnchor()
		s.history.ApplyAdvance(s.payments.GetClock().Ms, s.payments.GetClock().Ms+uncertaintyMs)
		s.history.ApplyMissedRetention(s.payments.GetClock().Ms, advance.GetWallTime().UnixMs)
	case command.SetSecret:
		s.applySetSecret(request.Value)
	}
}

// Read executes a Get, a Scan, a GetAccount or a ListHolds, with the same conventions as Apply.
func (s *Store) Read(encoded []byte, keyHash uint64, result *command.Result) {
	*result = command.Result{}
	var request command.Command
	switch {
	case request.Decode(encoded) != nil || !request.Kind.IsRead():
		result.SetError(command.StatusInvalid, "request is not a well-formed read command")
	case s.restore.getActiveID() != 0:
		s.refuseForRestore(result)
	case request.Kind == command.GetAccount:
		s.payments.GetLedger().ReadAccount(keyHash, request.Key, result)
	case request.Kind == command.ListHolds:
		s.payments.ReadHolds(&request, keyHash, result)
	case request.Kind == command.Scan:
		result.Value = s.keys.ReadPage(request.Key, request.Scan.Cursor, int(request.Scan.Limit))
	default:
		s.keys.ReadKey(keyHash, request.Key, result)
	}
}

// IsRestoring reports that the store refuses clients, deliveries and expiry until a restore has finished.
func (s *Store) IsRestoring() bool { return s.restore.getActiveID() != 0 }

// CountDataBytes returns the size of the keys, values, outcomes, holds, transfers and history in memory. Unlike Stats, it is equal on equal replicas.
func (s *Store) CountDataBytes() int64 {
	return s.keys.CountDataBytes() + s.outcomes.CountDataBytes() + s.payments.CountDataBytes() + s.history.CountDataBytes()
}

// Stats returns the size of s in constant time.
func (s *Store) Stats() Stats {
	return Stats{
		KeyCount:       s.keys.CountKeys(),
		OutcomeCount:   s.outcomes.CountRequestOutcomes(),
		KeyBytes:       s.keys.CountMemoryBytes(),
		OutcomeBytes:   s.outcomes.CountMemoryBytes() + s.payments.CountMemoryBytes() + s.history.CountMemoryBytes(),
		Payments:       PaymentStats{IdempotencyCount: s.outcomes.CountRetainedOutcomes(), Stats: s.payments.GetStats()},
		IsRestoring:    s.IsRestoring(),
		SavepointCount: s.CountSavepoints(),
	}
}

// NeedsSecret reports whether a key of candidate has no secret.
func (s *Store) NeedsSecret(candidate secret.Range) bool {
	return len(s.secrets.ListGaps(candidate)) > 0
}

// ConvertToVersion returns the version of the entry at index, if no Fence comes first.
func (s *Store) ConvertToVersion(index uint64) uint64 { return index + s.versionOffset }
