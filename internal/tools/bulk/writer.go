package bulk

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
)

const (
	// DefaultMaxInFlight is the default window of WriteRecords: see journal/backup.md.
	DefaultMaxInFlight   = 16384
	maxReportedConflicts = 10
)

// Record is a key and its value. Line is its position in a file, counted from 1.
type Record struct {
	Key, Value []byte
	Line       int
	// IsAccount is that of command.ImportArguments.
	IsAccount bool
}

// WriteOptions configure WriteRecords.
type WriteOptions struct {
	Plan ImportPlan
	// Metadata is that of each record's change.
	Metadata []byte
	// MaxInFlight bounds the unanswered writes; each KiB counts as one more. Default: DefaultMaxInFlight.
	MaxInFlight int
}

// WriteSummary counts the records by outcome.
type WriteSummary struct {
	WrittenCount int64 `json:"written"`
	// UnchangedCount records already had their value, as after an interrupted run.
	UnchangedCount int64 `json:"unchanged"`
	// ConflictCount records were skipped, because their key has another value.
	ConflictCount  int64      `json:"conflicts"`
	FirstConflicts []Conflict `json:"first_conflicts,omitempty"`
	// DeletedCount records were skipped, because their key was deleted after an earlier import.
	DeletedCount int64      `json:"deleted"`
	FirstDeleted []Conflict `json:"first_deleted,omitempty"`
	// AbsentCount records were skipped, because their key is missing and may have been deleted.
	AbsentCount int64      `json:"absent"`
	FirstAbsent []Conflict `json:"first_absent,omitempty"`
	// AccountConflictCount records were skipped, because the key or the record is an account, and the two differ.
	AccountConflictCount  int64      `json:"account_conflicts"`
	FirstAccountConflicts []Conflict `json:"first_account_conflicts,omitempty"`
	RetryCount            int64      `json:"retries"`
}

// Conflict is a record that was not written.
type Conflict struct {
	Line int    `json:"line"`
	Key  string `json:"key"`
}

// writer pipelines Import commands. A write keeps its share of the window while it backs off, so
// refusals by an overloaded cluster slow the producer down.
type writer struct {
	cluster    Cluster
	options    WriteOptions
	ctx        context.Context
	cancel     context.CancelCauseFunc
	window     *semaphore.Weighted
	byteWindow *byteWindow

	writtenCount, unchangedCount, retryCount atomic.Int64

	conflicts, deleted, absent, accountConflicts conflictList
}

type conflictList struct {
	mutex sync.Mutex
	count int64
	first []Conflict // the lowest lines, sorted
}

type pendingWrite struct {
	record        Record
	shard         quorum.ShardID
	requestID     command.RequestID
	weight        int64
	failureCount  int
	startTime     time.Time
	retryDeadline time.Time
	// mayBeApplied means that an attempt with requestID had an unknown outcome.
	mayBeApplied bool
}

// WriteRecords writes each record that produce passes to write, in no particular order, and
// returns once none is in flight. write blocks while the window is full, and retains its record.
func (c Cluster) WriteRecords(ctx context.Context, options WriteOptions, produce func(write func(Record) error) error) (WriteSummary, error) {
	windowSize := int64(cmp.Or(options.MaxInFlight, DefaultMaxInFlight))
	w := &writer{cluster: c, options: options, window: semaphore.NewWeighted(windowSize), byteWindow: newByteWindow()}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	defer w.cancel(nil)
	err := produce(func(record Record) error {
		weight := min(1+int64(len(record.Key)+len(record.Value))>>10, windowSize)
		if w.byteWindow.free.Acquire(w.ctx, measureRecordBytes(&record)) != nil || w.window.Acquire(w.ctx, weight) != nil {
			return context.Cause(w.ctx)
		}
		// The ID is created only now, so that request_retention does not limit the length of a run.
		w.submitWrite(&pendingWrite{record: record, shard: c.Router.FindShard(record.Key), requestID: c.NewRequestID(), weight: weight, startTime: time.Now()})
		return nil
	})
	if err != nil {
		w.cancel(err)
	}
	_ = w.window.Acquire(context.WithoutCancel(ctx), windowSize) // fails only if its context ends
	summary := WriteSummary{
		WrittenCount: w.writtenCount.Load(), UnchangedCount: w.unchangedCount.Load(), RetryCount: w.retryCount.Load(),
		ConflictCount: w.conflicts.count, FirstConflicts: w.conflicts.first, DeletedCount: w.deleted.count, FirstDeleted: w.deleted.first,
		AbsentCount: w.absent.count, FirstAbsent: w.absent.first,
		AccountConflictCount: w.accountConflicts.count, FirstAccountConflicts: w.accountConflicts.first,
	}
	return summary, context.Cause(w.ctx)
}

