package ledger_test

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var (
	leg     = kvtest.BuildLeg
	noRules = command.RuleChanges{}
)

// startCluster has the accounts alice and bob with 100 USD each, shop and fees with 0, yen with 100 JPY, and the plain key plain with 100 USD.
func startCluster(t *testing.T) *kvtest.Cluster {
	c := kvtest.NewCluster(t, 3, map[string]int64{"alice": 100, "bob": 100, "yen": 100, "plain": 100})
	c.SetDefaultAsset("USD")
	for _, key := range []string{"alice", "bob", "shop", "fees"} {
		expectResult(t, c.CreateAccount(key, "USD", noRules), "applied")
	}
	expectResult(t, c.CreateAccount("yen", "JPY", noRules), "applied")
	return c
}

func expectResult(t *testing.T, result command.Result, expected string) {
	t.Helper()
	if actual := kvtest.DescribeOutcome(result); actual != expected {
		t.Fatalf("the outcome is %s (%s), expected %s", actual, result.Message, expected)
	}
}

// expectAmounts compares the balance, held amount, pending debits, pending credits and pending count of an account.
func expectAmounts(t *testing.T, c *kvtest.Cluster, key string, expected [5]int64) {
	t.Helper()
	a := c.GetAccount(key)
	if actual := [5]int64{a.Balance, a.HeldAmount, a.PendingDebits, a.PendingCredits, a.PendingCount}; actual != expected {
		t.Fatalf("%s has the amounts %v, expected %v", key, actual, expected)
	}
}

func reloadShards(c *kvtest.Cluster) {
	for index := range c.Shards {
		c.ReloadShard(index)
	}
}

func collectVotes(t *testing.T, c *kvtest.Cluster, write command.Command, isReservedExpected bool) command.Command {
	t.Helper()
	voted, isReserved := c.CollectVotes(write)
	if isReserved != isReservedExpected {
		t.Fatalf("a key of the payment is reserved: %t, expected %t", isReserved, isReservedExpected)
	}
	return voted
}

func TestPaymentChangesNoBalanceBeforeItsDecision(t *testing.T) {
	c := startCluster(t)
	checkout := kvtest.BuildPayment("a", 0, leg("alice", "shop", 50), leg("alice", "fees", 2), leg("bob", "shop", 7), leg("alice", "plain", 1))
	c.ExpectOutcome(checkout, "votes_missing")
	voted := collectVotes(t, c, checkout, false)
	reloadShards(c)
	expectAmounts(t, c, "bob", [5]int64{100, 0, 7, 0, 1})
	expectAmounts(t, c, "shop", [5]int64{0, 0, 0, 57, 1})
	c.ExpectOutcome(voted, "applied")
	reloadShards(c)
	c.InquirePostings()
	c.FinishDecisions(false)
	c.ExpectValues("alice", "47", "bob", "93", "shop", "57", "fees", "2", "plain", "101")
	expectAmounts(t, c, "shop", [5]int64{57})
}

func TestSecondAttemptOfOneIdentityHasNoEffect(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := startCluster(t)
		payment := identify(kvtest.BuildTransfer("alice", "shop", 10, 0))
		first, second := collectVotes(t, c, payment, false), collectVotes(t, c, payment, false)
		c.ExpectOutcome(first, "applied")
		c.FinishDecisions(false)
		expectAmounts(t, c, "shop", [5]int64{10, 0, 0, 10, 1})
		c.ExpectOutcome(second, "applied")
		c.ExpectPayment(payment, "applied")
		expectAmounts(t, c, "shop", [5]int64{10})
		c.ExpectValues("alice", "90")
	})
}

func TestAbortOfOneAttemptKeepsPostingOfAnother(t *testing.T) {
	c := startCluster(t)
	payment := kvtest.BuildPayment("a", 0, leg("alice", "shop", 10))
	collectVotes(t, c, payment, false)
	c.ExpectOutcome(collectVotes(t, c, payment, false), "applied")
	c.InquirePostings()
	c.FinishDecisions(false)
	c.ExpectValues("alice", "90", "shop", "10")
}

