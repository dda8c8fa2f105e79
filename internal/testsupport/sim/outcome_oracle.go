package sim

// A second store applies each shard's committed log without the archive: it gets no Freeze and no check, and its
// retention is unlimited, so it has every outcome in memory. The oracle checks:
//   - Each write gets the same result from both stores, unless the real one refuses it without effect.
//   - A write is refused as expired only after a finite retention has passed, or its file was dropped.
//   - A write that was refused as expired is never executed later. From version 6, nor is one whose Resolve said so.
//   - A state and the files of its catalog have every outcome that may not be forgotten.

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	outcomestate "bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/placement"
)

// retainedWrite is what the oracle knows of an identity that needs a check: an idempotency key, or a hold's request ID.
type retainedWrite struct {
	first *operation
	// createdAt is when the client first sent it.
	createdAt time.Duration
	// recordedAt is when the entry that gave it a record was appended, and recordIndex is that entry's. Both are 0 before.
	recordedAt  time.Duration
	recordIndex uint64
	// closingIndex is that of the entry that closed the hold, or 0.
	closingIndex uint64
	// isDropped means that a dropped file had one of its records.
	isDropped bool
	// hasExpiredResult means that some entry with its identity has had that result, and isRefused that one of the write itself has.
	hasExpiredResult, isRefused bool
	// givenUpAt is when the first Resolve with the answer "expired" was appended, from protocol version 6 on, or 0.
	// The second store has no record of that.
	givenUpAt time.Duration
	// isRecordUndated means that the entry at recordIndex had no first_sent_at.
	isRecordUndated bool
}

// outcomeHistory is the part of a shardOracle that follows retained outcomes.
type outcomeHistory struct {
	unarchived *kv.Store
	// retained is in the order of creation.
	retained       []*retainedWrite
	hasDroppedFile bool
	// undatedHorizonMs is after any time that a caller may name for an undated write of a dropped file, or 0.
	undatedHorizonMs int64
	// upgradeIndex is that of the last SetVersion.
	upgradeIndex uint64
}

func isExpiredResult(result *command.Result) bool {
	return result.Status == command.StatusExpired || result.Reason == command.ReasonExpired
}

// isCanceledAfterExpiry reports that a resend has added a first_sent_at which shows that the write was never forgotten.
func (w *retainedWrite) isCanceledAfterExpiry(request *command.Command, result *command.Result) bool {
	return w != nil && w.givenUpAt != 0 && w.recordedAt == 0 && request.Kind.HasOwnIdentity() && result.Reason == command.ReasonCanceled
}

// isExpiredAgain reports that request is a Resolve, Capture or Void without first_sent_at of a write whose only record stems from the answer "expired".
// A dated request may since have shown that the write was never forgotten, but this one cannot.
func (w *retainedWrite) isExpiredAgain(request *command.Command) bool {
	if w.givenUpAt == 0 || w.recordedAt != w.givenUpAt {
		return false
	}
	if request.Kind == command.Resolve {
		return request.GetResolvedWrite().FirstSentMs <= 0
	}
	return request.Kind.IsClosing() && request.FirstSentMs <= 0
}

// mayForget reports whether the shard may be unable to tell, at the time at, whether write has been executed.
func (o *shardOracle) mayForget(write *retainedWrite, at time.Duration) bool {
	if write.recordedAt == 0 {
		return o.mayForgetAny()
	}
	return write.isDropped || at-write.recordedAt >= o.cluster.minRetention
}

func (o *shardOracle) mayForgetAny() bool {
	return o.hasDroppedFile || o.cluster.minRetention < idempotencyRetention
}

