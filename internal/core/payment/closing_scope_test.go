package payment_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// The entries are applied without a leader's checks, as are those whose hold was still in the log at their proposal.
func TestClosingOutsideItsScopeLeavesTheHoldOpen(t *testing.T) {
	inside := command.ClosingScope(nil).AppendPrefix("in/", true)
	withPayees := command.ClosingScope(nil).AppendPrefix("in/", true).AppendPrefix("out/", false)
	everywhere := command.ClosingScope(nil).AppendPrefix("in/", true).AppendPrefix("out/", true)
	for name, test := range map[string]struct {
		legs            []command.Leg
		denied, allowed command.ClosingScope
	}{
		"only payee":  {[]command.Leg{kvtest.BuildLeg("in/a", "out/b", 30)}, inside, withPayees},
		"later payee": {[]command.Leg{kvtest.BuildLeg("in/a", "in/b", 10), kvtest.BuildLeg("in/a", "out/b", 20)}, inside, withPayees},
		"later payer": {[]command.Leg{kvtest.BuildLeg("in/a", "in/b", 30), kvtest.BuildLeg("out/b", "in/b", 5)}, withPayees, everywhere},
	} {
		for kind, expectedBalance := range map[command.Kind]int64{command.Capture: 70, command.Void: 100} {
			t.Run(name+"/"+kind.String(), func(t *testing.T) {
				c := kvtest.NewCluster(t, 2, nil)
				for _, key := range []string{"in/a", "in/b", "out/b"} {
					c.CreateAccount(key, "USD", command.RuleChanges{})
				}
				c.CreateAccount("bank", "USD", command.RuleChanges{MinBalance: new(int64(-1000))})
				c.ExpectPayment(kvtest.BuildPayment("deposit", 0, kvtest.BuildLeg("bank", "in/a", 100), kvtest.BuildLeg("bank", "out/b", 100)), "applied")
				hold := kvtest.BuildPayment("order", 5000, test.legs...)
				c.ExpectPayment(hold, "applied")

				closing := kvtest.DeriveCommand(kind, hold, 0)
				closing.Scope = test.denied
				c.ExpectPayment(closing, "permission_denied")
				c.ExpectOutcome(closing.BuildResolve(), "permission_denied")
				if account := c.GetAccount("in/a"); account.Balance != 70 || account.HeldAmount != 30 {
					t.Fatalf("the payer is %+v after the denials, expected a balance of 70 and 30 held", account)
				}
				closing.Scope = test.allowed
				c.ExpectPayment(closing, "applied")
				closing.Scope = nil
				c.ExpectPayment(closing, "applied")
				if account := c.GetAccount("in/a"); account.Balance != expectedBalance || account.HeldAmount != 0 {
					t.Errorf("the payer is %+v, expected a balance of %d and nothing held", account, expectedBalance)
				}
			})
		}
	}
}

func TestScopeIsNoArgumentOfAPartialCapture(t *testing.T) {
	c := kvtest.NewCluster(t, 2, map[string]int64{"a": 100, "b": 0})
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 30, 5000))
	c.ExpectOutcome(hold, "applied")
	capture := kvtest.DeriveCommand(command.Capture, hold, 20)
	for _, scope := range []command.ClosingScope{command.ClosingScope(nil).AppendPrefix("", true), nil} {
		capture.Scope = scope
		if actual := kvtest.DescribeOutcome(c.AwaitOutcome(capture)); actual != "applied" {
			t.Errorf("the capture with the scope %q is %s, expected applied", scope, actual)
		}
	}
	c.ExpectValues("a", "80", "b", "20")
}
