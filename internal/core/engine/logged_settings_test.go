package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
)

// setSetting is `wqkv settings set --confirm`, whose map reaches only the nodes with ids.
func (c *paymentCluster) setSetting(name, value string, ids ...quorum.NodeID) {
	c.T.Helper()
	next, err := c.clusterMap.ChangeSettings(map[string]string{name: value}, true)
	if err != nil {
		c.T.Fatal(err)
	}
	next.NoteRetentionEnd(c.clusterMap, c.getUnixMs())
	c.clusterMap = next
	c.sendMap(ids...)
}

func startSettingsCluster(t *testing.T, configure ...func(*engine.Options)) *paymentCluster {
	c := startPaymentClusterAt(t, protocol.Version6, configure...)
	c.setSetting("history_retention", "720h", allNodes...)
	c.Advance(settleDelay)
	return c
}

func (c *paymentCluster) expectRecordCount(id quorum.NodeID, expected int) {
	c.T.Helper()
	c.Advance(settleDelay)
	if records := c.listTailRecords(id, sourceShard); len(records) != expected {
		c.T.Fatalf("node %d has %d records, expected %d", id, len(records), expected)
	}
}

func TestShardThatMissesOffDeletesItsHistoryOnce(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t, enableFrequentCheckpoints)
	c.incrementSource(1, 2)
	c.setSetting("history_retention", "off")
	c.setSetting("history_retention", "720h", allNodes...)
	c.expectRecordCount(3, 0)
	c.incrementSource(1, 30)
	c.restartProcess(allNodes...)
	c.waitForRecovery(allNodes...)
	c.setSetting("history_retention", "721h", allNodes...)
	c.expectRecordCount(3, 30)
	c.expectEqualReplicas()
}

func TestLeaderWithOnlyTheMapOfOffKeepsNewHistory(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	c.setSetting("history_retention", "off", 2, 3, 4, 5)
	c.setSetting("history_retention", "720h", 1)
	c.incrementSource(1, 2)
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.incrementSource(leader, 1)
	c.expectRecordCount(leader, 3)
}

// The first writes reach the new leader before it has applied the settings.
func TestLeaderWithOlderMapStaysReadOnly(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	c.setSetting("read_only", "true", 1)
	if !c.getStatus(1).HasPendingSettings {
		t.Fatal("the leader confirms settings that it has not committed")
	}
	c.WaitUntil("the settings are committed", func() bool { return !c.getStatus(1).HasPendingSettings })
	c.crash(1)
	for c.FindLeader(2, 3, 4, 5) == 0 {
		for _, id := range allNodes[1:] {
			c.submitByKey(id, c.buildAddToSource(1))
		}
		c.Advance(stepInterval)
	}
	leader := c.FindLeader(2, 3, 4, 5)
	checkCluster{c}.expectRefusal(c.submitByKey(leader, c.buildAddToSource(1)), command.StatusUnavailable, command.RefusalReadOnly)
	c.expectBalances(leader, "100", "100")
}

func TestLeaderWithOlderMapKeepsLongerRetentions(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t, freezeEachRecord)
	c.setSetting("idempotency_retention", "5s", allNodes...)
	c.setSetting("request_retention", "5s", allNodes...)
	c.setSetting("idempotency_retention", "1h", 1)
	c.setSetting("request_retention", "1h", 1)
	writes := []command.Command{c.buildDatedIncrement("dated"), c.buildAddToSource(10)}
	for _, write := range writes {
		c.ExpectStatus(c.submitByKey(1, write), command.StatusOK)
	}
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Advance(20 * time.Second)
	c.sendMap(2, 3, 4, 5)
	for _, write := range writes {
		c.ExpectStatus(c.submitByKey(leader, write), command.StatusOK)
	}
	c.expectBalances(leader, "111", "100")
}

