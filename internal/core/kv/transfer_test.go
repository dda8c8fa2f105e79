package kv

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

var maxBalanceText = strconv.FormatInt(math.MaxInt64, 10)

func TestTransferIsAllOrNothing(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 4, map[string]int64{"a": 100, "b": -5, "full": math.MaxInt64})
		c.putValue("text", "hello")
		for from, expected := range map[string]string{"missing": "not_found", "text": "not_a_number", "b": "below_min_balance"} {
			c.expectOutcome(identify(buildTransfer(from, "a", 1, 0)), expected)
		}
		for to, expected := range map[string]string{
			"b": "applied", "missing": "destination_not_found", "text": "destination_not_a_number", "full": "destination_overflow",
		} {
			transfer := identify(buildTransfer("a", to, 3, 0))
			c.expectOutcome(transfer, "transfer_pending")
			c.expectOutcome(transfer, "transfer_pending")
			c.expectOutcome(deriveCommand(command.Resolve, transfer, 0), "transfer_pending")
			add := buildAdd("a", 1)
			add.RequestID, add.Flags = transfer.RequestID, transfer.Flags
			c.expectOutcome(add, "reused")
			c.deliverTransfers()
			c.expectOutcome(transfer, expected)
			c.expectOutcome(deriveCommand(command.Resolve, transfer, 0), expected)
		}
		c.expectValues("a", "97", "b", "-2", "missing", "", "text", "hello", "full", maxBalanceText)
	})
}

func TestRepeatedCreditKeepsItsAnswer(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 100})
	c.execute(withKey("refused", buildTransfer("a", "b", 1, 0)))
	refused := c.buildCredit(c.listTransfers()[0])
	c.expectOutcome(refused, "destination_not_found")
	c.putValue("b", "0")
	c.expectOutcome(refused, "destination_not_found")
	c.deliverTransfers()
	c.execute(withKey("credited", buildTransfer("a", "b", 10, 0)))
	credit := c.buildCredit(c.listTransfers()[0])
	c.expectOutcome(credit, "applied")
	c.expectOutcome(credit, "applied")
	c.expectOutcome(refused, "expired") // below the floor that credit carried
	c.expectValues("a", "90", "b", "10")
}

func TestTransitIsBounded(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 1 << 20, "b": 0})
	for number := range command.MaxLinkTransfers {
		c.expectOutcome(withKey(fmt.Sprint(number), buildTransfer("a", "b", 1, 0)), "transfer_pending")
	}
	excess := withKey("excess", buildTransfer("a", "b", 1, 0))
	c.expectOutcome(excess, "transit_limit")
	if stats := c.shards[0].Stats().Payments; stats.TransitCount != command.MaxLinkTransfers || stats.TransitAmount != command.MaxLinkTransfers {
		t.Fatalf("stats = %+v, expected %d transfers of 1", stats, command.MaxLinkTransfers)
	}
	c.deliverTransfers()
	c.expectOutcome(excess, "transfer_pending")
}

func TestFullLinksLeaveAReserveFromVersion3(t *testing.T) {
	const fullLinkCount = maxShardTransfers / command.MaxLinkTransfers
	c := &testCluster{t: t}
	for range fullLinkCount + 1 {
		c.shards = append(c.shards, newTestShard())
	}
	c.putValue("a", "1000000")
	transferCount := 0
	expectTransfers := func(destination quorum.ShardID, count int, expected string) {
		t.Helper()
		to := "b"
		for c.findShardID([]byte(to)) != destination {
			to += "b"
		}
		for range count {
			transferCount++
			c.expectOutcome(withKey(fmt.Sprint(transferCount), buildTransfer("a", to, 1, 0)), expected)
		}
	}
	for index := range quorum.ShardID(fullLinkCount) {
		expectTransfers(index+1, command.MaxLinkTransfers, "transfer_pending")
	}
	expectTransfers(fullLinkCount+1, 1, "transit_limit")
	c.stampShards()
	expectTransfers(fullLinkCount+1, reservedLinkTransfers, "transfer_pending")
	expectTransfers(fullLinkCount+1, 1, "transit_limit")
}

func TestLateOutcomeOutlivesRequestID(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	transfer := buildTransfer("a", "b", 1, 0)
	transfer.RequestID = command.BuildRequestID(testStartMs, 0, 1)
	c.execute(transfer)
	c.shards[0].execute(command.ExpireArguments{HorizonMs: testStartMs + 5000}.BuildCommand())
	c.expectOutcome(deriveCommand(command.Resolve, transfer, 0), "transfer_pending")
	c.deliverTransfers()
	c.expectOutcome(deriveCommand(command.Resolve, transfer, 0), "applied")
}