// followRefusal reports whether the store has refused a committed entry without effect, and checks that it may.
func (o *shardOracle) followRefusal(request *command.Command, result *command.Result, entry *logEntry) bool {
	c := o.cluster
	write := c.retainedWrites[request.RequestID]
	switch {
	case result.Refusal == command.RefusalStaleCheck:
		c.count("archive: stale check in the log")
	case write == nil:
		// The outcome of a transfer whose caller got no answer outlives its request ID, as a retained one.
		isPayment := c.paymentsByID[request.RequestID] != nil || c.ledgerPayments[request.RequestID] != nil
		return request.Kind == command.Resolve && isPayment && isExpiredResult(result) && o.mayForgetAny()
	case result.Status == command.StatusInvalid && request.HasIdempotencyKey() && request.FirstSentMs == 0 && o.mayForget(write, entry.appendedAt):
		c.count("undated write refused in the log")
	case write.isCanceledAfterExpiry(request, result):
		c.count("write canceled after Resolve said expired")
		return true
	case isExpiredResult(result) && (o.mayForget(write, entry.appendedAt) || write.isExpiredAgain(request)):
		o.followExpiredResult(write, request, entry)
		return true
	default:
		return false
	}
	// The attempt ends with a refusal, or with another entry.
	if refused := c.writes[request.RequestID]; refused != nil && request.Kind.HasOwnIdentity() {
		refused.attemptBalance++
	}
	return true
}

func (o *shardOracle) followExpiredResult(write *retainedWrite, request *command.Command, entry *logEntry) {
	c := o.cluster
	write.hasExpiredResult = true
	if request.Kind == command.Resolve {
		write.first.resolvedOutcomes = append(write.first.resolvedOutcomes, "expired")
		if write.givenUpAt == 0 && o.store.GetVersion() >= protocol.Version6 {
			write.givenUpAt = entry.appendedAt
		}
	}
	switch {
	case write.isDropped:
		c.count("archive: write of a dropped file refused")
	case write.recordedAt != 0:
		c.count("forgotten idempotency key refused")
	}
	if !request.Kind.HasOwnIdentity() || !request.HasIdempotencyKey() {
		return
	}
	write.isRefused = true
	age := entry.appendedAt - write.createdAt
	if !o.hasDroppedFile && !c.hasClockJumped && write.givenUpAt == 0 && age < c.minRetention {
		failf("shard %d: request %v was refused as expired %v after its first send", o.id, request.RequestID, age)
	}
}

// checkExpiredAnswer covers the refusals that a leader gives without an entry.
func (o *shardOracle) checkExpiredAnswer(subject *operation) {
	write := o.cluster.retainedWrites[subject.command.RequestID]
	if write != nil && subject.command.HasIdempotencyKey() && !write.hasExpiredResult && !o.mayForget(write, o.cluster.now) {
		failf("shard %d: the %v of request %v was answered as expired, which nothing allows", o.id, subject.command.Kind, subject.command.RequestID)
	}
}

// compareUnarchived applies a committed entry that is no step of the archive, and was not refused, to the second store.
func (o *shardOracle) compareUnarchived(request *command.Command, result *command.Result, entry *logEntry) {
	payload := entry.payload
	if request.Kind == command.Advance {
		advance := request.GetAdvance()
		advance.RetentionMs = placement.UnlimitedRetention.Milliseconds()
		payload = new(advance.BuildCommand()).AppendTo(nil)
	} else if check := command.PeekCheck(payload); check.LastTail != 0 {
		payload = command.AppendChecked(nil, payload, command.Check{})
		o.countCheck(request, check)
	}
	var expected command.Result
	o.unarchived.Apply(entry.position.Index, payload, command.HashKey(request.Key), &expected)
	o.unarchived.ReleaseSavepoints()
	if request.Kind.IsWrite() && !reflect.DeepEqual(*result, expected) {
		failf("shard %d: the %v of request %v at index %d gave %+v, and without the archive %+v",
			o.id, request.Kind, request.RequestID, entry.position.Index, *result, expected)
	}
	if write := o.cluster.retainedWrites[request.RequestID]; write != nil {
		o.noteRecord(write, request, entry)
	}
}

func (o *shardOracle) countCheck(request *command.Command, check command.Check) {
	o.cluster.count("archive: checked entry")
	for range check.IterateRecords {
		o.cluster.count("archive: record found for " + request.Kind.String())
		write := o.cluster.retainedWrites[request.RequestID]
		if write != nil && write.recordIndex < o.upgradeIndex {
			o.cluster.count("archive: record of protocol version 4 found")
		}
		break
	}
}

