package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

var errEnoughBatches = errors.New("the test has enough batches")

// scriptedFeed gives each shard the records from position 2 to its end, one per page. A version is a position.
type scriptedFeed struct {
	mutex sync.Mutex
	ends  map[quorum.ShardID]uint64
	// refusals answer the reads of their shards.
	refusals              map[quorum.ShardID]command.Result
	readCount, probeCount atomic.Int64
}

func startScriptedFeed(t *testing.T) (*fixture, *scriptedFeed) {
	f := newFixture(t, Config{})
	feed := &scriptedFeed{ends: map[quorum.ShardID]uint64{}, refusals: map[quorum.ShardID]command.Result{}}
	for id := range f.cluster.GetMap().CountDataShards() {
		feed.ends[quorum.ShardID(id+1)] = 1
	}
	setScripts(f.cluster.ListNodes(), func(call *routertest.Call) { call.Reply(feed.answerCall(call)) })
	return f, feed
}

func (s *scriptedFeed) answerCall(call *routertest.Call) (result command.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var request command.Command
	_ = request.Decode(call.Request.Body)
	if request.Kind == command.ListAppliedIndexes {
		s.probeCount.Add(1)
		for id, end := range s.ends {
			result.Value = command.AppendAppliedIndex(result.Value, id, end)
		}
		return result
	}
	s.readCount.Add(1)
	if refusal, ok := s.refusals[call.Request.Shard]; ok {
		return refusal
	}
	end := s.ends[call.Request.Shard]
	page := command.FeedPage{Next: command.FeedProgress{Position: end}, AppliedIndex: end}
	if position := request.GetReadFeed().Position; position != 0 && position < end {
		page.Next.Position = position + 1
		page.Changes = (&command.Change{Version: position + 1, Delta: int64(call.Request.Shard)}).AppendTo(nil)
		page.HasMore = position+1 < end
	}
	return command.Result{Value: page.Encode()}
}

func (s *scriptedFeed) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

func (f *fixture) getFirstCursor(request WatchRequest) (cursor string, err error) {
	err = f.router.Watch(f.t.Context(), request, func(batch *WatchBatch) error {
		cursor = batch.Cursor
		return errEnoughBatches
	})
	if errors.Is(err, errEnoughBatches) {
		return cursor, nil
	}
	return "", err
}

func TestIdleWatchReadsFewShards(t *testing.T) {
	t.Parallel()
	f, feed := startScriptedFeed(t)
	// A poll that a busy machine delays reads every shard, so one quiet second is enough.
	var previousCount int64
	ctx, cancel := context.WithTimeout(t.Context(), 60*watchCursorInterval)
	defer cancel()
	err := f.router.Watch(ctx, WatchRequest{}, func(*WatchBatch) error {
		readCount := feed.readCount.Load() - previousCount
		previousCount += readCount
		if readCount <= 2*int64(len(feed.ends)) && feed.probeCount.Load() > 20 {
			return errEnoughBatches
		}
		return nil
	})
	if !errors.Is(err, errEnoughBatches) {
		t.Errorf("the error is %v after %d reads, expected a second with at most two reads per shard", err, previousCount)
	}
}

func TestWatchEndsWithACursorThatCoversItsChanges(t *testing.T) {
	t.Parallel()
	f, feed := startScriptedFeed(t)
	var last feedcursor.Cursor
	received := map[quorum.ShardID]uint64{2: 1, 3: 1}
	err := f.router.Watch(t.Context(), WatchRequest{}, func(batch *WatchBatch) (err error) {
		if last.Shards == nil {
			if batch.Cursor == "" || len(batch.Changes) > 0 {
				t.Errorf("the first batch is %+v, expected only a cursor", batch)
			}
			feed.updateState(func() { feed.ends[2], feed.ends[3] = 40, 40 })
		}
		for _, change := range batch.Changes {
			id := quorum.ShardID(change.Delta)
			if received[id]++; change.Version != received[id] {
				t.Errorf("shard %d has sent version %d, expected %d", id, change.Version, received[id])
			}
			if received[2]+received[3] == 80 {
				feed.updateState(func() {
					feed.ends[4]++
					feed.refusals[4] = command.BuildCursorRefusal("test")
				})
			}
		}
		if batch.Cursor != "" {
			last, err = feedcursor.Parse(batch.Cursor)
		}
		return err
	})
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Refusal != command.RefusalCursorExpired {
		t.Fatalf("the error is %v, expected cursor_expired", err)
	}
	if last.Shards[1].Position != 40 || last.Shards[2].Position != 40 || last.Shards[3].Position != 1 {
		t.Errorf("the last cursor starts with %+v, expected the positions 1, 40, 40 and 1", last.Shards[:4])
	}
}

func TestWatchReportsAShardThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	f, feed := startScriptedFeed(t)
	cursor, _ := f.getFirstCursor(WatchRequest{})
	feed.updateState(func() {
		feed.refusals[4] = command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalArchiveUnreadable, Message: "unreadable"}
		feed.ends[5]++
	})
	changeCount := 0
	err := f.router.Watch(t.Context(), WatchRequest{Cursor: cursor}, func(batch *WatchBatch) error {
		changeCount += len(batch.Changes)
		return nil
	})
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Refusal != command.RefusalArchiveUnreadable || changeCount != 1 {
		t.Errorf("the error is %v after %d changes, expected archive_unreadable after the change of another shard", err, changeCount)
	}
}

func TestWatchRefusesACursorThatWouldSkipKeys(t *testing.T) {
	t.Parallel()
	f, _ := startScriptedFeed(t)
	cursor, _ := f.getFirstCursor(WatchRequest{Prefix: "a", PartitionIndex: 1, PartitionCount: 3})
	foreign, _ := feedcursor.Parse(cursor)
	foreign.ClusterID++
	for _, test := range []struct {
		request  WatchRequest
		expected command.Status
	}{
		{WatchRequest{Prefix: "ab", Cursor: cursor, PartitionIndex: 3, PartitionCount: 6}, command.StatusOK},
		{WatchRequest{Prefix: "a", Cursor: foreign.String(), PartitionIndex: 1, PartitionCount: 3}, command.StatusExpired},
		{WatchRequest{Prefix: "a", Cursor: cursor, PartitionIndex: 2, PartitionCount: 3}, command.StatusInvalid},
		{WatchRequest{Prefix: "", Cursor: cursor, PartitionIndex: 1, PartitionCount: 3}, command.StatusInvalid},
		{WatchRequest{Prefix: "a", Cursor: cursor, PartitionIndex: 1, PartitionCount: 3, WithSnapshot: true}, command.StatusInvalid},
		{WatchRequest{Cursor: cursor[1:]}, command.StatusInvalid},
		{WatchRequest{Prefix: string(make([]byte, command.MaxKeyBytes+1))}, command.StatusInvalid},
		{WatchRequest{PartitionIndex: 1}, command.StatusInvalid},
		{WatchRequest{PartitionCount: -1}, command.StatusInvalid},
	} {
		status := command.StatusOK
		_, err := f.getFirstCursor(test.request)
		if failure, ok := errors.AsType[*Error](err); ok {
			status = failure.Status
		}
		if status != test.expected {
			t.Errorf("%+v has the error %v, expected %v", test.request, err, test.expected)
		}
	}
}
