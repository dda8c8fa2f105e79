package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
)

// sendLatestVersion gives the map with the latest protocol version to some nodes.
func (c *cluster) sendLatestVersion(ids ...quorum.NodeID) {
	if !c.clusterMap.Supports(protocol.Latest) {
		c.clusterMap = c.clusterMap.RaiseProtocolVersion(protocol.Latest)
	}
	c.sendMap(ids...)
}

func (c *cluster) expectStoreVersion(shard quorum.ShardID, expected protocol.Version, ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		_, view, err := c.nodes[id].engine.OpenView(shard)
		if err != nil {
			c.T.Fatalf("OpenView on node %d: %v", id, err)
		}
		view.Release()
		if view.GetVersion() != expected {
			c.T.Fatalf("shard %d on node %d is at protocol version %d, expected %d", shard, id, view.GetVersion(), expected)
		}
	}
}

func (c *cluster) expectCheckpointCount(expected uint64) {
	c.T.Helper()
	for _, id := range allNodes {
		if count := c.nodes[id].engine.GetStatus().Counters.Checkpoints; count != expected {
			c.T.Fatalf("node %d has written %d checkpoints, expected %d", id, count, expected)
		}
	}
}

func (c *cluster) getLogEnd(id quorum.NodeID) uint64 {
	return c.nodes[id].engine.InspectReplica(dataShard).Inspect().Last.Index
}

func (c *paymentCluster) buildAddToSource(delta int64) command.Command {
	add := c.BuildWrite(command.Add)
	add.Key = c.from
	add.Add = command.AddArguments{Delta: delta, MaxBalance: command.NoMaxBalance}
	return add
}

func (c *paymentCluster) buildLongHold(idempotencyKey string) command.Command {
	hold := c.buildPayment(command.Transfer, idempotencyKey)
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	return hold
}

// finishDelivery submits started, delivers its credit, and expects it to succeed.
func (c *paymentCluster) finishDelivery(started command.Command, leader quorum.NodeID) {
	c.T.Helper()
	c.credits = nil
	request := c.submitByKey(leader, started)
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(request, command.StatusOK)
	c.waitForSettlement(leader)
}

// TestNewClusterRunsNoLegacyCode, in test/mutation, also runs this.
func TestNewClusterStartsAtLatestVersion(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.SubmitToShard(1, quorum.SystemShard, c.BuildPut("map")), command.StatusOK)
	c.finishDelivery(c.buildPayment(command.Transfer, "transfer"), 1)
	c.ExpectStatus(c.submitByKey(1, c.buildLongHold("hold")), command.StatusOK)
	c.expectReason(c.submitByKey(1, c.buildPayment(command.Void, "missing")), command.StatusRejected, command.ReasonHoldNotFound)
	c.Advance(settleDelay)
	c.expectCheckpointCount(0)
	c.start(3, 4)
	c.waitForRecovery(allNodes...)
	c.finishDelivery(c.buildPayment(command.Capture, "hold"), 1)
	c.requireFirstSend()
	c.Advance(2 * idempotencyRetention)
	c.expectBalances(3, "40", "160")
	c.expectEqualReplicas()
	for shard := range quorum.ShardID(len(c.clusterMap.Shards)) {
		c.expectStoreVersion(shard, protocol.Latest, allNodes...)
	}
}

func TestIdleShardsSetVersionAndReplaceTheirCheckpoints(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	c.Advance(5 * time.Second)
	c.expectStoreVersion(sourceShard, protocol.Version4, allNodes...)
	c.expectCheckpointCount(0)
	c.sendLatestVersion(allNodes...)
	c.Advance(5 * time.Second)
	// The system shard has no entry that a checkpoint would replace.
	c.expectCheckpointCount(2)
	c.start(allNodes...)
	for shard := range quorum.ShardID(len(c.clusterMap.Shards)) {
		c.waitForRecovery(allNodes...)
		c.Advance(settleDelay)
		c.expectStoreVersion(shard, protocol.Latest, allNodes...)
	}
	c.expectCheckpointCount(0)
	c.expectBalances(1, "100", "100")
}

func TestRestartBeforeCheckpointOfVersionStillWritesIt(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	c.sendLatestVersion(1)
	c.WaitUntil("node 1 has applied the SetVersion", func() bool {
		return c.getStatus(1).AppliedIndex == c.getLogEnd(1) && c.getLogEnd(1) > c.getStatus(3).AppliedIndex
	})
	c.expectCheckpointCount(0)
	c.start(allNodes...)
	c.Advance(10 * time.Second)
	c.expectCheckpointCount(2)
	c.expectStoreVersion(sourceShard, protocol.Latest, allNodes...)
	c.expectEqualReplicas()
}

