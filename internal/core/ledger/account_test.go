package ledger_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestOnlyPaymentsChangeAccount(t *testing.T) {
	c := startCluster(t)
	for _, write := range []command.Command{
		{Kind: command.Put, Value: []byte("5"), Condition: command.Condition{Overwrite: true}},
		{Kind: command.Delete, Condition: command.Condition{Overwrite: true}},
		{Kind: command.Import, Value: []byte("5"), Import: command.ImportArguments{Overwrite: true}},
		kvtest.BuildAdd("alice", 1),
		command.CreateAccountArguments{Asset: "JPY"}.BuildCommand(nil),
	} {
		write.Key = []byte("alice")
		write.RequestID = command.NewRequestID()
		c.ExpectOutcome(write, "is_account")
	}
	entries := c.FindShard([]byte("alice")).ScanAll(t, "alice", 10)
	if len(entries) != 1 || string(entries[0].Value) != "100" {
		t.Fatalf("a scan gave %+v, expected only the balance 100", entries)
	}
}

func TestRulesChangeByVersion(t *testing.T) {
	c := startCluster(t)
	before := c.GetAccount("alice")
	view := c.FindShard([]byte("alice")).OpenView()
	defer view.Release()
	digest := view.Digest()
	update := command.UpdateAccountArguments{Rules: command.RuleChanges{DebitsBlocked: new(true)}, ExpectedRulesVersion: &before.RulesVersion}.BuildCommand([]byte("alice"))
	applied := c.ExpectOutcome(kvtest.WithKey("a", update), "applied")
	c.ExpectOutcome(kvtest.WithKey("b", update), "version_mismatch")
	c.ExpectOutcome(kvtest.WithKey("a", update), "applied")
	c.ExpectOutcome(new(kvtest.WithKey("a", update)).BuildResolve(), "applied")
	expectResult(t, c.UpdateAccount("alice", command.RuleChanges{MaxBalance: new(int64(-1))}), "invalid_argument")
	expectResult(t, c.UpdateAccount("alice", command.RuleChanges{Closed: new(true)}), "not_empty")
	expectResult(t, c.UpdateAccount("plain", command.RuleChanges{Closed: new(true)}), "not_an_account")
	before.Rules.DebitsBlocked = true
	before.RulesVersion = applied.Version
	if after := c.GetAccount("alice"); after != before || view.Digest() != digest {
		t.Fatalf("the account is %+v, expected %+v; an earlier view has changed: %t", after, before, view.Digest() != digest)
	}
}

func TestPlainKeyHasNoAssetUntilDefaultIsSet(t *testing.T) {
	c := kvtest.NewCluster(t, 3, map[string]int64{"plain": 100, "other": 0, "third": 0})
	c.CreateAccount("shop", "USD", noRules)
	c.ExpectPayment(kvtest.BuildPayment("a", 0, leg("plain", "other", 1), leg("plain", "third", 1)), "applied")
	c.ExpectPayment(kvtest.BuildPayment("b", 0, leg("plain", "other", 1), leg("plain", "shop", 1)), "asset_mismatch")
	expectResult(t, c.AwaitOutcome(kvtest.BuildPayment("c", 0, leg("plain", "shop", 1))), "asset_mismatch")
	c.SetDefaultAsset("USD")
	c.SetDefaultAsset("JPY")
	reloadShards(c)
	expectResult(t, c.AwaitOutcome(kvtest.BuildPayment("d", 0, leg("plain", "shop", 1))), "applied")
	c.UpdateAccount("shop", command.RuleChanges{CreditsBlocked: new(true)})
	expectResult(t, c.AwaitOutcome(kvtest.BuildPayment("e", 0, leg("plain", "shop", 1))), "destination_credits_blocked")
	c.ExpectValues("plain", "97", "shop", "1")
}

