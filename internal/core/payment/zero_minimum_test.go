package payment_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// minimumForms has the flags of each way to send a min_balance of 0 or none.
var minimumForms = map[string]command.Flags{
	"absent":   0,
	"zero":     command.FlagZeroMinimum,
	"presumed": command.FlagZeroMinimum | command.FlagPresumedMinimum,
}

func TestZeroMinimumIsAnArgumentOnlyForAnAccount(t *testing.T) {
	for firstForm := range minimumForms {
		for _, holdTimeoutMs := range []int64{0, 60_000} {
			for _, isAccount := range []bool{false, true} {
				t.Run(fmt.Sprintf("first=%s/hold_timeout=%d/account=%t", firstForm, holdTimeoutMs, isAccount), func(t *testing.T) {
					checkResendsInEachForm(t, firstForm, holdTimeoutMs, isAccount)
				})
			}
		}
	}
}

func checkResendsInEachForm(t *testing.T, firstForm string, holdTimeoutMs int64, isAccount bool) {
	c := kvtest.NewCluster(t, 2, map[string]int64{"alice": 0, "shop": 0})
	convertKeys := func() {
		for _, key := range []string{"alice", "shop"} {
			if result := c.CreateAccount(key, "USD", command.RuleChanges{MinBalance: new(int64(-100))}); result.Status != command.StatusOK {
				t.Fatalf("the conversion of %s gave %s", key, kvtest.DescribeOutcome(result))
			}
		}
	}
	buildPayment := func(form string) command.Command {
		payment := kvtest.BuildPayment("order-1", holdTimeoutMs, kvtest.BuildLeg("alice", "shop", 5))
		payment.Flags |= minimumForms[form]
		return payment
	}
	firstOutcome := "below_min_balance"
	if isAccount && firstForm == "absent" {
		firstOutcome = "applied"
	}
	// A plain key's record is that of protocol version 5, and stays valid after the key's conversion.
	if isAccount {
		convertKeys()
	}
	c.ExpectPayment(buildPayment(firstForm), firstOutcome)
	if !isAccount {
		convertKeys()
	}

	for range 2 {
		for form := range minimumForms {
			expected := firstOutcome
			if isAccount && form != firstForm && form != "presumed" && firstForm != "presumed" {
				expected = command.StatusReused.String()
			}
			resend := buildPayment(form)
			c.ExpectOutcome(resend, expected)
			c.ExpectOutcome(resend.BuildResolve(), expected)
		}
		c.FinishDecisions(false)
		c.ReloadShard(int(c.FindShardID([]byte("alice"))) - 1)
	}
}