// noteRecord asks the second store whether an entry has given write a record, or has closed its hold.
func (o *shardOracle) noteRecord(write *retainedWrite, request *command.Command, entry *logEntry) {
	if write.recordedAt == 0 && hasRetainedRecord(o.unarchived, write) {
		if write.isRefused || write.givenUpAt != 0 && request.Kind.HasOwnIdentity() {
			failf("shard %d: the %v of request %v took effect after the write was refused or resolved as expired", o.id, request.Kind, request.RequestID)
		}
		write.recordedAt = cmp.Or(write.givenUpAt, entry.appendedAt)
		write.isRecordUndated = request.FirstSentMs == 0
		write.recordIndex = entry.position.Index
	}
	if write.closingIndex == 0 && request.Kind.IsClosing() && hasClosing(o.unarchived, write) {
		write.closingIndex = entry.position.Index
	}
}

func hasRetainedRecord(store *kv.Store, write *retainedWrite) bool {
	digest := store.GetOutcomes().DigestRequest(&write.first.command, write.first.key.hash)
	digest.RequestMs = outcomestate.Retained
	_, _, found := store.GetOutcomes().FindFirstOutcome(&digest)
	return found
}

func hasClosing(store *kv.Store, write *retainedWrite) bool {
	return store.GetOutcomes().HasClosing(store.GetOutcomes().DigestRequest(&write.first.command, write.first.key.hash).Identity)
}

func (w *retainedWrite) listHashes(store *kv.Store) []uint64 {
	return store.GetOutcomes().AppendCheckHashes(nil, w.first.body, w.first.key.hash)
}

func (o *shardOracle) noteDroppedRecords(dropped *archiveFile) {
	o.hasDroppedFile = true
	view := o.store.OpenView()
	defer view.Release()
	if !view.Outcomes.HasOnlyDatedRecords() {
		o.undatedHorizonMs = max(o.undatedHorizonMs, outcomestate.ComputeUndatedHorizonMs(dropped.descriptor.MaxTime+1))
	}
	isLost := map[uint64]bool{}
	dropped.visitRecords(archive.AllHashes, func(record archive.Record) { isLost[record.Hash] = true })
	for _, write := range o.retained {
		write.isDropped = write.isDropped || slices.ContainsFunc(write.listHashes(o.store), func(hash uint64) bool { return isLost[hash] })
	}
}

// reloadView returns the store that a replica gets from the encoding of view.
func reloadView(view *kv.View) *kv.Store {
	var encoded bytes.Buffer
	_, err := view.WriteTo(&encoded)
	requireNoError("encode a view", err)
	store, err := kv.ReadStore(&encoded)
	requireNoError("decode a view", err)
	return store
}

// checkOutcomesRetained checks the encoding of view, which is the state before the entry at index, with its files. It releases view.
func (o *shardOracle) checkOutcomesRetained(view *kv.View, index uint64) {
	defer view.Release()
	store := reloadView(view)
	outcomes := store.GetOutcomes()
	for _, write := range o.retained {
		if write.recordedAt == 0 || write.recordIndex >= index || o.mayForget(write, o.cluster.now) {
			continue
		}
		var check command.Check
		for _, hash := range write.listHashes(store) {
			hashes := archive.Range{First: hash, Last: hash}
			for descriptor := range outcomes.GetCatalog().ListFiles(hashes) {
				o.files[descriptor.Name].visitRecords(hashes, check.AddRecord)
			}
		}
		outcomes.BeginCheck(check)
		if !hasRetainedRecord(store, write) || write.closingIndex != 0 && write.closingIndex < index && !hasClosing(store, write) {
			failf("shard %d: the state before index %d and its files lack a record of request %v, from index %d or %d",
				o.id, index, write.first.command.RequestID, write.recordIndex, write.closingIndex)
		}
		outcomes.EndCheck()
	}
}