func TestConversionAdoptsHoldsAndPostings(t *testing.T) {
	c := startCluster(t)
	hold := kvtest.BuildPayment("hold", 1000, leg("plain", "shop", 30))
	c.ExpectOutcome(hold, "applied")
	credit := collectVotes(t, c, kvtest.BuildPayment("credit", 0, leg("alice", "plain", 5)), false)
	expectResult(t, c.CreateAccount("plain", "JPY", noRules), "not_empty")
	expectResult(t, c.CreateAccount("plain", "USD", noRules), "applied")
	expectAmounts(t, c, "plain", [5]int64{70, 30, 0, 5, 1})
	c.ExpectPayment(credit, "applied")
	capture := kvtest.DeriveCommand(command.Capture, hold, 10)
	c.ExpectOutcome(capture, "votes_missing")
	c.ExpectPayment(capture, "applied")
	expectAmounts(t, c, "plain", [5]int64{95})
}

func TestConversionWaitsForPaymentsInProgress(t *testing.T) {
	c := startCluster(t)
	collectVotes(t, c, kvtest.BuildPayment("credit", 0, leg("alice", "plain", 5)), false)
	expectResult(t, c.CreateAccount("plain", "JPY", noRules), "balance_reserved")
	c.InquirePostings()
	transfer := kvtest.BuildPayment("link", 0, leg("plain", "missing", 100))
	c.ExpectOutcome(transfer, "transfer_pending")
	expectResult(t, c.CreateAccount("plain", "USD", command.RuleChanges{Closed: new(true)}), "balance_reserved")
	c.DeliverTransfers()
	expectResult(t, c.CreateAccount("plain", "JPY", noRules), "applied")
	c.ExpectOutcome(transfer, "destination_not_found")
	c.PutValue("text", "a")
	expectResult(t, c.CreateAccount("text", "USD", noRules), "not_a_number")
}

func TestOnlyRefundedRejectionChangesVersion(t *testing.T) {
	c := startCluster(t)
	for _, test := range []struct {
		from       string
		amount     int64
		isRefunded bool
	}{{"alice", 1, false}, {"plain", 101, false}, {"plain", 1, true}} {
		get := command.Command{Kind: command.Get, Key: []byte(test.from)}
		previousVersion := c.Execute(get).Version
		payment := kvtest.BuildPayment(fmt.Sprint(test), 0, leg(test.from, "missing", test.amount))
		if test.from == "alice" {
			payment = collectVotes(t, c, payment, false)
		}
		for range 2 {
			result, version := c.AwaitOutcome(payment), c.Execute(get).Version
			if result.Status != command.StatusRejected || result.IsRefunded() != test.isRefunded || result.Version != version || (version != previousVersion) != test.isRefunded {
				t.Fatalf("%+v gave %+v, and the key's version went from %d to %d", test, result, previousVersion, version)
			}
			reloadShards(c)
		}
	}
}

func TestCanceledUpdateReportsNoRulesVersion(t *testing.T) {
	c := startCluster(t)
	update := kvtest.WithKey("a", command.UpdateAccountArguments{Rules: command.RuleChanges{DebitsBlocked: new(true)}}.BuildCommand([]byte("alice")))
	for _, request := range []command.Command{update.BuildResolve(), update} {
		result := c.ExpectOutcome(request, "canceled")
		if result.Version != 0 {
			t.Fatalf("the %v reports the rules version %d, expected 0", request.Kind, result.Version)
		}
	}
}

func TestConvertTakesPlainKeyAtAnyVersion(t *testing.T) {
	c := startCluster(t)
	buildConversion := func(idempotencyKey, key string) command.Command {
		return kvtest.WithKey(idempotencyKey, command.CreateAccountArguments{Asset: "USD", Convert: true}.BuildCommand([]byte(key)))
	}
	c.ExpectPayment(kvtest.BuildPayment("credit", 0, leg("alice", "plain", 5)), "applied")
	c.ExpectOutcome(buildConversion("a", "plain"), "applied")
	c.ExpectOutcome(buildConversion("a", "plain"), "applied")
	expectAmounts(t, c, "plain", [5]int64{105})
	c.ExpectOutcome(buildConversion("b", "plain"), "is_account")
	c.ExpectOutcome(buildConversion("c", "missing"), "not_found")
	c.PutValue("text", "a")
	c.ExpectOutcome(buildConversion("d", "text"), "not_a_number")
}
