package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func (c *paymentCluster) buildDatedIncrement(idempotencyKey string) command.Command {
	increment := c.buildKeyedIncrement(idempotencyKey)
	increment.FirstSentMs = c.getUnixMs()
	return increment
}

// rebootBesideDeadNodes leaves the nodes without an agreed time, and returns the leader.
func (c *paymentCluster) rebootBesideDeadNodes(clockError time.Duration) quorum.NodeID {
	c.addDeadNodes()
	c.shiftClocks(clockError)
	c.restartProcess(allNodes...)
	return c.WaitForLeader(allNodes...)
}

func (c *paymentCluster) expectKeyCount(id quorum.NodeID, expected int64) {
	c.T.Helper()
	count := c.getStatus(id).Store.Payments.IdempotencyCount
	if count != expected {
		c.T.Fatalf("node %d has %d idempotency keys, expected %d", id, count, expected)
	}
}

func TestResendAfterRetentionIsRefusedByEveryLeader(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	increment := c.buildDatedIncrement("order")
	first := c.ExpectStatus(c.submitByKey(1, increment), command.StatusOK)
	c.waitForIdempotencyExpiry()
	c.ExpectStatus(c.submitByKey(1, increment), command.StatusExpired)
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.ExpectStatus(c.submitByKey(leader, increment), command.StatusExpired)
	next := c.ExpectStatus(c.submitByKey(leader, c.buildDatedIncrement("next order")), command.StatusOK)
	if next.Balance != first.Balance+1 {
		t.Errorf("the balance is %d, expected %d", next.Balance, first.Balance+1)
	}
}

func TestDatedKeysExpireAfterRebootBesideDeadNodes(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, clockJump} {
		c := startPaymentCluster(t)
		leader := c.rebootBesideDeadNodes(clockError)
		increment := c.buildDatedIncrement("applied")
		c.ExpectStatus(c.submitByKey(leader, increment), command.StatusOK)
		c.Advance(3 * idempotencyRetention)
		c.expectKeyCount(leader, 0)
		c.ExpectStatus(c.submitByKey(leader, increment), command.StatusExpired)
		c.expectReason(c.submitByKey(leader, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
	}
}

func TestUndatedKeysExpireAfterRebootBesideDeadNodesAndAreNotCanceled(t *testing.T) {
	t.Parallel()
	for version, expectedCount := range map[protocol.Version]int64{protocol.Version4: 1, protocol.Version5: 0} {
		c := startPaymentClusterAt(t, version)
		leader := c.rebootBesideDeadNodes(-2 * time.Minute)
		resolve := c.buildResolve("applied", c.getUnixMs())
		c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("applied")), command.StatusOK)
		c.Advance(3 * idempotencyRetention)
		c.expectKeyCount(leader, expectedCount)
		result := c.WaitForResult(c.submitByKey(leader, resolve))
		if result.Reason == command.ReasonCanceled {
			t.Errorf("at version %d, Resolve canceled an applied write", version)
		}
	}
}
