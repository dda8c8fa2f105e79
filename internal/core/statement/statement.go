// Package statement reads one page of a key's changes, newest first: from the tails of a shard's history, and then from
// its files. It runs off the event loop, on immutable values.
//
// Invariant: a page has every record of its key and its time range between the cursor that it was given and the one
// that it returns. A file that cannot be read ends the page, and is never passed.
package statement

import (
	"errors"
	"io"
	"math"
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
)

// A page ends after the record or the file that reaches one of these limits.
const (
	// MaxPageBytes bounds the encoded changes.
	MaxPageBytes = 512 << 10
	// MaxPageFiles bounds the files that are searched. A file without the key costs one block, and perhaps its index.
	MaxPageFiles = 32
	// maxVisitedBytes also counts the records outside the time range.
	maxVisitedBytes = 4 << 20
)

// Source is one replica's history.
type Source struct {
	Snapshot history.Snapshot
	GetData  func(archive.Name) io.ReaderAt
	Indexes  *historyfile.IndexCache
}

// Outcome is the end of ReadPage.
type Outcome struct {
	// Result answers the request, unless HasResult is false.
	Result    command.Result
	HasResult bool
	// UnreadFile is the file that has ended the page, or nil. IsDamaged means that its copy is damaged or missing.
	UnreadFile *archive.Descriptor
	IsDamaged  bool
}

// pageReader is one call of ReadPage.
type pageReader struct {
	*Source
	key     []byte
	request command.ListChangesArguments
	// cursor follows the last record or file that was passed.
	cursor command.ChangeCursor
	// changes has changeCount encoded changes.
	changes                              []byte
	changeCount, fileCount, visitedBytes int
	// isCutShort means that a record remains which the page has no room for.
	isCutShort bool
	// decodeErr is that of a record that this release cannot decode.
	decodeErr error
}

// ReadPage answers a ListChanges of key. The snapshot must have every committed record of key that its caller may know of.
func ReadPage(source *Source, key []byte, request command.ListChangesArguments) Outcome {
	if !source.Snapshot.IsEnabled() {
		return Outcome{Result: command.BuildHistoryOffRefusal(), HasResult: true}
	}
	r := &pageReader{Source: source, key: key, request: request, cursor: request.Cursor}
	if r.cursor.IsZero() {
		r.cursor = command.ChangeCursor{BeforePosition: math.MaxUint64, RetainedSinceMs: r.Snapshot.GetRetainedSinceMs()}
	} else if outcome, ok := r.checkCursor(); !ok {
		return outcome
	}
	outcome := r.readRecords()
	switch {
	case r.decodeErr != nil:
		const message = "a record of history is from a later release: upgrade the node"
		outcome.Result = command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalUpgradeIncomplete, Message: message}
	case outcome.UnreadFile != nil && r.changeCount == 0:
		return outcome
	default:
		outcome.Result.Value = command.EncodeChangePage(r.changes, r.cursor, r.Snapshot.GetRetainedSinceMs())
	}
	outcome.HasResult = true
	return outcome
}

// checkCursor reports whether the snapshot continues the earlier pages without a gap. Otherwise refusal says why not.
func (r *pageReader) checkCursor() (refusal Outcome, ok bool) {
	startMs := r.request.StartMs
	hasLostRange := r.cursor.RetainedSinceMs <= startMs && startMs < r.Snapshot.GetRetainedSinceMs()
	if hasLostRange || r.cursor.BeforePosition-1 <= r.Snapshot.GetStart().Position {
		return refuseCursor("the changes that remained are no longer retained"), false
	}
	if r.cursor.AnchorPosition == 0 {
		return Outcome{}, true
	}
	compareAnchor := func(record historyfile.Record) bool {
		ok = record.Position == r.cursor.AnchorPosition && record.GetChecksum() == r.cursor.AnchorChecksum
		return false
	}
	file := r.Snapshot.GetCatalog().FindFile(r.cursor.AnchorPosition)
	if file == nil {
		r.Snapshot.VisitKey(r.key, r.cursor.AnchorPosition+1, compareAnchor)
	} else if err := r.openFile(file).VisitKey(r.key, r.cursor.AnchorPosition+1, compareAnchor); err != nil {
		return buildUnreadOutcome(file, err), false
	}
	return refuseCursor("it is from before a rollback of the key's shard"), ok
}

func refuseCursor(cause string) Outcome {
	return Outcome{Result: command.BuildCursorRefusal(cause), HasResult: true}
}

func buildUnreadOutcome(file *archive.Descriptor, err error) Outcome {
	_, isDamaged := errors.AsType[*archive.DamageError](err)
	return Outcome{UnreadFile: file, IsDamaged: isDamaged}
}

func (r *pageReader) openFile(file *archive.Descriptor) historyfile.File {
	return historyfile.File{Descriptor: file, Data: r.GetData(file.Name), Indexes: r.Indexes}
}

// readRecords fills the page, and clears the cursor if nothing remains.
func (r *pageReader) readRecords() Outcome {
	if !r.Snapshot.VisitKey(r.key, r.cursor.BeforePosition, r.visitRecord) {
		return Outcome{}
	}
	for _, file := range slices.Backward(r.Snapshot.GetCatalog().GetFiles()) {
		if file.FirstPosition >= r.cursor.BeforePosition || !r.overlapsTimeRange(file) {
			continue
		}
		r.cursor.BeforePosition = min(r.cursor.BeforePosition, historyfile.GetEnd(file).Position+1)
		if r.isFull() || r.fileCount == MaxPageFiles {
			return Outcome{}
		}
		r.fileCount++
		if err := r.openFile(file).VisitKey(r.key, r.cursor.BeforePosition, r.visitRecord); err != nil {
			return buildUnreadOutcome(file, err)
		}
		if r.isCutShort || r.decodeErr != nil {
			return Outcome{}
		}
	}
	r.cursor = command.ChangeCursor{}
	return Outcome{}
}

func (r *pageReader) overlapsTimeRange(file *archive.Descriptor) bool {
	return int64(file.MaxTime)*1000 >= r.request.StartMs && int64(file.MinTime)*1000 < r.request.EndMs
}

func (r *pageReader) isFull() bool {
	return r.changeCount == r.request.Limit || len(r.changes) >= MaxPageBytes || r.visitedBytes >= maxVisitedBytes
}

// visitRecord ends a full page only at the next record, so that a listing seldom ends with an empty page.
func (r *pageReader) visitRecord(stored historyfile.Record) bool {
	if r.isFull() {
		r.isCutShort = true
		return false
	}
	if r.request.StartMs <= stored.TimeMs && stored.TimeMs < r.request.EndMs {
		var record history.Record
		r.decodeErr = record.Decode(stored)
		if r.decodeErr != nil {
			return false
		}
		change := record.BuildChange()
		r.changes = change.AppendTo(r.changes)
		r.changeCount++
	}
	r.visitedBytes += stored.CountBytes()
	r.cursor.BeforePosition = stored.Position
	r.cursor.AnchorPosition = stored.Position
	r.cursor.AnchorChecksum = stored.GetChecksum()
	return true
}