func TestHoldClosesOnce(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 4, map[string]int64{"a": 100, "b": 0})
		captured, voided, expired := identify(buildTransfer("a", "b", 30, 5000)), identify(buildTransfer("a", "b", 20, 5000)), identify(buildTransfer("a", "b", 10, 5000))
		for _, hold := range []command.Command{captured, voided, expired, captured} {
			c.expectOutcome(hold, "applied")
		}
		c.advanceClock(4999)
		c.expectValues("a", "40", "b", "0")
		c.expectOutcome(deriveCommand(command.Capture, captured, 31), "amount_exceeds_hold")
		c.expectOutcome(deriveCommand(command.Capture, captured, 25), "transfer_pending")
		c.expectOutcome(deriveCommand(command.Capture, captured, 25), "transfer_pending")
		c.deliverTransfers()
		for range 2 {
			c.expectOutcome(deriveCommand(command.Void, voided, 0), "applied")
			c.advanceClock(1)
			c.expectOutcome(deriveCommand(command.Capture, captured, 25), "applied")
			c.expectOutcome(deriveCommand(command.Capture, captured, 0), "reused")
			c.expectOutcome(deriveCommand(command.Void, captured, 0), "hold_captured")
			c.expectOutcome(deriveCommand(command.Capture, voided, 0), "hold_voided")
			c.expectOutcome(deriveCommand(command.Capture, expired, 0), "hold_expired")
			c.expectOutcome(deriveCommand(command.Void, expired, 0), "hold_expired")
			c.expectOutcome(expired, "applied")
			c.expectValues("a", "75", "b", "25")
		}
	})
}

func TestHoldOutlivesRetention(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	hold := withKey("hold", buildTransfer("a", "b", 30, 10*testRetentionMs))
	c.expectOutcome(hold, "applied")
	c.advanceClock(5 * testRetentionMs)
	c.expectOutcome(hold, "applied")
	c.expectOutcome(deriveCommand(command.Void, hold, 0), "applied")
	c.advanceClock(testRetentionMs - 1)
	c.expectOutcome(hold, "applied")
	c.expectValues("a", "100")
}

func TestCaptureBeforeHoldCancelsIt(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0})
		hold := identify(buildTransfer("a", "b", 30, 5000))
		c.expectOutcome(deriveCommand(command.Capture, hold, 0), "hold_not_found")
		c.expectOutcome(hold, "canceled")
		c.expectOutcome(deriveCommand(command.Capture, hold, 0), "hold_not_found")
		c.expectValues("a", "100", "b", "0")
	})
}

func TestChangedSourceLosesNoMoney(t *testing.T) {
	for name, returnMoney := range map[string]func(c *testCluster, hold command.Command){
		"void":   func(c *testCluster, hold command.Command) { c.execute(deriveCommand(command.Void, hold, 0)) },
		"expiry": func(c *testCluster, _ command.Command) { c.advanceClock(5000) },
		"refused capture": func(c *testCluster, hold command.Command) {
			c.execute(deriveCommand(command.Capture, hold, 10))
			c.deliverTransfers()
		},
	} {
		for _, value := range []string{"", "text", maxBalanceText} {
			t.Run(name+"/"+value, func(t *testing.T) {
				c, hold := newTestCluster(t, 1, map[string]int64{"a": 100}), withKey("hold", buildTransfer("a", "missing", 30, 5000))
				c.expectOutcome(hold, "applied")
				if value == "" {
					c.execute(withKey("delete", command.Command{
						Kind: command.Delete, Key: hold.Key,
						Condition: command.Condition{Overwrite: true},
					}))
					returnMoney(c, hold)
					c.expectValues("a", "30")
					return
				}
				c.putValue("a", value)
				returnMoney(c, hold)
				c.advanceClock(maxRefundRetryMs)
				if stats := c.shards[0].Stats().Payments; stats.HeldAmount != 30 || stats.DeferredRefundCount == 0 {
					t.Fatalf("stats = %+v, expected a deferred refund of 30", stats)
				}
				c.putValue("a", "1")
				c.advanceClock(maxRefundRetryMs)
				c.expectValues("a", "31")
			})
		}
	}
}
