package router

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const (
	defaultListChangesLimit = 100
	// maxListChangesDuration ends the search of a rare key in many files with a short page.
	maxListChangesDuration = 250 * time.Millisecond
)

// ListChangesRequest has the fields of the API's request. A zero time is an open end.
type ListChangesRequest struct {
	Key, Cursor        string
	Limit              int
	StartTime, EndTime time.Time
}

// ChangePage is one page of a key's changes, newest first. It may be short or empty without being the last.
type ChangePage struct {
	Changes []command.Change
	// Cursor is empty after the last page.
	Cursor        string
	RetainedSince time.Time
	// SizeBytes is about the memory of Changes.
	SizeBytes int
}

// ListChanges joins the shard's pages, each of which searches few files, up to request.Limit changes.
func (r *Router) ListChanges(ctx context.Context, request ListChangesRequest) (ChangePage, error) {
	if request.Limit < 0 || request.Limit > command.MaxListChangesLimit {
		message := fmt.Sprintf("limit is %d; expected 0 to %d", request.Limit, command.MaxListChangesLimit)
		return ChangePage{}, &Error{Status: command.StatusInvalid, Message: message}
	}
	clusterMap, err := r.LoadMap(ctx)
	if err != nil {
		return ChangePage{}, err
	}
	key := []byte(request.Key)
	arguments := command.ListChangesArguments{
		Limit:   cmp.Or(request.Limit, defaultListChangesLimit),
		StartMs: convertTimeBound(request.StartTime, math.MinInt64),
		EndMs:   convertTimeBound(request.EndTime, math.MaxInt64),
	}
	arguments.Cursor, err = parseChangeCursor(request.Cursor, clusterMap.ClusterID, key)
	if err != nil {
		return ChangePage{}, err
	}
	var joined ChangePage
	stopAt := time.Now().Add(maxListChangesDuration)
	for isFirst := true; ; isFirst = false {
		result, err := r.Do(ctx, new(arguments.BuildCommand(key)))
		if err != nil && !isFirst { // the next call gets the error, if it lasts
			return joined, nil
		} else if err != nil {
			return ChangePage{}, err
		}
		page, err := command.DecodeChangePage(result.Value)
		if err != nil {
			return ChangePage{}, &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("page of changes: %v", err)}
		}
		joined.Changes = append(joined.Changes, page.Changes...)
		joined.Cursor = formatChangeCursor(page.Next, clusterMap.ClusterID, key)
		joined.RetainedSince = time.UnixMilli(page.RetainedSinceMs)
		joined.SizeBytes += len(result.Value)
		arguments.Limit -= len(page.Changes)
		arguments.Cursor = page.Next
		if page.Next.IsZero() || arguments.Limit <= 0 || joined.SizeBytes >= maxScanBytes || time.Now().After(stopAt) {
			return joined, nil
		}
	}
}

// convertTimeBound rounds up, because the time of a change has whole milliseconds.
func convertTimeBound(bound time.Time, absentMs int64) int64 {
	if bound.IsZero() {
		return absentMs
	}
	return bound.Add(time.Millisecond - 1).UnixMilli()
}

// formatChangeCursor ends with a hash of the other fields and the key, so that neither an altered cursor
// nor one of another key can skip changes.
func formatChangeCursor(cursor command.ChangeCursor, clusterID uint64, key []byte) string {
	if cursor.IsZero() {
		return ""
	}
	fields := cursor.AppendTo(codec.AppendUint64(nil, clusterID))
	return hex.EncodeToString(codec.AppendUint64(fields, command.HashKey(slices.Concat(fields, key))))
}

func parseChangeCursor(text string, clusterID uint64, key []byte) (command.ChangeCursor, error) {
	if text == "" {
		return command.ChangeCursor{}, nil
	}
	encoded, _ := hex.DecodeString(text) // the comparison below refuses any malformed text
	reader := codec.NewReader(encoded)
	ownerID := reader.Uint64()
	cursor := command.ReadChangeCursor(&reader)
	if formatChangeCursor(cursor, ownerID, key) != text {
		return cursor, &Error{Status: command.StatusInvalid, Message: "cursor is not one that ListChanges returned for this key"}
	}
	if ownerID != clusterID {
		return cursor, buildForeignCursorError()
	}
	return cursor, nil
}

func buildForeignCursorError() *Error {
	refusal := command.BuildCursorRefusal("it is from another cluster, or from before a restore")
	return &Error{Status: refusal.Status, Refusal: refusal.Refusal, Message: refusal.Message}
}
