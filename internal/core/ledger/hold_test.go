package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func buildHold(idempotencyKey string) command.Command {
	hold := kvtest.BuildPayment(idempotencyKey, 1000, leg("alice", "shop", 50), leg("bob", "shop", 20), leg("alice", "fees", 2))
	hold.Transfer.ClockMs = 1
	hold.Transfer.ExpiresAtMs = kvtest.StartMs + 1000
	return hold
}

func buildCapture(t *testing.T, hold command.Command, amounts ...int64) command.Command {
	capture := kvtest.DeriveCommand(command.Capture, hold, 0)
	if len(amounts) > 0 {
		if err := capture.SetLegAmounts(amounts); err != nil {
			t.Fatal(err)
		}
	}
	return capture
}

func openHold(t *testing.T) (*kvtest.Cluster, command.Command) {
	c, hold := startCluster(t), buildHold("a")
	c.ExpectPayment(hold, "applied")
	reloadShards(c)
	expectAmounts(t, c, "alice", [5]int64{48, 52})
	expectAmounts(t, c, "bob", [5]int64{80, 20})
	return c, hold
}

func expectReturned(t *testing.T, c *kvtest.Cluster) {
	t.Helper()
	expectAmounts(t, c, "alice", [5]int64{100})
	expectAmounts(t, c, "bob", [5]int64{100})
	expectAmounts(t, c, "shop", [5]int64{})
}

func TestCaptureDeliversAmountOfEachLeg(t *testing.T) {
	c, hold := openHold(t)
	c.UpdateAccount("fees", command.RuleChanges{Closed: new(true)})
	c.ExpectPayment(buildCapture(t, hold, 10), "invalid_argument")
	if result := c.ExpectPayment(buildCapture(t, hold, 10, 21, 0), "amount_exceeds_hold"); result.GetFailedLegIndex() != 1 {
		t.Fatalf("failed_leg_index is %d, expected 1", result.GetFailedLegIndex())
	}
	c.ExpectPayment(buildCapture(t, hold, 10, 5, 0), "applied")
	c.ExpectPayment(buildCapture(t, hold, 10, 5, 0), "applied")
	c.ExpectPayment(buildCapture(t, hold), "reused")
	c.ExpectPayment(kvtest.DeriveCommand(command.Void, hold, 0), "hold_captured")
	expectAmounts(t, c, "alice", [5]int64{90})
	expectAmounts(t, c, "bob", [5]int64{95})
	expectAmounts(t, c, "shop", [5]int64{15})
}

func TestWholeCaptureIsOneRequestInBothForms(t *testing.T) {
	for _, order := range [][2][]int64{{nil, {50, 20, 2}}, {{50, 20, 2}, nil}} {
		c, hold := openHold(t)
		c.ExpectPayment(buildCapture(t, hold, order[0]...), "applied")
		c.ExpectPayment(buildCapture(t, hold, order[1]...), "applied")
		c.ExpectPayment(buildCapture(t, hold, 50, 20, 1), "reused")
		c.ExpectValues("shop", "70", "fees", "2")
	}
}

func TestRejectedCaptureReturnsWholeHold(t *testing.T) {
	for key, expected := range map[string]string{"alice": "debits_blocked", "bob": "debits_blocked", "fees": "destination_credits_blocked"} {
		c, hold := openHold(t)
		c.UpdateAccount(key, command.RuleChanges{DebitsBlocked: new(true), CreditsBlocked: new(true)})
		c.ExpectPayment(buildCapture(t, hold), expected)
		expectReturned(t, c)
		c.UpdateAccount(key, command.RuleChanges{DebitsBlocked: new(false), CreditsBlocked: new(false)})
		c.ExpectPayment(buildCapture(t, hold), expected)
	}
}

func TestExpiryReturnsEveryPayersPart(t *testing.T) {
	c, hold := openHold(t)
	voted := collectVotes(t, c, buildCapture(t, hold), false)
	c.AdvanceClock(2000)
	c.ExpectPayment(voted, "hold_expired")
	expectReturned(t, c)
}

func TestClosingWaitsForOpeningOfFurtherPayer(t *testing.T) {
	c, hold := startCluster(t), buildHold("a")
	c.ExpectOutcome(collectVotes(t, c, hold, false), "applied")
	opening := c.ListFinishes()[0]
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	closing := slices.DeleteFunc(c.ListFinishes(), func(finish command.Command) bool { return slices.Equal(finish.Value, opening.Value) })[0]
	c.ExpectOutcome(closing, "pending")
	c.ExpectOutcome(opening, "applied")
	c.ExpectOutcome(closing, "applied")
	c.ExpectOutcome(opening, "applied")
	expectReturned(t, c)
}

func TestLateAbortKeepsHeldPosting(t *testing.T) {
	c, hold := startCluster(t), buildHold("a")
	voted := collectVotes(t, c, hold, false)
	var abort command.Command
	for posting := range c.FindShard([]byte("bob")).GetPayments().GetLedger().IteratePendingPostings {
		abort = kvtest.BuildAbort(posting)
	}
	c.ExpectPayment(voted, "applied")
	c.Execute(abort) // the answer to an Inquire that arrived after the settlement
	c.ExpectPayment(buildCapture(t, hold), "applied")
	c.ExpectValues("bob", "80", "shop", "70")
}

func TestMaxBalanceCoversHeldAmount(t *testing.T) {
	c, _ := openHold(t)
	c.UpdateAccount("bob", command.RuleChanges{MaxBalance: new(int64(100))})
	c.ExpectPayment(kvtest.BuildPayment("b", 0, leg("alice", "bob", 1)), "destination_above_max_balance")
}