func TestLeaderWithOldMapWaitsForInheritedVersion(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	followers := allNodes[1:]
	for _, id := range followers {
		c.IsCut[id][1] = true
	}
	versionIndex := c.getLogEnd(1) + 1
	c.sendLatestVersion(1)
	c.WaitUntil("all followers have the SetVersion", func() bool {
		return min(c.getLogEnd(2), c.getLogEnd(3), c.getLogEnd(4), c.getLogEnd(5)) >= versionIndex
	})
	c.Advance(5 * stepInterval)
	c.crash(1)
	var leader quorum.NodeID
	c.WaitUntil("a follower leads", func() bool {
		for _, id := range followers {
			if c.nodes[id].engine.InspectReplica(dataShard).IsLeader() {
				leader = id
			}
		}
		return leader != 0
	})
	for _, id := range followers {
		c.nodes[id].flushDelay = 20 * stepInterval
	}
	if c.getStatus(leader).AppliedIndex >= versionIndex {
		t.Fatal("the SetVersion was applied before the election")
	}
	logEnd := c.getLogEnd(leader)
	add := c.submitByKey(leader, c.buildAddToSource(1))
	for ; c.getStatus(leader).AppliedIndex < versionIndex; c.Advance(stepInterval) {
		if c.getLogEnd(leader) > logEnd {
			t.Fatal("the leader has logged a write before it applied the SetVersion in its log")
		}
	}
	c.ExpectStatus(add, command.StatusOK)
	c.Advance(settleDelay)
	c.expectStoreVersion(sourceShard, protocol.Latest, followers...)
}

func TestVersionThatIsLostWithItsLeaderIsLoggedAgain(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	c.Partition(1)
	c.sendLatestVersion(1)
	expectedEnd := c.getLogEnd(1) + 1
	add := c.buildAddToSource(1)
	refused := c.submitByKey(1, add)
	c.Advance(5 * stepInterval)
	if c.getLogEnd(1) != expectedEnd {
		t.Fatalf("the log of node 1 ends at %d, expected %d: a SetVersion and no write", c.getLogEnd(1), expectedEnd)
	}
	c.ExpectStatus(refused, command.StatusUnavailable)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.ExpectStatus(c.submitByKey(leader, add), command.StatusOK)
	c.Heal()
	c.expectEqualReplicas()
	c.expectStoreVersion(sourceShard, protocol.Version4, allNodes...)
	c.handOver(leader, 1)
	c.ExpectStatus(c.submitByKey(1, add), command.StatusOK)
	c.expectEqualReplicas()
	c.expectStoreVersion(sourceShard, protocol.Latest, allNodes...)
	c.expectBalances(1, "101", "100")
}

func TestStateCopyCarriesVersion(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4, func(options *engine.Options) { options.RetainedLogBytes = 1 << 10 })
	c.Partition(5)
	c.Advance(3 * time.Second)
	add := c.buildAddToSource(1)
	c.ExpectStatus(c.submitByKey(1, add), command.StatusOK)
	c.sendLatestVersion(1, 2, 3, 4)
	large := c.BuildPut(largeValue)
	large.Key = c.findKey("large", sourceShard)
	c.ExpectStatus(c.submitByKey(1, large), command.StatusOK)
	c.Advance(settleDelay)
	c.Heal()
	c.WaitUntil("node 1 has sent a state copy", func() bool { return c.nodes[1].engine.GetStatus().Counters.StateCopiesSent > 0 })
	c.expectEqualReplicas()
	c.expectStoreVersion(sourceShard, protocol.Latest, 5)
	c.handOver(1, 5)
	c.ExpectStatus(c.submitByKey(5, add), command.StatusOK)
	c.expectBalances(5, "101", "100")
}

func TestPaymentsOutlastVersionAndRestart(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	hold := c.buildLongHold("hold")
	first := c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "transfer"))
	credit := c.takeCredit()
	// The source is at the latest version, and the destination is not.
	c.sendLatestVersion(1)
	c.Advance(50 * stepInterval)
	c.expectStoreVersion(sourceShard, protocol.Latest, 1)
	c.expectStoreVersion(destinationShard, protocol.Version4, destinationLeader)
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(transfer, command.StatusOK)
	c.Advance(settleDelay)
	c.start(3, 4)
	c.sendLatestVersion(allNodes...)
	c.waitForRecovery(allNodes...)
	c.handOver(1, 3)
	if repeat := c.ExpectStatus(c.submitByKey(3, hold), command.StatusOK); repeat.Version != first.Version {
		t.Fatalf("the resent hold has version %d, expected %d", repeat.Version, first.Version)
	}
	c.finishDelivery(c.buildPayment(command.Capture, "hold"), 3)
	c.expectBalances(3, "40", "160")
	c.expectEqualReplicas()
}

func TestRestoreOutlastsVersion(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.clusterMap.ProtocolVersion = protocol.Version4
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	row := c.BuildWrite(command.Import)
	row.Value = []byte("restored")
	row.Import = command.ImportArguments{BackupID: 1, Create: true}
	first := c.ExpectStatus(c.Submit(1, row), command.StatusOK)
	c.sendLatestVersion(allNodes...)
	if repeat := c.ExpectStatus(c.Submit(1, row), command.StatusOK); repeat.Version != first.Version {
		t.Fatalf("the resent row has version %d, expected %d", repeat.Version, first.Version)
	}
	c.expectStoreVersion(dataShard, protocol.Latest, 1)
	c.ExpectStatus(c.Submit(1, c.BuildPut("early")), command.StatusUnavailable)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreFinish)), command.StatusOK)
	c.expectValue("restored", allNodes...)
	c.Put(1, "new")
	c.expectEqualReplicas()
}
