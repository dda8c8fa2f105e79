package payments

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// requireCommandError runs a command that must fail with expectedText.
func (c *testCluster) requireCommandError(expectedText string, arguments ...string) {
	c.t.Helper()
	_, err := c.RunCommand(c.t.Context(), arguments...)
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("%q returned %v, expected an error with %q", arguments, err, expectedText)
	}
}

func (c *testCluster) requireAccount(key string, balance, heldAmount int64) {
	c.t.Helper()
	var response api.GetAccountResponse
	c.invokeUntilAnswered(&api.GetAccountRequest{Key: key}, &response)
	if !response.Found || response.Account.Balance != balance || response.Account.HeldAmount != heldAmount {
		c.t.Fatalf("%s is %v, expected the balance %d and %d held", key, &response, balance, heldAmount)
	}
}

func (c *testCluster) convertToAccount(key, asset string, rules *api.AccountRules) Answer {
	version := c.invokeUntilAnswered(&api.GetRequest{Key: key}, &api.GetResponse{}).Version
	request := &api.CreateAccountRequest{Key: key, Asset: asset, Rules: rules, ExpectedVersion: version, RequestId: c.store.NewRequestID().String()}
	return c.invokeUntilAnswered(request, &api.CreateAccountResponse{})
}

func (c *testCluster) restartWith(binary string, nodes []*cluster.Node) {
	for _, node := range nodes {
		cluster.Stop(syscall.SIGTERM, node.Process)
		node.SetBinary(binary)
		c.requireNoError(errors.Join(node.Start(), node.WaitUntilHealthy(c.t.Context(), "/startupz")))
	}
}

// The released command opens the holds, and goes on paying after its keys have become accounts.
func TestUpgrade(t *testing.T) {
	c := startCluster(t, "cluster", buildRelease, cluster.Config{NodeCount: 6, ReplicaCount: 6, ShardCount: 3})
	released := c.Binary
	current, err := buildCheckout()
	c.requireNoError(err)
	for _, key := range []string{"alice", "shop", "fees"} {
		c.runCommand("put", key, "100", "--timeout", "1m")
	}
	for _, identity := range []string{"captured", "voided"} {
		c.runCommand("hold", "alice", "shop", "20", "--hold-timeout", "1h", "--idempotency-key", identity, "--timeout", "1m")
	}

	members := c.ShuffleMembers()
	c.restartWith(current, members[1:])
	c.Binary = current
	c.requireCommandError("version 6", "transfer", "alice", "shop", "1", "alice", "fees", "1", "--idempotency-key", "checkout")
	c.requireCommandError("version 6", "account", "create", "early", "--asset", defaultAsset)
	c.restartWith(current, members[:1])
	c.waitUntil(func() error {
		for _, node := range members {
			if status, err := node.GetClusterStatus(t.Context()); err != nil || status.ProtocolVersion < 6 {
				return errors.Join(err, fmt.Errorf("%s has protocol version %d", node.Name, status.ProtocolVersion))
			}
		}
		return nil
	})
	c.runCommand("settings", "set", "default_asset="+defaultAsset, "history_retention=24h")
	if answer := c.convertToAccount("alice", "EUR", nil); answer.Reason != "not_empty" {
		t.Fatalf("the conversion of a key with holds to another asset got %+v, expected not_empty", answer)
	}
	c.convertToAccount("alice", defaultAsset, &api.AccountRules{MinBalance: new(int64(-50))})
	c.convertToAccount("shop", defaultAsset, nil)
	c.requireAccount("alice", 60, 40)
	c.runCommand("transfer", "alice", "shop", "1", "alice", "fees", "1", "--idempotency-key", "checkout", "--timeout", "1m")

	c.Binary = released
	c.runCommand("capture", "alice", "--idempotency-key", "captured", "--amount", "15", "--timeout", "1m")
	c.runCommand("void", "alice", "--idempotency-key", "voided", "--timeout", "1m")
	c.requireAccount("alice", 83, 0)
	// That release encodes a min_balance of 0 like none, and promises that both stop at 0.
	c.requireCommandError("below_min_balance", "transfer", "alice", "shop", "84", "--min-balance", "0", "--timeout", "1m")
	c.runCommand("transfer", "alice", "shop", "84", "--min-balance", "-1", "--timeout", "1m")
	c.Binary = current
	c.runCommand("transfer", "alice", "shop", "9", "--timeout", "1m")
	c.requireAccount("alice", -10, 0)
	c.requireAccount("shop", 209, 0)

	if *isFullRun {
		// The exports of the load expect each asset to sum to 0.
		c.runCommand("put", "opening-balances", "--", "-300")
		w := startWorkload(c)
		w.verifyUnderFaults([]func(){w.killMinority, w.dropRandomLinks, w.killAll}, 5)
	}
}
