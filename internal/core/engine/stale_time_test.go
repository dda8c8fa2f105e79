package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestFramesFromBeforePauseDoNotSetTimeBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var delayed []frame
	c.crash(1)
	c.intercept = func(sent frame) bool {
		if sent.to == 1 {
			delayed = append(delayed, sent)
		}
		return false
	}
	c.Advance(settleDelay)
	c.crash(allNodes...)
	c.Now += command.MaxRequestIDLead + time.Minute
	c.nodes[1].crashed, c.inFlight = false, delayed
	c.Advance(stepInterval)
	if result := c.WaitForResult(c.Submit(1, c.BuildPut("new"))); result.Refusal == command.RefusalClockSkew {
		t.Fatalf("a current request ID was refused: %s", result.Message)
	}
}

// A suspended machine's monotonic clock stops, so to its node all clocks seem to jump.
func TestRefusalDuringPendingClockJumpIsNotFinal(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setAllClockErrors(clockJump)
	c.Advance(time.Second)
	c.ExpectStatus(c.Submit(1, c.buildIncrementAhead(clockJump)), command.StatusUnavailable)
	c.ExpectStatus(c.Submit(1, c.buildIncrementAhead(2*clockJump)), command.StatusInvalid)
}

func TestResolveCancelsNoAppliedWriteAfterClockCorrection(t *testing.T) {
	t.Parallel()
	const correction = time.Minute
	c := startPaymentCluster(t)
	c.Advance(2 * retention)
	c.clusterMap.RequestRetention = 3 * idempotencyRetention
	c.shiftClocks(correction)
	c.Advance(15 * time.Second)
	resolve := c.buildResolve("applied", c.getUnixMs()+correction.Milliseconds())
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
	c.requireFirstSend()
	c.Advance(idempotencyRetention * 5 / 4)
	if result := c.WaitForResult(c.submitByKey(1, resolve)); result.Reason == command.ReasonCanceled {
		t.Fatal("Resolve answered canceled for a write that was applied")
	}
	c.Advance(c.clusterMap.RequestRetention - idempotencyRetention*5/4) // the retention starts once the correction counts
	c.waitForIdempotencyExpiry()
	c.expectReason(c.submitByKey(1, resolve), command.StatusNotFound, command.ReasonExpired)
}

// addDeadNodes doubles the nodes of the map.
func (c *cluster) addDeadNodes() {
	extended := *c.clusterMap
	extended.Version++
	for id := quorum.NodeID(nodeCount + 1); id <= 2*nodeCount; id++ {
		extended.Nodes = append(extended.Nodes, placement.Node{ID: id, Capacity: 1})
	}
	c.clusterMap = &extended
	c.sendMap(allNodes...)
}

func TestSlowMinorityAfterRestartCancelsNoAppliedWrite(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.addDeadNodes()
	c.shiftClocks(-2 * time.Minute)
	c.restartProcess(allNodes...)
	leader, resolve := c.WaitForLeader(allNodes...), c.buildResolve("applied", c.getUnixMs())
	c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("applied")), command.StatusOK)
	c.requireFirstSend()
	c.Advance(2 * idempotencyRetention)
	c.ExpectStatus(c.submitByKey(leader, resolve), command.StatusOK)
}

func TestFastMinorityMovesNoHorizon(t *testing.T) {
	t.Parallel()
	t.Run("undated key at version 4", func(t *testing.T) {
		c := startPaymentClusterAt(t, protocol.Version4)
		c.expectNoHorizonFromFastMinority(c.buildKeyedIncrement("applied"))
	})
	t.Run("dated key", func(t *testing.T) {
		c := startPaymentCluster(t)
		c.expectNoHorizonFromFastMinority(c.buildDatedIncrement("applied"))
	})
}

func (c *paymentCluster) expectNoHorizonFromFastMinority(write command.Command) {
	c.Advance(2 * retention)
	c.addDeadNodes()
	c.shiftClocks(clockJump)
	put := c.BuildPut("1")
	c.ExpectStatus(c.submitByKey(1, write), command.StatusOK)
	c.requireFirstSend()
	c.Advance(2 * idempotencyRetention)
	put.Key, put.RequestID = c.from, c.BuildWrite(command.Put).RequestID
	for range 2 {
		c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
		c.Advance(retention / 4)
	}
	c.expectReason(c.submitByKey(1, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
}

func TestOutcomesExpireWithHalfOfPeersDead(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.Advance(2 * retention)
	c.addDeadNodes()
	resolve := c.buildResolve("applied", c.getUnixMs())
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
	c.waitForIdempotencyExpiry()
	if count := c.getStatus(1).Store.OutcomeCount; count != 0 {
		t.Fatalf("%d outcomes of request IDs remain, expected 0", count)
	}
	c.expectReason(c.submitByKey(1, resolve), command.StatusNotFound, command.ReasonExpired)
}
