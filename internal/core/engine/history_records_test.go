package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func (c *paymentCluster) changeHistoryRetention(retention time.Duration, ids ...quorum.NodeID) {
	c.changeSettings(func(settings *placement.Settings) { settings.HistoryRetention = retention }, ids...)
}

// listTailRecords returns the records that a node has of a shard without files, or nil if its history is off.
func (c *paymentCluster) listTailRecords(id quorum.NodeID, shard quorum.ShardID) []history.Record {
	c.T.Helper()
	_, view, err := c.nodes[id].engine.OpenView(shard)
	if err != nil {
		c.T.Fatalf("OpenView on node %d: %v", id, err)
	}
	defer view.Release()
	if !view.History.IsEnabled() {
		return nil
	}
	return kvtest.HistoryFiles{}.ReadAfter(&view.History, 0)
}

// expectNewestRecord requires that record has kind, and a time between sinceMs and now.
func (c *paymentCluster) expectNewestRecord(id quorum.NodeID, shard quorum.ShardID, kind history.Kind, sinceMs int64) {
	c.T.Helper()
	c.Advance(settleDelay)
	records := c.listTailRecords(id, shard)
	if len(records) == 0 {
		c.T.Fatalf("shard %d has no record, expected a %v", shard, kind)
	}
	if newest := records[len(records)-1]; newest.Kind != kind || newest.TimeMs < sinceMs || newest.TimeMs > c.getUnixMs() {
		c.T.Fatalf("the newest record is a %v at %d, expected a %v from %d to %d", newest.Kind, newest.TimeMs, kind, sinceMs, c.getUnixMs())
	}
}

func TestEveryRecordHasTheTimeOfItsEntry(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	// The write arrives before the leader has acted on the map.
	c.changeHistoryRetention(time.Hour, allNodes...)
	startMs := c.getUnixMs()
	add := c.BuildWrite(command.Add)
	add.Key = c.from
	add.Add = command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance}
	c.ExpectStatus(c.submitByKey(1, add), command.StatusOK)
	c.expectNewestRecord(3, sourceShard, history.KindAdd, startMs)

	c.Advance(time.Second)
	startMs = c.getUnixMs()
	c.finishDelivery(c.buildPayment(command.Transfer, "paid"), 1)
	c.expectNewestRecord(3, destinationShard, history.KindTransferIn, startMs)

	refused := c.buildPayment(command.Transfer, "refused")
	refused.Transfer.Destination = c.findKey("missing", destinationShard)
	request := c.submitByKey(1, refused)
	credit := c.takeCredit()
	c.Advance(100 * time.Millisecond)
	startMs = c.getUnixMs()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(request, command.StatusRejected)
	c.expectNewestRecord(3, sourceShard, history.KindRefund, startMs)

	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = 1000
	startMs = c.getUnixMs()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.Advance(2 * time.Second)
	c.expectNewestRecord(3, sourceShard, history.KindHoldExpired, startMs+1000)
	c.expectEqualReplicas()
	if records := c.listTailRecords(1, quorum.SystemShard); records != nil {
		t.Fatalf("the system shard has %d records, expected no history", len(records))
	}
}

func TestLeaderWithOldMapKeepsHistory(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	c.changeHistoryRetention(time.Hour, 1)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("first")), command.StatusOK)
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Advance(time.Second)
	startMs := c.getUnixMs()
	c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("second")), command.StatusOK)
	c.expectNewestRecord(leader, sourceShard, history.KindAdd, startMs)
	if records := c.listTailRecords(leader, sourceShard); len(records) != 2 {
		t.Fatalf("the shard has %d records, expected 2", len(records))
	}
}

func TestHistoryExpiresByElapsedTime(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	c := startPaymentClusterAt(t, protocol.Version5)
	c.changeHistoryRetention(retention, allNodes...)
	put := c.BuildPut("1")
	put.Key = c.from
	c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
	written := c.listTailRecords(1, sourceShard)
	c.Advance(time.Second)
	for _, id := range allNodes {
		c.nodes[id].clockErrorMs = (24 * time.Hour).Milliseconds()
	}
	c.Advance(retention - 2*time.Second)
	isSame := func(a, b history.Record) bool { return a.Position == b.Position }
	if records := c.listTailRecords(1, sourceShard); len(written) != 1 || !slices.EqualFunc(records, written, isSame) {
		t.Fatalf("%d of %d records remain before the end of the retention, expected 1", len(records), len(written))
	}
	c.Advance(3 * time.Second)
	if records := c.listTailRecords(1, sourceShard); len(records) != 0 {
		t.Fatalf("%d records remain after the retention", len(records))
	}
	c.expectEqualReplicas()
}
