package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/engine"
	"bunting.example/wqkv/internal/quorum"
)

func (c *cluster) buildIncrement() command.Command {
	add := c.buildPut("")
	add.Kind, add.Overwrite, add.Delta, add.MaxBalance = command.Add, false, 1, command.NoMaxBalance
	return add
}

func TestOneWrongClockNeitherExpiresRequestsNorAppliesThemTwice(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, wrong := range []quorum.NodeID{1, 4} {
		for _, clockError := range []time.Duration{year, -year} {
			t.Run(fmt.Sprintf("node %d off by %v", wrong, clockError), func(t *testing.T) {
				c := startCluster(t)
				c.put(1, "0")
				first := c.buildIncrement()
				c.expectStatus(c.submit(1, first), command.StatusOK)
				c.nodes[wrong].clockErrorMs = clockError.Milliseconds()
				c.advance(2 * time.Second)
				c.expectStatus(c.submit(1, first), command.StatusOK)

				// After a restart, the node has heard no other clock yet.
				c.start(allNodes...)
				leader := c.waitForLeader(allNodes...)
				c.advance(time.Second)
				c.expectStatus(c.submit(leader, first), command.StatusOK)
				c.nodes[wrong].clockErrorMs = 0
				c.expectStatus(c.submit(leader, c.buildIncrement()), command.StatusOK)
				c.expectValue("2", allNodes...)
			})
		}
	}
}

func TestExpiredRequestIsNotAppliedAgainWhenAllClocksGoBack(t *testing.T) {
	c := startCluster(t)
	c.put(1, "0")
	increment := c.buildIncrement()
	c.expectStatus(c.submit(1, increment), command.StatusOK)
	startedAt := c.now
	for c.getStatus(1).Store.OutcomeCount > 0 {
		if c.advance(time.Second); c.now-startedAt > 10*retention {
			t.Fatal("the outcomes did not expire")
		}
	}
	c.expectStatus(c.submit(1, increment), command.StatusExpired)

	for _, id := range allNodes {
		c.nodes[id].clockErrorMs = (startedAt - c.now).Milliseconds()
	}
	c.start(allNodes...)
	c.expectStatus(c.submit(c.waitForLeader(allNodes...), increment), command.StatusExpired)
	c.expectValue("1", 1)
}

func TestRequestIDFromFutureIsRefused(t *testing.T) {
	c := startCluster(t)
	put := c.buildPut("refused")
	put.RequestID = command.BuildRequestID(c.getUnixMs()+time.Hour.Milliseconds(), 0, 0)
	c.expectStatus(c.submit(1, put), command.StatusInvalid)
	c.put(1, "new")
}

func TestRequestOverAdmissionLimitIsRefusedAtOnce(t *testing.T) {
	for name, configure := range map[string]func(*engine.Options){
		"MaxPendingRequests": func(options *engine.Options) { options.MaxPendingRequests = 2 },
		"MaxPendingBytes":    func(options *engine.Options) { options.MaxPendingBytes = 50 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, configure)
			for range 3 {
				admitted := []*request{c.submit(1, c.buildPut("admitted")), c.submit(1, c.buildPut("admitted"))}
				for _, refused := range []*request{c.submit(1, c.buildPut("refused")), c.submit(1, getCommand)} {
					if refused.responseCount != 1 || refused.Status != command.StatusExhausted {
						t.Fatalf("got %d responses with status %v, expected resource_exhausted at once", refused.responseCount, refused.Status)
					}
				}
				for _, write := range admitted {
					c.expectStatus(write, command.StatusOK)
				}
				c.expectValue("admitted", 1)
			}
		})
	}
}

func TestFailedRequestsReleaseTheirAdmission(t *testing.T) {
	c := startCluster(t)
	c.partition(1)
	for range 30 {
		c.submit(1, c.buildPut("failed"))
		c.submit(1, getCommand)
		c.advance(50 * stepInterval)
	}
	c.advance(3 * time.Second)
	for _, submitted := range c.requests {
		c.waitForResult(submitted)
	}
	if count := c.nodes[1].engine.GetStatus().PendingRequests; count != 0 {
		t.Fatalf("%d requests are pending, expected 0", count)
	}
}

func TestLimitedNodeHandsOverAndWritesContinue(t *testing.T) {
	c := startCluster(t)
	c.nodes[1].engine.SetResourceLimit("memory is low")
	leader := c.waitForLeader(2, 3, 4, 5)
	c.put(leader, "new")
	// The limited node no longer receives the log, so it passes reads to a replica that does.
	c.expectValue("new", c.expectStatus(c.submit(1, getCommand), command.StatusRedirect).Leader)

	// After a power loss, the quorum needs the limited node too.
	c.start(allNodes...)
	c.nodes[1].engine.SetResourceLimit("memory is low")
	c.put(c.waitForLeader(2, 3, 4, 5), "newer")
	c.nodes[1].engine.SetResourceLimit("")
	c.expectEqualReplicas()
}

func TestLimitedNodeReceivesNoNewDataUntilLimitEnds(t *testing.T) {
	c := startCluster(t)
	c.nodes[5].engine.SetResourceLimit("memory is low")
	c.advance(settleDelay)
	last := c.getStatus(5).Last
	// This passes both the lag at which a member catches up by itself and the lag at which it needs a snapshot.
	for range 2 * c.options.RetainedLogBytes / command.MaxValueBytes {
		c.put(1, strings.Repeat("x", command.MaxValueBytes))
		c.advance(20 * stepInterval)
	}
	if c.advance(settleDelay); c.getStatus(5).Last != last {
		t.Fatalf("the limited node is at %v, expected it to stay at %v", c.getStatus(5).Last, last)
	}
	c.nodes[5].engine.SetResourceLimit("")
	c.expectEqualReplicas()
}

func TestLimitedQuorumRefusesNewDataAndServesTheRest(t *testing.T) {
	c := startCluster(t)
	for _, id := range allNodes[2:] {
		c.nodes[id].engine.SetResourceLimit("disk is nearly full")
	}
	c.advance(settleDelay)
	c.expectStatus(c.submit(1, c.buildPut("refused")), command.StatusExhausted)
	c.expectValue("old", allNodes...)
	c.expectStatus(c.submitToShard(1, quorum.SystemShard, c.buildPut("cluster map")), command.StatusOK)
	deletion := c.buildPut("")
	deletion.Kind = command.Delete
	c.expectStatus(c.submit(1, deletion), command.StatusOK)

	c.nodes[3].engine.SetResourceLimit("")
	c.advance(settleDelay)
	c.put(1, "new")
}
