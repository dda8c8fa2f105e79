// Package feed reads one page of a shard's changes in the order of its log, from a history file or from the tails.
// It runs off the event loop, on immutable values.
//
// Invariant: a page has every selected record between the point that it was given and the one that it returns, and it
// starts only from a point whose sum the shard's own records have. A value of the snapshot follows all earlier changes
// of its key, and precedes all later ones.
package feed

import (
	"bytes"
	"errors"
	"io"
	"math"
	"sync"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/keys"
)

const (
	// FileBatchBytes is what one pass over a file yields. A pass costs the same however little it keeps.
	FileBatchBytes = 4 << 20
	// A page visits records, selected or not, up to maxVisitedFactor times its limit, and at least minVisitedBytes.
	maxVisitedFactor = 8
	minVisitedBytes  = 128 << 10
)

// changeBuffers has the buffers of FeedPage.Changes, which Encode copies.
var changeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read is one ReadFeed, with all that it needs of its replica at one applied index.
type Read struct {
	Prefix       []byte
	Request      command.ReadFeedArguments
	Snapshot     history.Snapshot
	AppliedIndex uint64
	// KeyPage is the encoded command.ScanPage from Request.SnapshotHash on, or nil.
	KeyPage []byte
	// Batch is empty, or has the records of FindFile that follow the request's point. Run leaves those after its page.
	Batch historyfile.Batch

	page         command.FeedPage
	visitedBytes int
	// passResult is the whole batch that Run has read from the file, or nil.
	passResult *SharedBatch
	// decodeErr is that of a record that this release cannot decode.
	decodeErr error
}

// GetPoint returns the point after the last record that the consumer has.
func (r *Read) GetPoint() historyfile.Point {
	return historyfile.Point{Position: r.Request.Position, Sum: r.Request.Sum}
}

// FindFile returns the file that has the next record, or nil.
func (r *Read) FindFile() *archive.Descriptor {
	return r.Snapshot.GetCatalog().FindFile(r.Request.Position + 1)
}

// FindImmediateResult returns the result if it needs no record, and so no call of Run.
// The snapshot must have every committed record up to the request's point.
func (r *Read) FindImmediateResult() (result command.Result, found bool) {
	r.page = command.FeedPage{Next: r.Request.FeedProgress, AppliedIndex: r.AppliedIndex}
	if !r.Snapshot.IsEnabled() {
		return command.BuildHistoryOffRefusal(), true
	}
	if r.Request.Position == 0 {
		r.page.Next.Position = r.Snapshot.GetEnd().Position
		r.page.Next.Sum = r.Snapshot.GetEnd().Sum
		return r.finishPage(), true
	}
	switch err := r.Snapshot.CheckPoint(r.GetPoint()); {
	case errors.Is(err, history.ErrInFile):
		return r.finishPage(), !r.Request.IsLarge()
	case err != nil:
		return refusePoint(err), true
	}
	return r.finishPage(), r.GetPoint() == r.Snapshot.GetEnd() && !r.Request.ScansKeys()
}

// BuildDeferredPage returns the result that makes the consumer send request again.
func BuildDeferredPage(request command.ReadFeedArguments) command.Result {
	page := command.FeedPage{Next: request.FeedProgress, HasMore: true}
	return command.Result{Value: page.Encode()}
}

func refusePoint(err error) command.Result {
	if errors.Is(err, history.ErrExpired) {
		return command.BuildCursorRefusal("the changes after it are not retained: history_retention has passed or was off, or the cluster was restored")
	}
	return command.BuildCursorRefusal("it is from before a rollback of a shard")
}

