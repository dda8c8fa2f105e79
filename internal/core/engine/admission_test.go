package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *cluster) buildIncrement() command.Command {
	add := c.BuildPut("")
	add.Kind, add.Condition.Overwrite, add.Add.Delta, add.Add.MaxBalance = command.Add, false, 1, command.NoMaxBalance
	return add
}

func TestOneWrongClockNeitherExpiresRequestsNorAppliesThemTwice(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, wrong := range []quorum.NodeID{1, 4} {
		for _, clockError := range []time.Duration{year, -year} {
			t.Run(fmt.Sprintf("node %d off by %v", wrong, clockError), func(t *testing.T) {
				c := startCluster(t)
				c.Put(1, "0")
				first := c.buildIncrement()
				c.ExpectStatus(c.Submit(1, first), command.StatusOK)
				c.nodes[wrong].clockErrorMs = clockError.Milliseconds()
				c.Advance(2 * time.Second)
				c.ExpectStatus(c.Submit(1, first), command.StatusOK)

				// After a restart, the node has heard no other clock yet.
				c.start(allNodes...)
				leader := c.WaitForLeader(allNodes...)
				c.Advance(time.Second)
				c.ExpectStatus(c.Submit(leader, first), command.StatusOK)
				c.nodes[wrong].clockErrorMs = 0
				c.ExpectStatus(c.Submit(leader, c.buildIncrement()), command.StatusOK)
				c.expectValue("2", allNodes...)
			})
		}
	}
}

func TestExpiredRequestIsNotAppliedAgainWhenAllClocksGoBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "0")
	increment := c.buildIncrement()
	c.ExpectStatus(c.Submit(1, increment), command.StatusOK)
	startedAt := c.Now
	for c.getStatus(1).Store.OutcomeCount > 0 {
		if c.Advance(time.Second); c.Now-startedAt > 10*retention {
			t.Fatal("the outcomes did not expire")
		}
	}
	c.ExpectStatus(c.Submit(1, increment), command.StatusExpired)

	for _, id := range allNodes {
		c.nodes[id].clockErrorMs = (startedAt - c.Now).Milliseconds()
	}
	c.start(allNodes...)
	c.ExpectStatus(c.Submit(c.WaitForLeader(allNodes...), increment), command.StatusExpired)
	c.expectValue("1", 1)
}

func TestRequestIDFromFutureIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	put := c.BuildPut("refused")
	put.RequestID = command.BuildRequestID(c.getUnixMs()+time.Hour.Milliseconds(), 0, 0)
	c.ExpectStatus(c.Submit(1, put), command.StatusInvalid)
	c.Put(1, "new")
}

func TestRequestOverAdmissionLimitIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*engine.Options){
		"MaxPendingRequests": func(options *engine.Options) { options.MaxPendingRequests = 2 },
		"MaxPendingBytes":    func(options *engine.Options) { options.MaxPendingBytes = 50 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, configure)
			for range 3 {
				admitted := []*scripted.Request{c.Submit(1, c.BuildPut("admitted")), c.Submit(1, c.BuildPut("admitted"))}
				for _, refused := range []*scripted.Request{c.Submit(1, c.BuildPut("refused")), c.Submit(1, scripted.BuildGet())} {
					if !refused.IsAnswered || refused.Status != command.StatusExhausted {
						t.Fatalf("answered=%t with status %v, expected resource_exhausted at once", refused.IsAnswered, refused.Status)
					}
				}
				for _, write := range admitted {
					c.ExpectStatus(write, command.StatusOK)
				}
				c.expectValue("admitted", 1)
			}
		})
	}
}

func TestShardThatFillsAdmissionLimitBlocksNoOtherShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *engine.Options) { options.MaxPendingRequests = 2 })
	c.Submit(1, c.BuildPut("admitted"))
	c.Submit(1, c.BuildPut("admitted"))
	other := c.SubmitToShard(1, quorum.SystemShard, c.BuildPut("within the reserve"))
	c.ExpectStatus(c.SubmitToShard(1, quorum.SystemShard, c.BuildPut("over the reserve")), command.StatusExhausted)
	c.ExpectStatus(other, command.StatusOK)
}

func TestWaitingGetsCountLessTowardAdmissionLimit(t *testing.T) {
	t.Parallel()
	const maxPendingRequests = 2
	c := startCluster(t, func(options *engine.Options) { options.MaxPendingRequests = maxPendingRequests })
	c.Put(1, "stored")
	for range 2 {
		var admitted []*scripted.Request
		for range maxPendingRequests * shard.RequestWeight {
			admitted = append(admitted, c.Submit(1, scripted.BuildGet()))
		}
		c.ExpectStatus(c.Submit(1, scripted.BuildGet()), command.StatusExhausted)
		for _, read := range admitted {
			c.ExpectStatus(read, command.StatusOK)
		}
	}
}

func TestFailedRequestsReleaseTheirAdmission(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(1)
	for range 30 {
		c.Submit(1, c.BuildPut("failed"))
		c.Submit(1, scripted.BuildGet())
		c.Advance(50 * stepInterval)
	}
	c.Advance(3 * time.Second)
	for _, submitted := range c.Requests {
		c.WaitForResult(submitted)
	}
	if count := c.nodes[1].engine.GetStatus().PendingRequests; count != 0 {
		t.Fatalf("%d requests are pending, expected 0", count)
	}
}

func TestLimitedNodeHandsOverAndWritesContinue(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.nodes[1].engine.SetResourceLimit("memory is low")
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Put(leader, "new")
	// The limited node no longer receives the log, so it passes reads to a replica that does.
	c.expectValue("new", c.ExpectStatus(c.Submit(1, scripted.BuildGet()), command.StatusRedirect).Leader)

	// After a power loss, the quorum needs the limited node too.
	c.start(allNodes...)
	c.nodes[1].engine.SetResourceLimit("memory is low")
	c.Put(c.WaitForLeader(2, 3, 4, 5), "newer")
	c.nodes[1].engine.SetResourceLimit("")
	c.expectEqualReplicas()
}

func TestLimitedNodeReceivesNoNewDataUntilLimitEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.nodes[5].engine.SetResourceLimit("memory is low")
	c.Advance(settleDelay)
	last := c.getStatus(5).Last
	// This passes both the lag at which a member catches up by itself and the lag at which it needs a state copy.
	for range 2 * c.options.RetainedLogBytes / command.MaxValueBytes {
		c.Put(1, strings.Repeat("x", command.MaxValueBytes))
		c.Advance(20 * stepInterval)
	}
	if c.Advance(settleDelay); c.getStatus(5).Last != last {
		t.Fatalf("the limited node is at %v, expected it to stay at %v", c.getStatus(5).Last, last)
	}
	c.nodes[5].engine.SetResourceLimit("")
	c.expectEqualReplicas()
}

func TestLimitedQuorumRefusesNewDataAndServesTheRest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, id := range allNodes[2:] {
		c.nodes[id].engine.SetResourceLimit("disk is nearly full")
	}
	c.Advance(settleDelay)
	c.ExpectStatus(c.Submit(1, c.BuildPut("refused")), command.StatusExhausted)
	c.expectValue("old", allNodes...)
	c.ExpectStatus(c.SubmitToShard(1, quorum.SystemShard, c.BuildPut("cluster map")), command.StatusOK)
	deletion := c.BuildPut("")
	deletion.Kind = command.Delete
	c.ExpectStatus(c.Submit(1, deletion), command.StatusOK)

	c.nodes[3].engine.SetResourceLimit("")
	c.Advance(settleDelay)
	c.Put(1, "new")
}