func TestDelayedPrepareAndFinishPostNothingAgain(t *testing.T) {
	c := startCluster(t)
	payment := kvtest.BuildPayment("a", 0, leg("alice", "shop", 10))
	id, prepares, _ := c.ListPrepares(payment)
	accepted := c.Execute(prepares[0])
	if repeated := c.Execute(prepares[0]); repeated.Version != accepted.Version {
		t.Fatalf("a repeated prepare has the version %d, expected %d", repeated.Version, accepted.Version)
	}
	payment.Votes = new(command.Votes{AttemptID: id}).AppendTo(nil, []command.Acceptance{{Version: accepted.Version, Asset: accepted.GetStepAnswer().Asset}})
	c.ExpectOutcome(payment, "applied")
	finishes := c.ListFinishes()
	c.FinishDecisions(false)
	c.Execute(prepares[0])
	c.Execute(finishes[0])
	c.InquirePostings()
	expectAmounts(t, c, "shop", [5]int64{10})
}

func TestRejectionNamesItsLegAndIsStored(t *testing.T) {
	blocked := command.RuleChanges{DebitsBlocked: new(true), CreditsBlocked: new(true)}
	for _, test := range []struct {
		expected string
		key      string
		rules    command.RuleChanges
		failed   command.Leg
	}{
		{expected: "asset_mismatch", failed: leg("alice", "yen", 1)},
		{expected: "asset_mismatch", failed: leg("yen", "plain", 1)},
		{expected: "below_min_balance", failed: leg("bob", "fees", 101)},
		{expected: "not_an_account", failed: leg("plain", "fees", 1)},
		{expected: "destination_not_found", failed: leg("alice", "missing", 1)},
		{expected: "debits_blocked", key: "bob", rules: blocked, failed: leg("bob", "fees", 1)},
		{expected: "destination_credits_blocked", key: "bob", rules: blocked, failed: leg("alice", "bob", 1)},
		{expected: "account_closed", key: "fees", rules: command.RuleChanges{Closed: new(true)}, failed: leg("fees", "bob", 1)},
		{expected: "destination_account_closed", key: "fees", rules: command.RuleChanges{Closed: new(true)}, failed: leg("alice", "fees", 1)},
		{expected: "destination_above_max_balance", key: "bob", rules: command.RuleChanges{MaxBalance: new(int64(100))}, failed: leg("alice", "bob", 1)},
	} {
		t.Run(test.expected, func(t *testing.T) {
			c := startCluster(t)
			if test.key != "" {
				expectResult(t, c.UpdateAccount(test.key, test.rules), "applied")
			}
			payment := kvtest.BuildPayment("a", 0, leg("alice", "shop", 5), leg("alice", "shop", 5), test.failed)
			first := c.ExpectPayment(payment, test.expected)
			reloadShards(c)
			for _, result := range []command.Result{first, c.ExpectOutcome(payment, test.expected), c.ExpectOutcome(payment.BuildResolve(), test.expected)} {
				if result.GetFailedLegIndex() != 2 || result.Balance != 100 {
					t.Fatalf("failed_leg_index is %d and from_balance %d, expected 2 and 100", result.GetFailedLegIndex(), result.Balance)
				}
			}
			c.ExpectValues("alice", "100", "bob", "100", "plain", "100")
			expectAmounts(t, c, "shop", [5]int64{})
		})
	}
}

func TestOtherLegsUnderOneIdentityAreRefused(t *testing.T) {
	c := startCluster(t)
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("alice", "shop", 5), leg("alice", "fees", 1)), "applied")
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("alice", "shop", 5), leg("alice", "fees", 2)), "reused")
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("alice", "shop", 5)), "reused")
}

func TestExchangeComparesAssetsByLeg(t *testing.T) {
	c := startCluster(t)
	c.CreateAccount("alice-yen", "JPY", noRules)
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("alice", "shop", 1), leg("yen", "alice-yen", 90)), "applied")
	c.ExpectValues("alice", "99", "alice-yen", "90")
}