func TestListHoldsPagesOwnAndFurtherHolds(t *testing.T) {
	c, _ := openHold(t)
	expected := []string{"alice 20 a [{bob shop 20}]"}
	for index := range 9 {
		c.ExpectPayment(kvtest.BuildPayment(fmt.Sprint(index), 1000, leg("bob", "fees", 1)), "applied")
		expected = append(expected, fmt.Sprintf("bob 1 %d [{bob fees 1}]", index))
	}
	c.ExpectPayment(kvtest.WithKey("4", command.Command{Kind: command.Void, Key: []byte("bob")}), "applied")
	expected = slices.Delete(expected, 5, 6)
	reloadShards(c)
	var actual []string
	arguments := command.ListHoldsArguments{Limit: 2}
	for isLast := false; !isLast; isLast = arguments.Cursor == nil {
		page, err := new(c.Execute(arguments.BuildCommand([]byte("bob")))).GetHoldPage()
		if err != nil || len(page.Holds) == 0 || len(page.Holds) > 2 {
			t.Fatalf("the page is %+v: %v", page, err)
		}
		for _, open := range page.Holds {
			first := open.Legs[0]
			actual = append(actual, fmt.Sprintf("%s %d %s [{%s %s %d}]", open.FirstKey, open.Amount, open.IdempotencyKey, first.From, first.To, first.Amount))
		}
		arguments.Cursor = page.NextCursor
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the holds are %q, expected %q", actual, expected)
	}
}

// sumSnapshot adds up the balances, the held amounts and the decided postings, as an export does.
func sumSnapshot(c *kvtest.Cluster) (total int64) {
	var join kv.PaymentJoin
	for _, shard := range c.Shards {
		view := shard.OpenView()
		view.Range(func(_, value []byte, _ uint64) bool {
			balance, _ := command.ParseBalance(value)
			total += balance
			return true
		})
		for record := range view.IterateHolds {
			total += record.Amount
			join.AddRecord(record)
		}
		view.Release()
	}
	for _, amount := range join.IterateTransit {
		total += amount
	}
	return total
}

func TestRestoreFinishesPaymentsAtEveryStep(t *testing.T) {
	const finishCount = 5 // of the capture: two for bob, and one each for shop and fees; and that of the transfer
	for sentCount := range finishCount + 1 {
		for _, shardCount := range []int{1, 5} {
			c, hold := openHold(t)
			open := kvtest.BuildPayment("open", 1000, leg("alice", "shop", 3), leg("bob", "shop", 4))
			open.Transfer.ClockMs = 1
			open.Transfer.ExpiresAtMs = hold.Transfer.ExpiresAtMs
			c.ExpectPayment(open, "applied")
			c.ExpectOutcome(collectVotes(t, c, buildCapture(t, hold, 40, 10, 2), false), "applied")
			transfer := kvtest.BuildPayment("transfer", 0, leg("alice", "plain", 1))
			c.ExpectOutcome(collectVotes(t, c, transfer, false), "applied")
			collectVotes(t, c, kvtest.BuildPayment("abandoned", 0, leg("alice", "shop", 1), leg("bob", "shop", 1)), false)
			for _, finish := range c.ListFinishes()[:sentCount] {
				c.Execute(finish)
			}
			before := c.GetAccount("bob")
			if total := sumSnapshot(c); total != 400 {
				t.Fatalf("after %d finishes the total is %d, expected 400", sentCount, total)
			}
			c.RestoreInto(shardCount)
			if after := c.GetAccount("bob"); after != before {
				t.Fatalf("the restored account is %+v, expected %+v", after, before)
			}
			c.InquirePostings()
			c.ExpectPayment(transfer, "applied")
			c.ExpectPayment(buildCapture(t, open), "applied")
			expectAmounts(t, c, "alice", [5]int64{54})
			expectAmounts(t, c, "bob", [5]int64{86})
			c.ExpectValues("shop", "57", "fees", "2", "plain", "101")
		}
	}
}

func TestRejectedCaptureNamesFirstLegOfKeyAlsoWithAmountZero(t *testing.T) {
	c, hold := openHold(t)
	c.UpdateAccount("shop", command.RuleChanges{CreditsBlocked: new(true)})
	result := c.ExpectPayment(buildCapture(t, hold, 0, 20, 2), "destination_credits_blocked")
	if result.GetFailedLegIndex() != 0 {
		t.Fatalf("failed_leg_index is %d, expected 0", result.GetFailedLegIndex())
	}
}

func TestUnfinishedClosingsOfHoldsBlockNoPayment(t *testing.T) {
	c := startCluster(t)
	for _, payer := range []string{"alice", "bob"} {
		c.UpdateAccount(payer, command.RuleChanges{MinBalance: new(int64(-ledger.MaxDecisions))})
	}
	buildSmallHold := func(index int) command.Command {
		return kvtest.BuildPayment(fmt.Sprint(index), 1000, leg("alice", "shop", 1), leg("bob", "shop", 1))
	}
	for index := range ledger.MaxDecisions {
		c.ExpectOutcome(collectVotes(t, c, buildSmallHold(index), false), "applied")
	}
	c.FinishDecisions(false)
	for index := range ledger.MaxDecisions {
		c.ExpectOutcome(kvtest.DeriveCommand(command.Void, buildSmallHold(index), 0), "applied")
	}
	for _, idempotencyKey := range []string{"before the reload", "after the reload"} {
		c.ExpectOutcome(collectVotes(t, c, kvtest.BuildPayment(idempotencyKey, 0, leg("alice", "fees", 1)), false), "applied")
		reloadShards(c)
	}
	c.FinishDecisions(false)
	c.ExpectValues("alice", "98", "bob", "100", "fees", "2")
}
