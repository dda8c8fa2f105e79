package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func listNodesExcept(excluded ...quorum.NodeID) []quorum.NodeID {
	return slices.DeleteFunc(slices.Clone(allNodes), func(id quorum.NodeID) bool { return slices.Contains(excluded, id) })
}

func (c *cluster) limitNodes(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].engine.SetResourceLimit("disk is nearly full")
	}
}

// countElections advances by duration, and returns by how much the term of observer rose.
func (c *cluster) countElections(observer quorum.NodeID, duration time.Duration) uint64 {
	term := c.getStatus(observer).Term
	c.Advance(duration)
	return c.getStatus(observer).Term - term
}

func TestLeaderWithoutCapacityHandsOverAcrossCutLink(t *testing.T) {
	t.Parallel()
	for _, cut := range allNodes[1:] {
		for _, hub := range listNodesExcept(1, cut) {
			for _, isCutFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("node %d cut from 1, hub %d, cut first %t", cut, hub, isCutFirst), func(t *testing.T) {
					c := startCluster(t, enablePlanner)
					faults := []func(){
						func() { c.limitNodes(listNodesExcept(1, cut, hub)...) },
						func() { c.CutLinks(allNodes[:1], []quorum.NodeID{cut}) },
					}
					if isCutFirst {
						slices.Reverse(faults)
					}
					for _, inject := range faults {
						inject()
						c.Advance(3 * time.Second)
					}
					c.expectWriteWithin(time.Second, allNodes...)
					if count := c.countElections(hub, 25*time.Second); count != 0 {
						t.Fatalf("%d more elections followed, expected 0", count)
					}
					c.expectWriteWithin(time.Second, allNodes...)
				})
			}
		}
	}
}

// Nodes 1 and 3 each miss the limit of one node, so each takes the other for a leader with capacity.
func TestFullShardWithCutLinksSettles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	c.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{2})
	c.CutLinks([]quorum.NodeID{3}, []quorum.NodeID{4})
	c.Advance(time.Second)
	c.limitNodes(2, 4, 5)
	c.Advance(time.Minute)
	if count := c.countElections(5, time.Minute); count > 4 {
		t.Fatalf("%d elections in a minute, expected at most 4", count)
	}
}

// Only the hub reaches a write quorum, and it has missed writes. Node 1 leads at first.
func TestStaleHubIsElected(t *testing.T) {
	t.Parallel()
	for _, hub := range allNodes {
		for _, missedCount := range []int{1, 200} {
			for _, isolation := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
				t.Run(fmt.Sprintf("hub %d misses %d writes in %v", hub, missedCount, isolation), func(t *testing.T) {
					c, spokes := startCluster(t, enablePlanner), listNodesExcept(hub)
					c.Partition(hub)
					c.Submit(hub, c.BuildPut("uncommitted"))
					c.Advance(isolation)
					for range missedCount {
						c.Put(c.WaitForLeader(spokes...), "missed")
					}
					c.CutLinks(allNodes, allNodes)
					c.Advance(3 * time.Second)
					c.Heal()
					c.CutLinks(spokes, spokes)
					c.Advance(stepDownTimeout)
					c.expectValue("missed", hub)
					c.expectWriteWithin(time.Second, hub)
					if count := c.countElections(hub, 25*time.Second); count != 0 {
						t.Fatalf("%d more elections followed, expected 0", count)
					}
				})
			}
		}
	}
}

func TestIneligibleHubKeepsLeading(t *testing.T) {
	t.Parallel()
	c, spokes := startCluster(t, enablePlanner), listNodesExcept(1)
	c.CutLinks(spokes, spokes)
	c.Advance(time.Second)
	c.nodes[1].engine.SetUnreachable(true)
	if count := c.countElections(1, 5*time.Second); count != 0 {
		t.Fatalf("%d elections followed, expected 0", count)
	}
	c.Heal()
	c.WaitForLeader(spokes...)
}

// The spokes have room and form a write quorum, but only the hub can be elected, and a leader stores every write.
func TestLimitedHubRefusesNewData(t *testing.T) {
	t.Parallel()
	spokes := listNodesExcept(1)
	for name, repair := range map[string]func(*cluster){
		"links restored": func(c *cluster) { c.Heal() },
		"limit ended":    func(c *cluster) { c.nodes[1].engine.SetResourceLimit("") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, enablePlanner)
			c.CutLinks(spokes, spokes)
			c.Advance(time.Second)
			c.limitNodes(1)
			for range 20 {
				if count := c.countElections(1, time.Second); count != 0 {
					t.Fatalf("%d elections followed, expected 0", count)
				}
				if result := c.ExpectStatus(c.Submit(1, c.BuildPut("refused")), command.StatusExhausted); result.Refusal != command.RefusalResourceLimit {
					t.Fatalf("the refusal is %v, expected %v", result.Refusal, command.RefusalResourceLimit)
				}
			}
			c.expectValue("old", 1)
			c.deleteKey(1)
			repair(c)
			c.expectWriteWithin(time.Second, allNodes...)
		})
	}
}

func TestLimitedLeaderWithSuccessorRefusesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	c.limitNodes(1)
	for range 200 {
		c.Submit(1, c.BuildPut("new"))
		c.Advance(stepInterval)
	}
	c.WaitForLeader(listNodesExcept(1)...)
	for index, write := range c.Requests {
		if c.WaitForResult(write); write.Status == command.StatusExhausted {
			t.Fatalf("write %d was refused: %s", index, write.Message)
		}
	}
}