// Run follows a FindImmediateResult that has found none. data is the content of FindFile, and is read only without a Batch.
// An error is that of the file, which must not be passed.
func (r *Read) Run(data io.ReaderAt) (command.Result, error) {
	buffer := changeBuffers.Get().(*[]byte)
	r.page.Changes = (*buffer)[:0]
	defer func() {
		*buffer = r.page.Changes
		changeBuffers.Put(buffer)
	}()
	if file := r.FindFile(); file == nil {
		if err := r.Snapshot.VisitAfter(r.GetPoint(), r.visitRecord); err != nil {
			return refusePoint(err), nil
		}
	} else {
		if len(r.Batch.Records) == 0 {
			batch, err := historyfile.File{Descriptor: file, Data: data}.ReadFrom(r.Request.Position+1, FileBatchBytes)
			if err != nil {
				return command.Result{}, err
			}
			r.passResult = newSharedBatch(file.Name, batch)
			if batch.Start != r.GetPoint() {
				return refusePoint(history.ErrDiverged), nil
			}
			r.Batch = batch
		}
		r.visitBatch()
	}
	if r.decodeErr != nil {
		const message = "a record of history is from a later release: upgrade the node"
		return command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalUpgradeIncomplete, Message: message}, nil
	}
	if r.KeyPage != nil && r.isAtEnd() {
		r.appendKeyPage()
	}
	return r.finishPage(), nil
}

func (r *Read) isAtEnd() bool { return r.page.Next.Position == r.Snapshot.GetEnd().Position }

func (r *Read) finishPage() command.Result {
	r.page.HasMore = !r.isAtEnd() || r.page.Next.InSnapshot
	return command.Result{Value: r.page.Encode()}
}

func (r *Read) visitBatch() {
	for len(r.Batch.Records) > 0 && r.visitRecord(r.Batch.Records[0]) {
		r.Batch.Records = r.Batch.Records[1:]
	}
	r.Batch.Start = historyfile.Point{Position: r.page.Next.Position, Sum: r.page.Next.Sum}
}

// visitRecord reports whether the page has passed stored.
func (r *Read) visitRecord(stored historyfile.Record) bool {
	if r.visitedBytes >= max(maxVisitedFactor*r.Request.PageBytes, minVisitedBytes) {
		return false
	}
	point := command.FeedProgress{Position: stored.Position, Sum: r.page.Next.Sum + stored.GetChecksum()}
	if r.selectsKey(stored.Key) {
		var record history.Record
		r.decodeErr = record.Decode(stored)
		if r.decodeErr != nil {
			return false
		}
		change := record.BuildChange()
		extended := change.AppendTo(r.page.Changes)
		points := r.page.Points
		if r.Request.WithPoints {
			points = point.AppendTo(points)
		}
		if len(extended)+len(points) > r.Request.PageBytes {
			return false
		}
		r.page.Changes = extended
		r.page.Points = points
	}
	r.visitedBytes += stored.CountBytes()
	r.page.Next.Position = point.Position
	r.page.Next.Sum = point.Sum
	return true
}

func (r *Read) selectsKey(key []byte) bool {
	if !bytes.HasPrefix(key, r.Prefix) {
		return false
	}
	if r.Request.FirstHash == 0 && r.Request.LastHash == math.MaxUint64 {
		return true
	}
	hash := command.HashKey(key)
	return r.Request.FirstHash <= hash && hash <= r.Request.LastHash
}

func (r *Read) appendKeyPage() {
	var scanned command.ScanPage
	_ = scanned.Decode(r.KeyPage) // the replica's own store has encoded it
	for _, entry := range scanned.Entries {
		if !r.selectsKey(entry.Key) {
			continue
		}
		record := history.Record{Key: entry.Key, Version: entry.Version}
		record.Content, record.Balance, record.Value = keys.ClassifyValue(entry.Value)
		change := record.BuildChange()
		change.Kind = command.SnapshotChangeKind
		r.page.Changes = change.AppendTo(r.page.Changes)
	}
	r.page.Next.InSnapshot = !scanned.Done && scanned.NextCursor <= r.Request.LastHash
	r.page.Next.SnapshotHash = 0
	if r.page.Next.InSnapshot {
		r.page.Next.SnapshotHash = scanned.NextCursor
	}
}
