package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

func TestUnreachableNodeLeadsOnlyOnceReachable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	const longerThanProbation = 3 * time.Minute
	c.nodes[1].engine.SetUnreachable(true)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	for end := c.Now + longerThanProbation; c.Now < end; c.Advance(10 * stepInterval) {
		if c.getStatus(1).IsLeader {
			t.Fatalf("the unreachable node leads at %v", c.Now)
		}
	}
	c.nodes[1].engine.SetUnreachable(false)
	c.Advance(longerThanProbation)
	c.WaitForLeader(1)
}

// A descriptor shortage can affect all nodes at once, while their clients stay connected.
func TestShardServesWhileAllNodesAreUnreachable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	ids := []quorum.NodeID{1, 2, 3, 4, 5}
	for _, id := range ids {
		c.nodes[id].engine.SetUnreachable(true)
	}
	c.Advance(time.Second)
	leader := c.WaitForLeader(ids...)
	term := c.getStatus(leader).Term
	c.Advance(time.Minute)
	if current := c.getStatus(leader).Term; current != term {
		t.Fatalf("the term rose from %d to %d, expected no election", term, current)
	}
	c.Put(leader, "first")
	c.Partition(leader)
	c.Put(c.WaitForLeader(slices.DeleteFunc(ids, func(id quorum.NodeID) bool { return id == leader })...), "second")
}

func TestUnconfirmedAddressEndsLeadershipUnlessPartitioned(t *testing.T) {
	t.Parallel()
	const checkDuration = 4 * time.Second
	c := startCluster(t)
	c.CutLinks(allNodes, allNodes)
	c.Advance(500 * time.Millisecond)
	c.Heal()
	c.Advance(time.Second)
	leader := c.WaitForLeader(allNodes...)
	for _, expected := range []bool{true, false} {
		c.nodes[leader].engine.NoteUnconfirmedAddress(checkDuration)
		if c.Advance(checkDuration); c.getStatus(leader).IsLeader != expected {
			t.Fatalf("IsLeader is %t at %v, expected %t", !expected, c.Now, expected)
		}
	}
}

func TestLateAddressCheckKeepsLeaderIfAllLinksAreSlow(t *testing.T) {
	t.Parallel()
	const checkDuration = 4 * time.Second
	c := startCluster(t)
	var delay time.Duration
	delayed := map[time.Duration][]frame{}
	c.intercept = func(sent frame) bool {
		delayed[c.Now+delay] = append(delayed[c.Now+delay], sent)
		return true
	}
	advanceTime := func(duration time.Duration) {
		for range duration / stepInterval {
			c.inFlight = append(c.inFlight, delayed[c.Now]...)
			c.Advance(stepInterval)
		}
	}
	for delay < 400*time.Millisecond {
		delay += 10 * time.Millisecond
		advanceTime(500 * time.Millisecond)
	}
	advanceTime(5 * checkDuration)
	leader := c.FindLeader(allNodes...)
	c.nodes[leader].engine.NoteUnconfirmedAddress(checkDuration)
	if advanceTime(2 * checkDuration); !c.getStatus(leader).IsLeader {
		t.Fatalf("node %d has lost its leadership", leader)
	}
}
