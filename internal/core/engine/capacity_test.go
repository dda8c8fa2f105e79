package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

var largeValue = strings.Repeat("x", command.MaxValueBytes)

func (c *cluster) deleteKey(leader quorum.NodeID) {
	c.T.Helper()
	deletion := c.BuildPut("")
	deletion.Kind = command.Delete
	c.ExpectStatus(c.Submit(leader, deletion), command.StatusOK)
}

func TestLimitedNodeLosesVotesAndRegainsThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	c.nodes[5].engine.SetResourceLimit("memory is low")
	c.WaitUntil("node 5 has no votes", func() bool { return c.getStatus(1).Table.GetVotes(5) == 0 && !c.getStatus(1).Changing })
	if reason := c.getStatus(1).Reason; !strings.Contains(reason, "5 is limited (memory or disk limit)") {
		t.Errorf("reason is %q, expected it to name the limit", reason)
	}
	for _, peer := range c.nodes[2].engine.GetStatus().Peers {
		if (peer.Verdict.State == health.Limited) != (peer.Node == 5) {
			t.Errorf("node %d is %v, expected only node 5 to be limited", peer.Node, peer.Verdict.State)
		}
	}
	members := []quorum.Member{{Node: 1, Votes: 1}, {Node: 2, Votes: 1}, {Node: 3, Votes: 1}, {Node: 4, Votes: 1}, {Node: 5, Votes: 1}}
	if _, err := c.nodes[1].engine.Reweight(dataShard, members); err == nil || !strings.Contains(err.Error(), "cannot gain votes") {
		t.Errorf("Reweight returned %v, expected a refusal of the votes of node 5", err)
	}
	c.Put(1, "new")
	c.nodes[5].engine.SetResourceLimit("")
	c.Advance(health.DefaultConfig().Probation)
	c.WaitUntil("node 5 has a vote", func() bool { return c.getStatus(1).Table.GetVotes(5) > 0 })
	c.expectEqualReplicas()
}

func TestFullShardLeaderIsIndependentOfTheLastLimitedNode(t *testing.T) {
	t.Parallel()
	leaders := map[quorum.NodeID]bool{}
	for _, last := range allNodes[1:] {
		c := startCluster(t, enablePlanner)
		for _, id := range allNodes {
			if id != last {
				c.nodes[id].engine.SetResourceLimit("memory is low")
				c.Advance(2 * time.Second)
			}
		}
		c.nodes[last].engine.SetResourceLimit("memory is low")
		c.Advance(5 * time.Second)
		settled := c.getStatus(last)
		leaders[settled.Leader] = true
		c.Advance(10 * time.Second)
		if status := c.getStatus(last); status.Term != settled.Term || status.Table.Epoch != settled.Table.Epoch {
			t.Errorf("last node %d: term and epoch went from %d and %d to %d and %d", last, settled.Term, settled.Table.Epoch, status.Term, status.Table.Epoch)
		}
		c.ExpectStatus(c.Submit(settled.Leader, c.BuildPut("new")), command.StatusExhausted)
		c.deleteKey(settled.Leader)
	}
	if len(leaders) != 1 {
		t.Errorf("the leaders were %v, expected the same node whichever reached its limit last", leaders)
	}
}

func TestLimitedNodeReceivesDeletes(t *testing.T) {
	t.Parallel()
	for name, missedCount := range map[string]int{"from the log": 0, "from a state copy": 100} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.Put(1, largeValue)
			c.Advance(settleDelay)
			c.nodes[5].engine.SetResourceLimit("memory is low")
			c.Advance(settleDelay)
			for range missedCount {
				c.Put(1, largeValue)
			}
			c.deleteKey(1)
			c.WaitUntil("node 5 has deleted the key", func() bool { return c.getStatus(5).Store.KeyCount == 0 })
			if count := c.nodes[5].engine.GetStatus().Counters.StateCopiesInstalled; (count > 0) != (missedCount > 0) {
				t.Errorf("node 5 installed %d state copies after %d missed writes", count, missedCount)
			}
		})
	}
}

func TestRejectedPutsDoNotStoreValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, largeValue)
	for range 100 {
		create := c.BuildPut("")
		create.Condition.Overwrite = false
		for range 2 {
			if result := c.ExpectStatus(c.Submit(1, create), command.StatusRejected); string(result.Value) != largeValue {
				t.Fatalf("the rejection has a value of %d bytes, expected %d", len(result.Value), len(largeValue))
			}
		}
	}
	c.expectEqualReplicas()
	if size := c.getStatus(5).Store.OutcomeBytes; size > 10<<10 {
		t.Fatalf("100 outcomes take %d bytes, expected at most 10 KiB", size)
	}
}

