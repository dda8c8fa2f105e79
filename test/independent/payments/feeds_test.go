package payments

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// maxPartitionCount ends the splits of a feed's partitions.
const maxPartitionCount = 6

// startFeeds starts one feed of each kind, and returns once each has a cursor.
func (w *workload) startFeeds() {
	var ctx context.Context
	ctx, w.cancelFeeds = context.WithCancel(w.t.Context())
	w.t.Cleanup(w.consumers.Wait)
	exported := &Feed{Name: "from an export"}
	cursor := w.exportBalances(exported)
	w.startFeed(ctx, exported, cursor, 1)
	w.startFeed(ctx, &Feed{Name: "from now", Prefix: "EUR/"}, "", 1)
	w.startFeed(ctx, &Feed{Name: "with a snapshot", WithSnapshot: true}, "", 3)
}

func (w *workload) exportBalances(feed *Feed) (cursor string) {
	path := filepath.Join(w.t.TempDir(), "export.jsonl")
	summary, err := cluster.RunJSONCommand[struct{ Cursor string }](w.t.Context(), w.Cluster, "export", path, "--max-pause", "0s")
	w.requireNoError(err)
	content, err := os.ReadFile(path)
	w.requireNoError(err)
	feed.ExportedBalances = map[string]int64{}
	for line := range bytes.Lines(content) {
		var row struct {
			Key   string
			Value int64 `json:",string"`
		}
		w.requireNoError(json.Unmarshal(line, &row))
		feed.ExportedBalances[row.Key] = row.Value
	}
	return summary.Cursor
}

func (w *workload) startFeed(ctx context.Context, feed *Feed, cursor string, partitionCount uint32) {
	feed.Stored = map[string][]Change{}
	feed.Discarded = map[string][]Change{}
	var starts sync.WaitGroup
	for index := range partitionCount {
		request := &api.WatchRequest{Prefix: feed.Prefix, Cursor: cursor, WithSnapshot: feed.WithSnapshot, PartitionIndex: index, PartitionCount: partitionCount}
		starts.Go(func() {
			// These streams end at their first cursor, so a snapshot is continued from a cursor too.
			w.waitUntil(func() error {
				if request.Cursor != "" {
					return nil
				}
				return errors.Join(errors.New("the feed has no first cursor"), w.consumeStream(ctx, feed, request, 1))
			})
			w.consumers.Go(func() { w.consumeFeed(ctx, feed, request) })
		})
	}
	starts.Wait()
	feed.StartedAt = w.getTime()
	w.updateRecord(func() { w.record.Feeds = append(w.record.Feeds, feed) })
}

// consumeFeed continues request from its last cursor on random nodes. Its pauses leave the next changes in history files.
func (w *workload) consumeFeed(ctx context.Context, feed *Feed, request *api.WatchRequest) {
	for ctx.Err() == nil {
		err := w.consumeStream(ctx, feed, request, 1+rand.N(8))
		if errors.Is(err, driver.ErrWatchRefused) {
			w.t.Errorf("the feed %s: %v", feed.Name, err)
			return
		}
		if request.PartitionCount*2 <= maxPartitionCount && rand.N(4) == 0 {
			request.PartitionIndex *= 2
			request.PartitionCount *= 2
			second := &api.WatchRequest{Prefix: request.Prefix, Cursor: request.Cursor, PartitionIndex: request.PartitionIndex + 1, PartitionCount: request.PartitionCount}
			w.consumers.Go(func() { w.consumeFeed(ctx, feed, second) })
		}
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(pickRandom(100*time.Millisecond, 100*time.Millisecond, 3*time.Second))):
		}
	}
}

// consumeStream stores each cursor in request together with the changes before it, until it has cursorCount of them.
func (w *workload) consumeStream(ctx context.Context, feed *Feed, request *api.WatchRequest, cursorCount int) error {
	// The timeout ends a stream between two cursors, and one from a paused node.
	ctx, cancel := context.WithTimeout(ctx, time.Second+rand.N(10*time.Second))
	defer cancel()
	var unstored []*api.Change
	// moveChanges requires w.mutex.
	moveChanges := func(destination map[string][]Change) {
		for _, change := range unstored {
			destination[change.Key] = append(destination[change.Key], convertChange(change))
		}
		w.unstoredCount -= len(unstored)
		unstored = nil
	}
	defer w.updateRecord(func() { moveChanges(feed.Discarded) })
	return w.pickWatcher()(ctx, request, func(response *api.WatchResponse) bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.areFeedsStopped {
			return false
		}
		unstored = append(unstored, response.Changes...)
		w.unstoredCount += len(response.Changes)
		if response.Cursor != "" {
			moveChanges(feed.Stored)
			request.Cursor = response.Cursor
			request.WithSnapshot = false
			cursorCount--
		}
		return cursorCount > 0
	})
}

func (w *workload) pickWatcher() driver.Watcher {
	if w.scriptedWatcher != nil {
		return w.scriptedWatcher
	}
	node := w.pickEndpoint()
	return pickRandom(driver.GoClient{Client: w.store}.Watch, node.Connection.Watch, driver.NewJSONWatcher(node.Address, w.ID))
}

// stopFeeds requires the final statements. It first waits until the feeds have what they must, or leaves that violation to Check.
// A feed may also deliver the changes of a payment that began before it, so a complete feed can become incomplete again.
// The record therefore ends under the lock of its check, and only while no stream has a change that awaits its cursor.
func (w *workload) stopFeeds() {
	if w.cancelFeeds == nil {
		return
	}
	_ = cluster.WaitUntil(w.t.Context(), recoveryTimeout, func() (err error) {
		time.Sleep(400 * time.Millisecond) // A check of the whole record takes long.
		w.updateRecord(func() {
			w.areFeedsStopped = w.t.Failed() || w.unstoredCount == 0 && len(Check(&w.record)[FeedsHaveNoGap]) == 0
			if !w.areFeedsStopped {
				err = errors.New("a feed is incomplete")
			}
		})
		return err
	})
	w.cancelFeeds()
	w.consumers.Wait()
}

func (w *workload) countFeedChanges() (counts []string) {
	for _, feed := range w.record.Feeds {
		storedCount, discardedCount := 0, 0
		for name := range w.record.Keys {
			storedCount += len(feed.Stored[name])
			discardedCount += len(feed.Discarded[name])
		}
		counts = append(counts, fmt.Sprintf("%s: %d stored and %d discarded;", feed.Name, storedCount, discardedCount))
	}
	return counts
}
