package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
)

func setMaxLinkBytes(maxBytes int64) func(*engine.Options) {
	return func(options *engine.Options) { options.MaxLinkBytes = maxBytes }
}

// The test delivers no credit, so each payment completes only by the two-phase commit.
func TestPaymentsBeyondLinkLimitCollectVotes(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Latest, setMaxLinkBytes(0))
	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	capture := c.submitByKey(1, c.buildPayment(command.Capture, "hold"))
	c.expectCompletion(1, "40", "160")
	c.ExpectStatus(transfer, command.StatusOK)
	c.ExpectStatus(capture, command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Transfer, "a")), command.StatusOK)
	c.expectCompletion(1, "40", "160")
}

func TestShardAtLinkLimitKeepsUsingItsLinks(t *testing.T) {
	t.Parallel()
	const oneLinkPerReplicaBytes = 3 * 260
	c := startPaymentClusterAt(t, protocol.Latest, setMaxLinkBytes(oneLinkPerReplicaBytes))
	for _, idempotencyKey := range []string{"a", "b"} {
		transfer := c.submitByKey(1, c.buildPayment(command.Transfer, idempotencyKey))
		credit := c.takeCredit()
		credit.complete(c.deliverCredit(credit))
		c.ExpectStatus(transfer, command.StatusOK)
		c.waitForSettlement(1)
	}
	local := c.buildPayment(command.Transfer, "local")
	local.Transfer.Destination = c.findKey("local", sourceShard)
	c.submitByKey(1, local)
	c.takeStep(command.Prepare)
}

func TestLinkLimitNeedsVersion6(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5, setMaxLinkBytes(0))
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(transfer, command.StatusOK)
}
