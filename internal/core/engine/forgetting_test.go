package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// requireFirstSend lets idempotency_retention take effect. Below protocol version 5 it needs no such setting.
func (c *paymentCluster) requireFirstSend() {
	if c.clusterMap.Supports(protocol.Version5) && !c.clusterMap.RequiresFirstSend {
		c.changeSettings(func(settings *placement.Settings) { settings.RequiresFirstSend = true }, allNodes...)
	}
}

func (c *paymentCluster) expectFirstOutcome(write command.Command, first command.Result) {
	c.T.Helper()
	if repeat := c.ExpectStatus(c.submitByKey(1, write), command.StatusOK); repeat.Version != first.Version {
		c.T.Fatalf("the resend has version %d, expected that of its first outcome, %d", repeat.Version, first.Version)
	}
}

func TestNothingExpiresWhileUndatedWritesAreAccepted(t *testing.T) {
	t.Parallel()
	for version := protocol.Version5; version <= protocol.Latest; version++ {
		c := startPaymentClusterAt(t, version)
		undated := c.buildKeyedIncrement("order")
		first := c.ExpectStatus(c.submitByKey(1, undated), command.StatusOK)
		c.Advance(2 * idempotencyRetention)
		c.expectFirstOutcome(undated, first)
		c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("next order")), command.StatusOK)
		c.waitForIdempotencyExpiry()
		c.expectFirstSendRefusal(1, undated)
	}
}

func TestUpgradedShardThatHasForgottenKeyRefusesUndatedWrites(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4)
	undated := c.buildKeyedIncrement("order")
	c.ExpectStatus(c.submitByKey(1, undated), command.StatusOK)
	c.waitForIdempotencyExpiry()
	c.sendLatestVersion(allNodes...)
	c.expectFirstSendRefusal(1, undated)

	// It accepts no undated write, so its retention continues without the setting.
	dated := c.buildDatedIncrement("next order")
	c.ExpectStatus(c.submitByKey(1, dated), command.StatusOK)
	c.Advance(2 * idempotencyRetention)
	c.ExpectStatus(c.submitByKey(1, dated), command.StatusExpired)
	c.expectEqualReplicas()
}

func TestRetentionStartsAgainAfterUnlimited(t *testing.T) {
	t.Parallel()
	// In the second case the shard misses the period without a limit.
	for _, receivers := range [][]quorum.NodeID{allNodes, nil} {
		c := startPaymentCluster(t)
		setRetention := func(retention string, ids ...quorum.NodeID) {
			next, err := c.clusterMap.ChangeSettings(map[string]string{"idempotency_retention": retention, "require_first_sent_at": "true"}, true)
			if err != nil {
				t.Fatal(err)
			}
			c.clusterMap = next
			c.sendMap(ids...)
		}
		setRetention(idempotencyRetention.String(), allNodes...)
		write := c.buildDatedIncrement("order")
		first := c.ExpectStatus(c.submitByKey(1, write), command.StatusOK)
		c.Advance(idempotencyRetention / 2)
		setRetention("unlimited", receivers...)
		if receivers != nil {
			c.Advance(2 * idempotencyRetention)
		}
		setRetention(idempotencyRetention.String(), allNodes...)
		c.Advance(idempotencyRetention)
		c.expectFirstOutcome(write, first)
		c.waitForIdempotencyExpiry()
		c.expectEqualReplicas()
	}
}