func TestFirstKeyIsCheckedAtCommitPoint(t *testing.T) {
	c := startCluster(t)
	first := collectVotes(t, c, kvtest.BuildPayment("a", 0, leg("alice", "shop", 60)), false)
	second := collectVotes(t, c, kvtest.BuildPayment("b", 0, leg("alice", "shop", 60)), false)
	c.ExpectOutcome(second, "applied")
	c.ExpectPayment(first, "below_min_balance")
	c.ExpectValues("alice", "40", "shop", "60")
}

func TestReservationRefusesAndStoresNothing(t *testing.T) {
	c := startCluster(t)
	c.UpdateAccount("shop", command.RuleChanges{MaxBalance: new(int64(100))})
	collectVotes(t, c, kvtest.BuildPayment("abandoned", 0, leg("alice", "shop", 1), leg("bob", "shop", 60)), false)
	own, further := kvtest.BuildPayment("a", 0, leg("bob", "fees", 41)), kvtest.BuildPayment("b", 0, leg("alice", "fees", 1), leg("bob", "fees", 41))
	c.ExpectOutcome(own, "balance_reserved")
	collectVotes(t, c, further, true)
	collectVotes(t, c, kvtest.BuildPayment("c", 0, leg("alice", "shop", 40)), true)
	c.ExpectOutcome(kvtest.BuildPayment("link", 0, leg("plain", "shop", 40)), "transfer_pending")
	refused := c.ListTransfers()[0]
	credit := c.BuildCredit(refused)
	answer := c.ExpectOutcome(credit, "reserved")
	c.InquirePostings()
	expectResult(t, c.SettleTransfer(refused, answer), "transfer_pending")
	reloadShards(c)
	c.ExpectOutcome(credit, "reserved") // a delayed copy must not be credited beside the new sequence
	c.SettleTransfer(refused, answer)
	c.ExpectValues("shop", "0", "plain", "60")
	c.DeliverTransfers()
	c.ExpectOutcome(kvtest.BuildPayment("link", 0, leg("plain", "shop", 40)), "applied")
	c.ExpectPayment(own, "applied")
	c.ExpectPayment(further, "applied")
	c.ExpectValues("bob", "18", "shop", "40", "plain", "60")
}

func TestPendingCreditCannotBeSpent(t *testing.T) {
	c := startCluster(t)
	collectVotes(t, c, kvtest.BuildPayment("a", 0, leg("alice", "shop", 10)), false)
	c.ExpectPayment(kvtest.BuildPayment("b", 0, leg("shop", "fees", 10)), "below_min_balance")
}

func TestAcceptedPostingFinishesUnderAnyRules(t *testing.T) {
	c := startCluster(t)
	voted := collectVotes(t, c, kvtest.BuildPayment("a", 0, leg("alice", "shop", 10), leg("bob", "shop", 10)), false)
	expectResult(t, c.UpdateAccount("shop", command.RuleChanges{Closed: new(true)}), "not_empty")
	expectResult(t, c.UpdateAccount("shop", command.RuleChanges{CreditsBlocked: new(true), MaxBalance: new(int64(0))}), "applied")
	expectResult(t, c.UpdateAccount("bob", command.RuleChanges{DebitsBlocked: new(true), MinBalance: new(int64(100))}), "applied")
	c.ExpectPayment(voted, "applied")
	c.ExpectValues("bob", "90", "shop", "20")
}

func TestCreditToChangedPlainKeyIsKept(t *testing.T) {
	for value, expected := range map[string]string{"": "10", "text": "15", fmt.Sprint(math.MaxInt64): "15"} {
		c := startCluster(t)
		voted := collectVotes(t, c, kvtest.BuildPayment("a", 0, leg("alice", "plain", 10)), false)
		if value == "" {
			c.FindShard([]byte("plain")).DeleteKey([]byte("plain"))
		} else {
			c.PutValue("plain", value)
		}
		c.ExpectPayment(voted, "applied")
		reloadShards(c)
		if value != "" {
			c.ExpectValues("plain", value)
			c.PutValue("plain", "5")
			c.AdvanceClock(1000)
		}
		c.ExpectValues("plain", expected)
	}
}

