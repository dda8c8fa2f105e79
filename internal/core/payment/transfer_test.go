package payment_test

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var maxBalanceText = strconv.FormatInt(math.MaxInt64, 10)

func TestTransferIsAllOrNothing(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewCluster(t, 4, map[string]int64{"a": 100, "b": -5, "full": math.MaxInt64})
		c.PutValue("text", "hello")
		for from, expected := range map[string]string{"missing": "not_found", "text": "not_a_number", "b": "below_min_balance"} {
			c.ExpectOutcome(identify(kvtest.BuildTransfer(from, "a", 1, 0)), expected)
		}
		for to, expected := range map[string]string{
			"b": "applied", "missing": "destination_not_found", "text": "destination_not_a_number", "full": "destination_overflow",
		} {
			transfer := identify(kvtest.BuildTransfer("a", to, 3, 0))
			c.ExpectOutcome(transfer, "transfer_pending")
			c.ExpectOutcome(transfer, "transfer_pending")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, transfer, 0), "transfer_pending")
			add := kvtest.BuildAdd("a", 1)
			add.RequestID, add.Flags = transfer.RequestID, transfer.Flags
			c.ExpectOutcome(add, "reused")
			c.DeliverTransfers()
			c.ExpectOutcome(transfer, expected)
			c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, transfer, 0), expected)
		}
		c.ExpectValues("a", "97", "b", "-2", "missing", "", "text", "hello", "full", maxBalanceText)
	})
}

func TestRepeatedCreditKeepsItsAnswer(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 100})
	c.Execute(kvtest.WithKey("refused", kvtest.BuildTransfer("a", "b", 1, 0)))
	refused := c.BuildCredit(c.ListTransfers()[0])
	c.ExpectOutcome(refused, "destination_not_found")
	c.PutValue("b", "0")
	c.ExpectOutcome(refused, "destination_not_found")
	c.DeliverTransfers()
	c.Execute(kvtest.WithKey("credited", kvtest.BuildTransfer("a", "b", 10, 0)))
	credit := c.BuildCredit(c.ListTransfers()[0])
	c.ExpectOutcome(credit, "applied")
	c.ExpectOutcome(credit, "applied")
	c.ExpectOutcome(refused, "expired") // below the floor that credit carried
	c.ExpectValues("a", "90", "b", "10")
}

func TestTransitIsBounded(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 1 << 20, "b": 0})
	for number := range command.MaxLinkTransfers {
		c.ExpectOutcome(kvtest.WithKey(fmt.Sprint(number), kvtest.BuildTransfer("a", "b", 1, 0)), "transfer_pending")
	}
	excess := kvtest.WithKey("excess", kvtest.BuildTransfer("a", "b", 1, 0))
	c.ExpectOutcome(excess, "transit_limit")
	if stats := c.Shards[0].Stats().Payments; stats.TransitCount != command.MaxLinkTransfers || stats.TransitAmount != command.MaxLinkTransfers {
		t.Fatalf("stats = %+v, expected %d transfers of 1", stats, command.MaxLinkTransfers)
	}
	c.DeliverTransfers()
	c.ExpectOutcome(excess, "transfer_pending")
}

func TestFullLinksLeaveAReserveFromVersion3(t *testing.T) {
	const fullLinkCount = payment.MaxShardTransfers / command.MaxLinkTransfers
	c := &kvtest.Cluster{T: t}
	for range fullLinkCount + 1 {
		c.Shards = append(c.Shards, kvtest.NewLegacyShard())
	}
	c.PutValue("a", "1000000")
	transferCount := 0
	expectTransfers := func(destination quorum.ShardID, count int, expected string) {
		t.Helper()
		to := "b"
		for c.FindShardID([]byte(to)) != destination {
			to += "b"
		}
		for range count {
			transferCount++
			c.ExpectOutcome(kvtest.WithKey(fmt.Sprint(transferCount), kvtest.BuildTransfer("a", to, 1, 0)), expected)
		}
	}
	for index := range quorum.ShardID(fullLinkCount) {
		expectTransfers(index+1, command.MaxLinkTransfers, "transfer_pending")
	}
	expectTransfers(fullLinkCount+1, 1, "transit_limit")
	c.StampShards()
	expectTransfers(fullLinkCount+1, payment.ReservedLinkTransfers, "transfer_pending")
	expectTransfers(fullLinkCount+1, 1, "transit_limit")
}

func TestLateOutcomeOutlivesRequestID(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	transfer := kvtest.BuildTransfer("a", "b", 1, 0)
	transfer.RequestID = command.BuildRequestID(kvtest.StartMs, 0, 1)
	c.Execute(transfer)
	c.Shards[0].Execute(command.ExpireArguments{HorizonMs: kvtest.StartMs + 5000}.BuildCommand())
	c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, transfer, 0), "transfer_pending")
	c.DeliverTransfers()
	c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, transfer, 0), "applied")
}

