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

func TestDatedKeysLeaveMemoryAndAreSettledAfterRebootBesideDeadNodes(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, clockJump} {
		c := startPaymentCluster(t, freezeEachRecord)
		leader := c.rebootBesideDeadNodes(clockError)
		increment := c.buildDatedIncrement("applied")
		first := c.ExpectStatus(c.submitByKey(leader, increment), command.StatusOK)
		c.requireFirstSend()
		c.Advance(3 * idempotencyRetention)
		if status := c.getStatus(leader).Archive; status.TailBytes != 0 || status.FileCount != 1 {
			t.Errorf("the archive is %+v, expected the record in a file", status)
		}
		if repeat := c.ExpectStatus(c.submitByKey(leader, increment), command.StatusOK); repeat.Version != first.Version {
			t.Errorf("the resend has version %d, expected %d", repeat.Version, first.Version)
		}
		c.expectReason(c.submitByKey(leader, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
	}
}

func TestUndatedKeysAreKeptAfterRebootBesideDeadNodes(t *testing.T) {
	t.Parallel()
	for version := protocol.Version4; version <= protocol.Latest; version++ {
		c := startPaymentClusterAt(t, version)
		leader := c.rebootBesideDeadNodes(-2 * time.Minute)
		resolve := c.buildResolve("applied", c.getUnixMs())
		c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("applied")), command.StatusOK)
		c.requireFirstSend()
		c.Advance(3 * idempotencyRetention)
		if count := c.getStatus(leader).Store.Payments.IdempotencyCount; count != 1 {
			t.Errorf("at version %d, the leader has %d idempotency keys, expected 1", version, count)
		}
		result := c.WaitForResult(c.submitByKey(leader, resolve))
		if result.Reason == command.ReasonCanceled {
			t.Errorf("at version %d, Resolve canceled an applied write", version)
		}
	}
}
