package payments

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/independent/driver"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// bankDebit is the change of buildCheckoutRecord's deposit on its first key.
var bankDebit = &api.Change{Key: "bank", Version: 10, Kind: "transfer_out", IdempotencyKey: "deposit", Metadata: "for deposit",
	Counterparty: "alice", Delta: -100, Balance: new(int64(-100))}

// runScriptedFeed starts a feed of prefix after every payment of buildCheckoutRecord has begun, and stops it at once.
// Like the feed "from now" of a restored cluster, it may therefore have any change of those payments, and need not.
func runScriptedFeed(t *testing.T, prefix string, watch driver.Watcher) (feed *Feed, violations []string) {
	synctest.Test(t, func(t *testing.T) {
		feed = &Feed{Name: "from now", Prefix: prefix, StartedAt: time.Hour, Stored: map[string][]Change{}, Discarded: map[string][]Change{}}
		w := &workload{testCluster: &testCluster{t: t}, record: *buildCheckoutRecord(), scriptedWatcher: watch}
		w.record.Feeds = []*Feed{feed}
		var ctx context.Context
		ctx, w.cancelFeeds = context.WithCancel(t.Context())
		// The greatest partition count keeps the consumer from splitting.
		w.consumers.Go(func() {
			w.consumeFeed(ctx, feed, &api.WatchRequest{Cursor: "start", PartitionCount: maxPartitionCount})
		})
		w.stopFeeds()
		violations = Check(&w.record)[FeedsHaveNoGap]
	})
	return feed, violations
}

func TestStopFeedsWaitsForCursorAfterDeliveredChange(t *testing.T) {
	feed, violations := runScriptedFeed(t, "bank", func(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
		if request.Cursor == "start" {
			handle(&api.WatchResponse{Changes: []*api.Change{bankDebit}})
		}
		select {
		case <-ctx.Done():
		case <-time.After(900 * time.Millisecond):
			handle(&api.WatchResponse{Cursor: "end"})
		}
		return nil
	})
	if len(violations) > 0 || len(feed.Stored["bank"]) != 1 {
		t.Errorf("the feed has stored %v with the violations %q, expected 1 change and no violation", feed.Stored, violations)
	}
}

func TestStopFeedsIgnoresResponseAfterLastCheck(t *testing.T) {
	_, violations := runScriptedFeed(t, "bank", func(ctx context.Context, _ *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
		<-ctx.Done()
		handle(&api.WatchResponse{Changes: []*api.Change{bankDebit}})
		return nil
	})
	if len(violations) > 0 {
		t.Errorf("the feed has the violations %q, expected none", violations)
	}
}

func TestStopFeedsLeavesLostChangeToCheck(t *testing.T) {
	isDelivered := false
	_, violations := runScriptedFeed(t, "bank", func(ctx context.Context, _ *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
		if isDelivered {
			handle(&api.WatchResponse{Cursor: "end"})
		} else {
			isDelivered = true
			handle(&api.WatchResponse{Changes: []*api.Change{bankDebit}})
		}
		<-ctx.Done()
		return nil
	})
	if len(violations) != 1 || !strings.Contains(violations[0], "once, and never again") {
		t.Errorf("the feed has the violations %q, expected that of the lost change", violations)
	}
}
