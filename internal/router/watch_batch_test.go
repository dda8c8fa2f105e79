package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/router/routertest"
)

// backlogFeed gives shard 1 the records from position 2 to end, and then keys as its snapshot. A version and a sum equal the position.
type backlogFeed struct {
	end        uint64
	valueBytes int
	keys       [][]byte
}

func (b *backlogFeed) answerCall(call *routertest.Call) {
	var request command.Command
	_ = request.Decode(call.Request.Body)
	arguments := request.GetReadFeed()
	page := command.FeedPage{Next: arguments.FeedProgress}
	if call.Request.Shard == 1 && request.Kind == command.ReadFeed {
		b.fillPage(&page, arguments.WithPoints)
	}
	call.Reply(command.Result{Value: page.Encode()})
}

func (b *backlogFeed) fillPage(page *command.FeedPage, withPoints bool) {
	for page.Next.Position < b.end && len(page.Changes) < command.LargeFeedPageBytes {
		page.Next.Position++
		page.Next.Sum++
		page.Changes = (&command.Change{Version: page.Next.Position, Value: make([]byte, b.valueBytes)}).AppendTo(page.Changes)
		if withPoints {
			page.Points = command.FeedProgress{Position: page.Next.Position, Sum: page.Next.Sum}.AppendTo(page.Points)
		}
	}
	page.HasMore = page.Next.Position < b.end
	if page.HasMore || !page.Next.InSnapshot {
		return
	}
	for _, key := range b.keys {
		if command.HashKey(key) >= page.Next.SnapshotHash {
			page.Changes = (&command.Change{Key: key, Kind: command.SnapshotChangeKind}).AppendTo(page.Changes)
		}
	}
	page.Next.InSnapshot = false
	page.Next.SnapshotHash = 0
}

// startBacklogFeed returns a cursor before all records and keys of feed.
func startBacklogFeed(t *testing.T, feed *backlogFeed, keyCount int) (*fixture, string) {
	for index := range keyCount {
		feed.keys = append(feed.keys, fmt.Append(nil, "key/", index))
	}
	slices.SortFunc(feed.keys, func(a, b []byte) int { return cmp.Compare(command.HashKey(a), command.HashKey(b)) })
	f := newFixture(t, Config{})
	setScripts(f.cluster.ListNodes(), feed.answerCall)
	cursor := feedcursor.Cursor{
		ClusterID: f.cluster.GetMap().ClusterID, Filter: feedcursor.BuildFilter("", 0, 1),
		Shards: slices.Repeat([]command.FeedProgress{{Position: 1, Sum: 1}}, f.cluster.GetMap().CountDataShards()),
	}
	cursor.Shards[0].InSnapshot = keyCount > 0
	return f, cursor.String()
}

func TestCursorsFollowABoundedNumberOfChanges(t *testing.T) {
	t.Parallel()
	for _, feed := range []*backlogFeed{{end: 100_000}, {end: 100, valueBytes: command.MaxValueBytes}} {
		f, cursor := startBacklogFeed(t, feed, 0)
		var coveredCount, uncoveredCount int
		err := f.router.Watch(t.Context(), WatchRequest{Cursor: cursor}, func(batch *WatchBatch) error {
			uncoveredCount += len(batch.Changes)
			maxCount := min(coveredCount+4, max(1024, coveredCount/16), maxWatchBatchBytes/max(feed.valueBytes, 1))
			if uncoveredCount > maxCount {
				return fmt.Errorf("%d changes without a cursor follow %d, expected %d at most", uncoveredCount, coveredCount, maxCount)
			}
			if batch.Cursor == "" {
				return nil
			}
			coveredCount += uncoveredCount
			uncoveredCount = 0
			parsed, _ := feedcursor.Parse(batch.Cursor)
			position := uint64(coveredCount + 1)
			if parsed.Shards[0] != (command.FeedProgress{Position: position, Sum: position}) {
				return fmt.Errorf("the cursor after %d changes has %+v", coveredCount, parsed.Shards[0])
			} else if position == feed.end {
				return errEnoughBatches
			}
			return nil
		})
		if !errors.Is(err, errEnoughBatches) {
			t.Error(err)
		}
	}
}

func TestConsumerThatStopsAtEachFirstCursorGetsEveryChangeOnce(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		feed := &backlogFeed{end: 11}
		f, cursor := startBacklogFeed(t, feed, 30)
		f.cluster.SetProtocolVersion(version)
		router := New(Config{Endpoints: f.cluster.ListEndpoints(), Timeout: time.Minute})
		t.Cleanup(router.Close)
		var expected, received []string
		for position := uint64(2); position <= feed.end; position++ {
			expected = append(expected, fmt.Sprint(position))
		}
		for _, key := range feed.keys {
			expected = append(expected, string(key)+"0")
		}
		// Without points, the first cursor follows the page's records and one key.
		maxCount := map[protocol.Version]int{protocol.Version5: 11, protocol.Version6: 4}[version]
		for inSnapshot := true; inSnapshot; {
			previousCount := len(received)
			err := router.Watch(t.Context(), WatchRequest{Cursor: cursor}, func(batch *WatchBatch) error {
				for _, change := range batch.Changes {
					received = append(received, fmt.Sprintf("%s%d", change.Key, change.Version))
				}
				if batch.Cursor == "" {
					return nil
				}
				cursor = batch.Cursor
				inSnapshot = batch.InSnapshot
				return errEnoughBatches
			})
			if count := len(received) - previousCount; !errors.Is(err, errEnoughBatches) || count > maxCount || len(received) > len(expected) {
				t.Fatalf("version %d: the error is %v after %d changes, expected a cursor after %d at most: %q", version, err, count, maxCount, received)
			}
		}
		if !slices.Equal(received, expected) {
			t.Errorf("version %d: the changes are %q, expected %q", version, received, expected)
		}
	}
}

func TestDueCursorWaitsForTheResultsThatHaveArrived(t *testing.T) {
	t.Parallel()
	f, cursor := startBacklogFeed(t, &backlogFeed{end: 1}, 0)
	var changeCount int
	var deliveredAt time.Time
	w := &watchCall{router: f.router, window: newWatchWindow(f.router.watchPool, 1), deliver: func(batch *WatchBatch) error {
		changeCount = len(batch.Changes)
		time.Sleep(minPollInterval) // a slow consumer
		deliveredAt = time.Now()
		return errEnoughBatches
	}}
	if err := w.openCursor(f.cluster.GetMap(), WatchRequest{Cursor: cursor}); err != nil {
		t.Fatal(err)
	}
	// This is the state after a delivery of over a second: a cursor is due, and a page waits behind the results of probes.
	w.cursorSentAt = time.Time{}
	w.results = make(chan *watchResult, len(w.shards)+maxWatchProbes)
	for w.probeCount < 100 {
		w.probeCount++
		w.results <- &watchResult{}
	}
	page := command.FeedPage{Next: command.FeedProgress{Position: 2}, Changes: (&command.Change{Version: 2}).AppendTo(nil)}
	w.shards[0].isScheduled = true
	w.results <- &watchResult{shard: &w.shards[0], Result: command.Result{Value: page.Encode()}}
	if err := w.run(t.Context()); !errors.Is(err, errEnoughBatches) || changeCount != 1 {
		t.Errorf("the error is %v after a batch of %d changes, expected the one change", err, changeCount)
	}
	if delay := w.gatherUntil.Sub(deliveredAt); delay < minPollInterval/2 {
		t.Errorf("the next batch would wait for %v, expected at least %v", delay, minPollInterval/2)
	}
}
