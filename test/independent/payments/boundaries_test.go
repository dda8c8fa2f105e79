package payments

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

func (c *testCluster) createAccount(key string, minBalance, maxBalance int64) {
	c.t.Helper()
	request := &api.CreateAccountRequest{Key: key, Asset: defaultAsset, Rules: &api.AccountRules{MinBalance: &minBalance, MaxBalance: &maxBalance}, IdempotencyKey: "create"}
	c.requireReason("", c.invokeUntilAnswered(request, &api.CreateAccountResponse{}))
}

func (c *testCluster) requireReason(expected string, answer Answer) {
	c.t.Helper()
	if answer.Reason != expected || answer.IsApplied != (expected == "") {
		c.t.Fatalf("the answer is %+v, expected the reason %q", answer, expected)
	}
}

func (c *testCluster) buildPayment(holdTimeout time.Duration, legs ...Leg) *Payment {
	return &Payment{Identity: c.store.NewRequestID().String(), HoldTimeout: holdTimeout, Legs: legs}
}

func (c *testCluster) execute(payment *Payment, method string) Answer {
	return c.invokeUntilAnswered(buildMessages(payment, Call{Method: method}))
}

func TestBoundaries(t *testing.T) {
	c := startCluster(t, "cluster", buildCheckout, cluster.Config{NodeCount: 5, ReplicaCount: 5, ShardCount: 4})
	c.runCommand("settings", "set", "default_asset="+defaultAsset)
	c.createAccount("bank", math.MinInt64, math.MaxInt64)
	c.checkExtremeAmounts()
	c.checkCrossedPayments()
	c.checkChangedPlainKeys()
}

func (c *testCluster) checkExtremeAmounts() {
	const maximum = math.MaxInt64
	for _, key := range []string{"low", "lower", "high", "higher"} {
		c.createAccount(key, math.MinInt64, maximum)
	}
	c.requireReason("", c.execute(c.buildPayment(0, Leg{"low", "high", maximum}, Leg{"lower", "higher", maximum}), "Transfer"))
	c.requireReason("destination_overflow", c.execute(c.buildPayment(0, Leg{"bank", "low", 1}, Leg{"bank", "high", 1}), "Transfer"))
	c.requireReason("overflow", c.execute(c.buildPayment(0, Leg{"high", "bank", 1}, Leg{"low", "bank", 2}), "Transfer"))
	hold := c.buildPayment(time.Hour, Leg{"high", "low", maximum}, Leg{"higher", "lower", maximum})
	c.requireReason("", c.execute(hold, "Transfer"))
	c.requireReason("overflow", c.execute(c.buildPayment(time.Hour, Leg{"bank", "low", 1}, Leg{"higher", "low", 1}), "Transfer"))
	// The held money must be able to return.
	c.requireReason("destination_overflow", c.execute(c.buildPayment(0, Leg{"bank", "higher", 1}), "Transfer"))
	hold.CaptureAmounts = []int64{maximum, maximum - 1}
	c.requireReason("", c.execute(hold, "Capture"))
	for key, balance := range map[string]int64{"bank": 0, "low": 0, "high": 0, "lower": -1, "higher": 1} {
		c.requireAccount(key, balance, 0)
	}
}

// checkCrossedPayments lets two payments each reserve what the other needs. Exactly one must apply.
func (c *testCluster) checkCrossedPayments() {
	for round := range 20 {
		left, right := fmt.Sprint("left/", round), fmt.Sprint("right/", round)
		c.createAccount(left, -1, 0)
		c.createAccount(right, -1, 0)
		var answers [2]Answer
		var group sync.WaitGroup
		group.Go(func() {
			answers[0] = c.execute(c.buildPayment(0, Leg{left, "bank", 1}, Leg{right, "bank", 1}), "Transfer")
		})
		group.Go(func() {
			answers[1] = c.execute(c.buildPayment(0, Leg{right, "bank", 1}, Leg{left, "bank", 1}), "Transfer")
		})
		group.Wait()
		if answers[0].IsApplied == answers[1].IsApplied || answers[0].Reason+answers[1].Reason != "below_min_balance" {
			c.t.Fatalf("the answers are %+v, expected one applied and one below_min_balance", answers)
		}
		c.requireAccount(left, -1, 0)
		c.requireAccount(right, -1, 0)
	}
}

// checkChangedPlainKeys destroys the first key of a hold with two payers, and makes it an account while its refund is deferred.
func (c *testCluster) checkChangedPlainKeys() {
	c.createAccount("sponsor", -100, 0)
	c.createAccount("shop", 0, 100)
	c.runCommand("put", "plain", "30", "--timeout", "1m")
	hold := c.buildPayment(time.Hour, Leg{"plain", "shop", 30}, Leg{"sponsor", "shop", 10})
	c.requireReason("", c.execute(hold, "Transfer"))
	c.runCommand("put", "plain", "text", "--overwrite", "--timeout", "1m")
	hold.CaptureAmounts = []int64{20, 4}
	c.requireReason("", c.execute(hold, "Capture"))
	c.requireAccount("shop", 24, 0)
	c.requireAccount("sponsor", -4, 0)
	c.requireReason("not_a_number", c.convertToAccount("plain", defaultAsset, nil))
	c.runCommand("delete", "plain", "--overwrite", "--timeout", "1m")
	c.waitUntil(func() error {
		c.convertToAccount("plain", defaultAsset, &api.AccountRules{CreditsBlocked: new(true)})
		var response api.GetAccountResponse
		c.invokeUntilAnswered(&api.GetAccountRequest{Key: "plain"}, &response)
		if response.Account.GetBalance() != 10 {
			return fmt.Errorf("plain is %v, expected the refund of 10", &response)
		}
		return nil
	})
	c.requireAccount("plain", 10, 0)
}