func TestRolledBackMapRecoversTheSettingsOfAShard(t *testing.T) {
	t.Parallel()
	for name, lostChangeCount := range map[string]int{"equal revisions": 1, "a higher revision": 3} {
		t.Run(name, func(t *testing.T) {
			c := startSettingsCluster(t)
			rolledBack := *c.clusterMap
			for _, retention := range []string{"off", "721h", "off"}[:lostChangeCount] {
				c.setSetting("history_retention", retention, allNodes...)
			}
			c.Advance(settleDelay)
			rolledBack.Version = c.clusterMap.Version // the engines of this test cannot lose their maps
			c.clusterMap = &rolledBack
			c.setSetting("history_retention", "730h", allNodes...)
			c.Advance(settleDelay)
			logged, found := c.nodes[1].engine.FindSupersedingSettings()
			if !found || !c.getStatus(1).HasPendingSettings {
				t.Fatal("the leader confirms a map whose settings its shard ignores")
			}
			c.clusterMap = c.clusterMap.RecoverSettings(logged)
			c.sendMap(allNodes...)
			c.incrementSource(1, 1)
			c.expectRecordCount(3, 1)
			if c.getStatus(1).HasPendingSettings || c.clusterMap.HistoryRetention != 730*time.Hour {
				t.Fatalf("the settings are %+v, expected a confirmed history_retention of 730h", c.clusterMap.Settings)
			}
		})
	}
}

func TestLeaderWithOlderMapUsesConfirmedDefaultAsset(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	c.convertToAccount(destinationLeader, c.to)
	hold := c.buildPayment(command.Transfer, "a")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.setSetting("default_asset", "USD", destinationLeader)
	hasPendingSettings := func() bool {
		status, _ := c.nodes[destinationLeader].engine.GetShardStatus(destinationShard)
		return status.HasPendingSettings
	}
	if !hasPendingSettings() {
		t.Fatal("the leader confirms a default_asset that it has not committed")
	}
	c.WaitUntil("default_asset is committed", func() bool { return !hasPendingSettings() })
	c.crash(destinationLeader)
	capture := c.submitByKey(1, c.buildPayment(command.Capture, "a"))
	credit := c.takeCredit()
	var answer command.Result
	c.WaitUntil("a leader with the older map answers the credit", func() bool {
		for _, id := range []quorum.NodeID{1, 3, 4, 5} {
			answer = c.WaitForResult(c.SubmitToShard(id, destinationShard, credit.Command))
			if answer.Status.IsDefinite() {
				return true
			}
		}
		return false
	})
	credit.complete(answer)
	c.ExpectStatus(capture, command.StatusOK)
	c.expectBalances(3, "70", "130")
}

func TestShorterHistoryRetentionActsAtOnce(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	for range 3 {
		c.incrementSource(1, 1)
		c.Advance(settleDelay)
	}
	c.Advance(20 * time.Second)
	c.incrementSource(1, 1)
	c.setSetting("history_retention", "10s", allNodes...)
	c.expectRecordCount(3, 1)
}

func TestShardThatMissesAShorterRetentionAppliesItUntilItsEnd(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clockError    time.Duration
		expectedCount int
	}{
		"right clocks": {expectedCount: 2},
		// The retention seems to last until the shard learns of it.
		"the end is dated a day late": {clockError: 24 * time.Hour, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSettingsCluster(t)
			c.incrementSource(1, 1)
			c.Advance(15 * time.Second)
			c.incrementSource(1, 1)
			c.setSetting("history_retention", "10s")
			c.setSetting("history_retention", "720h")
			c.clusterMap.EndedHistoryRetention.EndUnixMs += test.clockError.Milliseconds()
			c.Advance(15 * time.Second)
			c.incrementSource(1, 1)
			c.sendMap(allNodes...)
			c.expectRecordCount(3, test.expectedCount)
			c.Advance(15 * time.Second)
			c.setSetting("read_only", "true", allNodes...)
			c.expectRecordCount(3, test.expectedCount)
			c.expectEqualReplicas()
		})
	}
}