func (w *writer) submitWrite(write *pendingWrite) {
	request := command.Command{
		Kind: command.Import, Key: write.record.Key, Value: write.record.Value, RequestID: write.requestID,
		Import: w.options.Plan[write.shard-1], Metadata: w.options.Metadata,
	}
	request.Import.IsAccount = write.record.IsAccount
	w.cluster.Router.Submit(write.shard, &request, time.Time{}, func(result *command.Result) {
		switch {
		case result.Status == command.StatusOK:
			w.writtenCount.Add(1)
		case result.Reason == command.ReasonSameValue:
			w.unchangedCount.Add(1)
		case result.Reason == command.ReasonDeleted:
			w.deleted.addConflict(write.record)
		case result.Reason == command.ReasonPossiblyDeleted:
			w.absent.addConflict(write.record)
		case result.Reason == command.ReasonIsAccount || result.Status == command.StatusRejected && write.record.IsAccount:
			w.accountConflicts.addConflict(write.record)
		case result.Status == command.StatusRejected:
			w.conflicts.addConflict(write.record)
		case w.scheduleRetry(write, result):
			return
		default:
			w.cancel(&router.Error{Status: result.Status, Message: result.Message, RequestID: write.requestID})
		}
		w.byteWindow.releaseBytes(measureRecordBytes(&write.record), time.Since(write.startTime))
		w.window.Release(write.weight)
	})
}

// scheduleRetry reports whether write will be submitted again.
func (w *writer) scheduleRetry(write *pendingWrite, result *command.Result) bool {
	status := result.Status
	if write.failureCount++; write.failureCount == 1 {
		write.retryDeadline = time.Now().Add(w.cluster.RetryTimeout)
	}
	if !isTransient(status) || w.ctx.Err() != nil || time.Now().After(write.retryDeadline) || !w.noteFailure(write, status) {
		return false
	}
	w.retryCount.Add(1)
	w.cluster.NoteRetry(write.startTime, &router.Error{Status: status, Message: result.Message})
	time.AfterFunc(ComputeBackoff(write.failureCount), func() {
		if !write.mayBeApplied {
			write.requestID = w.cluster.NewRequestID()
		}
		w.submitWrite(write)
	})
	return true
}

// noteFailure reports whether write can be repeated. After an unknown outcome it keeps its ID, so that it applies at most once.
// Once that ID has expired, a repeat is safe only if it cannot undo a client's write.
func (w *writer) noteFailure(write *pendingWrite, status command.Status) bool {
	arguments := w.options.Plan[write.shard-1]
	undoesWrites := arguments.BackupID == 0 && (arguments.Overwrite && arguments.MaxVersion == 0 || arguments.Create)
	if status == command.StatusExpired && write.mayBeApplied && undoesWrites {
		return false
	}
	write.mayBeApplied = status == command.StatusUnknown || write.mayBeApplied && status != command.StatusExpired
	return true
}

func (l *conflictList) addConflict(record Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count++
	index, _ := slices.BinarySearchFunc(l.first, record.Line, func(conflict Conflict, line int) int { return cmp.Compare(conflict.Line, line) })
	if index < maxReportedConflicts {
		l.first = slices.Insert(l.first, index, Conflict{Line: record.Line, Key: string(record.Key)})
		l.first = l.first[:min(len(l.first), maxReportedConflicts)]
	}
}