func TestMinBalanceOnlyTightensAccountRule(t *testing.T) {
	c := startCluster(t)
	c.UpdateAccount("shop", command.RuleChanges{MinBalance: new(int64(-10))})
	for index, test := range []struct {
		minBalance *int64
		amount     int64
		expected   string
	}{{new(int64(0)), 1, "below_min_balance"}, {new(int64(-100)), 11, "below_min_balance"}, {nil, 10, "applied"}} {
		payment := kvtest.BuildPayment(fmt.Sprint(index), 0, leg("shop", "fees", test.amount))
		if test.minBalance != nil {
			payment.SetMinBalance(*test.minBalance)
		}
		c.ExpectPayment(payment, test.expected)
	}
}

func TestAmountsNeverOverflow(t *testing.T) {
	c := startCluster(t)
	c.CreateAccount("bank", "USD", command.RuleChanges{MinBalance: new(int64(math.MinInt64))})
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("bank", "bob", math.MaxInt64)), "destination_overflow")
	voted := collectVotes(t, c, kvtest.BuildPayment("b", 0, leg("bank", "shop", math.MaxInt64)), false)
	collectVotes(t, c, kvtest.BuildPayment("c", 0, leg("alice", "shop", 1)), true)
	c.ExpectPayment(voted, "applied")
	c.ExpectPayment(kvtest.BuildPayment("d", 0, leg("bank", "fees", 2)), "overflow")
	c.ExpectPayment(kvtest.BuildPayment("e", 0, leg("bank", "fees", 1)), "applied")
	c.ExpectValues("bank", fmt.Sprint(math.MinInt64), "shop", fmt.Sprint(math.MaxInt64))
}

func TestDecisionOutlastsRequestRetention(t *testing.T) {
	c := startCluster(t)
	payment := kvtest.BuildTransfer("alice", "shop", 10, 0)
	payment.RequestID = command.BuildRequestID(kvtest.StartMs, 0, 1)
	c.ExpectOutcome(collectVotes(t, c, payment, false), "applied")
	c.FindShard(payment.Key).Execute(command.ExpireArguments{HorizonMs: kvtest.StartMs + 60_000}.BuildCommand())
	c.ExpectOutcome(payment.BuildResolve(), "applied")
	c.FinishDecisions(false)
	c.ExpectOutcome(payment.BuildResolve(), "applied")
	c.ExpectValues("shop", "10")
}

func TestLimitsRefuseWithoutOutcome(t *testing.T) {
	c := startCluster(t)
	c.UpdateAccount("alice", command.RuleChanges{MinBalance: new(int64(-ledger.MaxDecisions))})
	buildPayment := func(index int) command.Command {
		return kvtest.BuildPayment(fmt.Sprint(index), 0, leg("alice", "shop", 1))
	}
	for index := range min(ledger.MaxDecisions, ledger.MaxPendingPostings) {
		c.ExpectOutcome(collectVotes(t, c, buildPayment(index), false), "applied")
	}
	refused := buildPayment(-1)
	_, prepares, _ := c.ListPrepares(refused)
	c.ExpectOutcome(prepares[0], "transit_limit")
	for _, finish := range c.ListFinishes() {
		c.Execute(finish)
	}
	c.ExpectPayment(refused, "transit_limit")
	c.ExpectPayment(refused, "applied")
	expectAmounts(t, c, "shop", [5]int64{ledger.MaxDecisions + 1})
	if memoryBytes := c.FindShard([]byte("shop")).GetPayments().GetLedger().CountMemoryBytes(); memoryBytes > 1<<20 {
		t.Fatalf("the idle ledger keeps %d bytes", memoryBytes)
	}
}

func TestDeferredCreditWithSeveralLegsNamesItsPayer(t *testing.T) {
	c := startCluster(t)
	voted := collectVotes(t, c, kvtest.BuildPayment("a", 0, leg("alice", "shop", 1), leg("bob", "plain", 10)), false)
	c.PutValue("plain", "text")
	c.ExpectPayment(voted, "applied")
	page, err := new(c.Execute(command.ListHoldsArguments{Limit: 2}.BuildCommand([]byte("plain")))).GetHoldPage()
	if err != nil || len(page.Holds) != 1 || string(page.Holds[0].Legs[0].To) != "bob" {
		t.Fatalf("the holds are %+v (%v), expected one deferred refund with the counterparty bob", page, err)
	}
}