func TestLimitedNodeExpiresOutcomesOfRejectedPuts(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, largeValue)
	const rejectedCount = 20
	for range rejectedCount {
		create := c.BuildPut("")
		create.Condition.Overwrite = false
		c.ExpectStatus(c.Submit(1, create), command.StatusRejected)
	}
	c.Advance(settleDelay)
	if count := c.getStatus(5).Store.OutcomeCount; count < rejectedCount {
		t.Fatalf("node 5 has %d outcomes, expected at least %d", count, rejectedCount)
	}
	c.nodes[5].engine.SetResourceLimit("memory is low")
	c.WaitUntil("node 5 has no outcomes", func() bool { return c.getStatus(5).Store.OutcomeCount == 0 })
}

func TestLimitedNodeRecoversAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.start(5)
	c.nodes[5].engine.SetResourceLimit("memory is low")
	c.waitForRecovery(5)
}

func TestLimitedNodeRewritesCheckpointOfDeletedData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *engine.Options) { options.MinLogBytes = 1 << 20 })
	getCheckpointCount := func() uint64 { return c.nodes[5].engine.GetStatus().Counters.Checkpoints }
	for key := range 40 {
		put := c.BuildPut(largeValue)
		put.Key = []byte{'k', byte(key % 4)}
		c.ExpectStatus(c.Submit(1, put), command.StatusOK)
		c.Advance(50 * stepInterval)
	}
	c.nodes[5].engine.SetResourceLimit("disk is nearly full")
	c.Advance(settleDelay)
	countBefore := getCheckpointCount()
	for key := range 4 {
		deletion := c.BuildPut("")
		deletion.Kind, deletion.Key = command.Delete, []byte{'k', byte(key)}
		c.ExpectStatus(c.Submit(1, deletion), command.StatusOK)
	}
	c.Advance(2 * retention)
	if count := getCheckpointCount() - countBefore; count < 1 || count > 4 {
		t.Fatalf("node 5 wrote %d checkpoints after 4 deletes, expected 1 to 4", count)
	}
}

func TestHandoverEndsWhenNoPeerCanTakeOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.nodes[1].engine.BeginShutdown()
	if c.nodes[1].engine.IsHandoverDone() {
		t.Fatal("the handover is done although healthy peers can take over")
	}
	for _, id := range allNodes {
		c.nodes[id].engine.BeginShutdown()
	}
	c.Advance(200 * time.Millisecond)
	for _, id := range allNodes {
		if !c.nodes[id].engine.IsHandoverDone() {
			t.Errorf("node %d waits for a handover although every peer is shutting down", id)
		}
	}
}

func TestCreationIsFlushedOnlyAfterItsBatch(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.nodes[1].diskStalled = true
	c.sendMap(allNodes...)
	for _, expected := range []bool{false, true} {
		c.Advance(settleDelay)
		if isFlushed, err := c.nodes[1].engine.IsCreationFlushed(); isFlushed != expected || err != nil {
			t.Fatalf("IsCreationFlushed returned %t and %v, expected %t", isFlushed, err, expected)
		}
		c.nodes[1].diskStalled = false
	}
}

// A leader behind the cut link finds no write quorum with capacity, while a limited node finds one.
func TestLeadershipSettlesWhenNodesDisagreeOnCapacity(t *testing.T) {
	t.Parallel()
	for _, first := range allNodes {
		for _, second := range allNodes[first:] {
			c := startCluster(t, enablePlanner)
			others := slices.DeleteFunc(slices.Clone(allNodes), func(id quorum.NodeID) bool { return id == first || id == second })
			for _, id := range others[:2] {
				c.nodes[id].engine.SetResourceLimit("disk is nearly full")
			}
			c.Advance(3 * time.Second)
			c.IsCut[first][second], c.IsCut[second][first] = true, true
			c.Advance(5 * time.Second)
			settledTerm := c.getStatus(others[2]).Term
			c.Advance(5 * time.Second)
			if term := c.getStatus(others[2]).Term; term != settledTerm {
				t.Errorf("link from %d to %d cut, nodes %v limited: the term rose from %d to %d", first, second, others[:2], settledTerm, term)
			}
		}
	}
}