func TestHoldClosesOnce(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewCluster(t, 4, map[string]int64{"a": 100, "b": 0})
		captured, voided, expired := identify(kvtest.BuildTransfer("a", "b", 30, 5000)), identify(kvtest.BuildTransfer("a", "b", 20, 5000)), identify(kvtest.BuildTransfer("a", "b", 10, 5000))
		for _, hold := range []command.Command{captured, voided, expired, captured} {
			c.ExpectOutcome(hold, "applied")
		}
		c.AdvanceClock(4999)
		c.ExpectValues("a", "40", "b", "0")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, captured, 31), "amount_exceeds_hold")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, captured, 25), "transfer_pending")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, captured, 25), "transfer_pending")
		c.DeliverTransfers()
		for range 2 {
			c.ExpectOutcome(kvtest.DeriveCommand(command.Void, voided, 0), "applied")
			c.AdvanceClock(1)
			c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, captured, 25), "applied")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, captured, 0), "reused")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Void, captured, 0), "hold_captured")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, voided, 0), "hold_voided")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, expired, 0), "hold_expired")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Void, expired, 0), "hold_expired")
			c.ExpectOutcome(expired, "applied")
			c.ExpectValues("a", "75", "b", "25")
		}
	})
}

func TestHoldOutlivesRetention(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 10*kvtest.RetentionMs))
	c.ExpectOutcome(hold, "applied")
	c.AdvanceClock(5 * kvtest.RetentionMs)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	c.AdvanceClock(kvtest.RetentionMs - 1)
	c.ExpectOutcome(hold, "applied")
	c.ExpectValues("a", "100")
}

func TestCaptureBeforeHoldCancelsIt(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewCluster(t, 1, map[string]int64{"a": 100, "b": 0})
		hold := identify(kvtest.BuildTransfer("a", "b", 30, 5000))
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, hold, 0), "hold_not_found")
		c.ExpectOutcome(hold, "canceled")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, hold, 0), "hold_not_found")
		c.ExpectValues("a", "100", "b", "0")
	})
}

func TestChangedSourceLosesNoMoney(t *testing.T) {
	for name, returnMoney := range map[string]func(c *kvtest.Cluster, hold command.Command){
		"void":   func(c *kvtest.Cluster, hold command.Command) { c.Execute(kvtest.DeriveCommand(command.Void, hold, 0)) },
		"expiry": func(c *kvtest.Cluster, _ command.Command) { c.AdvanceClock(5000) },
		"refused capture": func(c *kvtest.Cluster, hold command.Command) {
			c.Execute(kvtest.DeriveCommand(command.Capture, hold, 10))
			c.DeliverTransfers()
		},
	} {
		for _, value := range []string{"", "text", maxBalanceText} {
			t.Run(name+"/"+value, func(t *testing.T) {
				c, hold := kvtest.NewCluster(t, 1, map[string]int64{"a": 100}), kvtest.WithKey("hold", kvtest.BuildTransfer("a", "missing", 30, 5000))
				c.ExpectOutcome(hold, "applied")
				if value == "" {
					c.Execute(kvtest.WithKey("delete", command.Command{
						Kind: command.Delete, Key: hold.Key,
						Condition: command.Condition{Overwrite: true},
					}))
					returnMoney(c, hold)
					c.ExpectValues("a", "30")
					return
				}
				c.PutValue("a", value)
				returnMoney(c, hold)
				c.AdvanceClock(payment.MaxRefundRetryMs)
				if stats := c.Shards[0].Stats().Payments; stats.HeldAmount != 30 || stats.DeferredRefundCount == 0 {
					t.Fatalf("stats = %+v, expected a deferred refund of 30", stats)
				}
				c.PutValue("a", "1")
				c.AdvanceClock(payment.MaxRefundRetryMs)
				c.ExpectValues("a", "31")
			})
		}
	}
}

func TestSettlementKeepsSharedTransferIntact(t *testing.T) {
	for name, share := range map[string]func(*kvtest.Shard) *payment.Transfer{
		"view":    func(s *kvtest.Shard) *payment.Transfer { return s.OpenView().Payments.GetTransfers()[0] },
		"find":    func(s *kvtest.Shard) *payment.Transfer { return s.GetPayments().FindTransfer(1, 0) },
		"iterate": func(s *kvtest.Shard) *payment.Transfer { return slices.Collect(s.GetPayments().IterateTransfers)[0] },
		"pending": func(s *kvtest.Shard) *payment.Transfer {
			pending, _ := s.GetPayments().GetPendingTransfer()
			return pending
		},
		"lookup": func(s *kvtest.Shard) *payment.Transfer {
			resolve := kvtest.WithKey("order", command.Command{Kind: command.Resolve, Key: []byte("from")})
			_, pending := s.GetPayments().FindWriteState(&resolve, command.Check{})
			return pending
		},
	} {
		s := kvtest.NewShard()
		s.OverwriteKey([]byte("from"), []byte("100"))
		transfer := kvtest.WithKey("order", kvtest.BuildTransfer("from", "to", 7, 0))
		transfer.ShardCount = 1
		s.Execute(transfer)
		shared := share(s)
		s.Execute(command.Command{Kind: command.Settle, Value: command.AppendSettlement(nil, command.Delivery{Peer: 1})})
		if s.GetPayments().CountTransfers() != 0 || shared.Amount != 7 || string(shared.To) != "to" {
			t.Errorf("%s: after its settlement the transfer is %+v, expected 7 to the key to", name, shared)
		}
	}
}
