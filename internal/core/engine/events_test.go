package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/event"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// countEvents counts the events of a kind about subject whose detail contains text, on all of ids.
func (c *cluster) countEvents(kind event.Kind, subject quorum.NodeID, text string, ids ...quorum.NodeID) (count int) {
	for _, id := range ids {
		for _, summary := range c.nodes[id].engine.GetEvents().List(100) {
			if summary.Kind == kind && summary.Node == subject && strings.Contains(summary.Detail, text) {
				count += summary.Count
			}
		}
	}
	return count
}

func TestEventsNameTheFailedLeader(t *testing.T) {
	t.Parallel()
	c, survivors := startCluster(t, enablePlanner), allNodes[1:]
	c.crash(1)
	c.Advance(3 * time.Second)
	for kind, expected := range map[event.Kind]int{event.NodeFaulty: len(survivors), event.LeaderElected: len(c.clusterMap.Shards)} {
		if count := c.countEvents(kind, 1, "1 is down", survivors...); count != expected {
			t.Errorf("%d events of kind %v name node 1, expected %d", count, kind, expected)
		}
	}
	peers := c.nodes[2].engine.GetStatus().Peers
	if peer := peers[slices.IndexFunc(peers, func(peer engine.PeerStatus) bool { return peer.Node == 1 })]; peer.FaultDuration < 2*time.Second || peer.FaultDuration > 3*time.Second {
		t.Errorf("node 1 has been faulty for %v, expected 2 to 3 s", peer.FaultDuration)
	}

	c.start(1)
	c.Advance(time.Minute)
	if count := c.countEvents(event.NodeHealthy, 1, "", survivors...); count != len(survivors) {
		t.Errorf("%d nodes found node 1 healthy again, expected %d", count, len(survivors))
	}
	if count := c.countEvents(event.DiskRollback, 1, "", 1); count != 0 {
		t.Errorf("a restart caused %d rollback events", count)
	}
}

func TestUncommittedVoteChangeIsNoEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	table := c.getStatus(1).Table
	c.nodes[2].diskStalled, c.nodes[3].diskStalled, c.nodes[4].diskStalled = true, true, true
	if _, err := c.nodes[1].engine.ForceTable(dataShard, table); err != nil {
		t.Fatal(err)
	}
	c.Advance(50 * time.Millisecond)
	before := c.countEvents(event.VotesChanged, 0, "operator", 1)
	c.nodes[2].diskStalled, c.nodes[3].diskStalled, c.nodes[4].diskStalled = false, false, false
	c.Advance(settleDelay)
	if after := c.countEvents(event.VotesChanged, 0, "operator", 1); before != 0 || after != 1 {
		t.Errorf("%d events precede the commit and %d follow it, expected 0 and 1", before, after)
	}
}

func TestRollbackIsRecordedOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.replaceDisk(3, image)
	c.Advance(settleDelay)
	if count := c.countEvents(event.DiskRollback, 3, "older", 3); count != 1 {
		t.Errorf("node 3 recorded %d rollback events, expected 1", count)
	}
}

func TestHaltIsRecordedOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.nodes[3].engine.InspectReplica(dataShard).Halt("the reason")
	c.Put(1, "new")
	c.Advance(settleDelay)
	if count := c.countEvents(event.ReplicaStopped, 3, "the reason", 3); count != 1 {
		t.Errorf("node 3 recorded %d events of a stopped replica, expected 1", count)
	}
}
