package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/client"
)

// The leader reaches three of five votes, but one of them has lost its state and cannot recover.
func TestBlockedShardIsNotReportedAsServing(t *testing.T) {
	c := startCluster(t, 5, 5, "--reweighting", "off")
	leader := c.findNode(c.getShard(1).Leader)
	others := c.ListOtherNodes(leader)
	requireNoError(t, c.KillNodes(others[:2]...))
	requireNoError(t, errors.Join(c.KillNodes(others[2]), os.RemoveAll(others[2].DataDirectory), c.RestartNodes(t.Context(), others[2])))
	c.Endpoints = []string{leader.APIURL}
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		// Until the wiped node has rejoined, the leader may lack a quorum for that reason alone.
		for _, node := range status.Nodes {
			if node.Name == others[2].ID && (node.StatusError != "" || node.Health == "down") {
				return fmt.Errorf("the wiped node has not rejoined: %v", node)
			}
		}
		if !slices.Contains(status.ShardsNotServing, 1) {
			return fmt.Errorf("shard 1 is reported as serving: %v", status.Shards)
		}
		return nil
	})
}

// waitForCommand waits until a client command succeeds, and returns its output.
func (c *testCluster) waitForCommand(arguments ...string) (output string) {
	c.t.Helper()
	c.waitUntil(func(context.Context) error {
		var exitCode int
		if output, exitCode = c.runBinary(append(arguments, "--endpoints", c.Endpoints[0])...); exitCode != 0 {
			return fmt.Errorf("wqkv %q exited with code %d: %s", arguments, exitCode, output)
		}
		return nil
	})
	return output
}

func (c *testCluster) getPage(path string) string {
	response, err := c.HTTPClient.Get(c.Endpoints[0] + path)
	requireNoError(c.t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	return string(page)
}

func TestStatusCheckFailsWithThreeOfSevenNodesDown(t *testing.T) {
	c := startCluster(t, 7, 7)
	c.waitForCommand("status", "--check")
	requireNoError(t, c.KillNodes(c.Nodes[4:]...))
	c.Endpoints = c.Endpoints[:1]
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err == nil && !status.AllShardsServing {
			err = fmt.Errorf("shards %v do not serve", status.ShardsNotServing)
		}
		return err
	})
	for _, arguments := range [][]string{{"status", "--check"}, {"status", "--check", "--without", "n2"}} {
		if err := c.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), "code 4") || !strings.Contains(err.Error(), "n5, n6, n7") {
			t.Errorf("%q gave error %v, expected exit code 4 and the names of the dead nodes", arguments, err)
		}
	}
	c.waitForCommand("status", "--check", "--without", "n7")
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes[4:]...))
	c.waitForCommand("status", "--check")
}

func TestStatusInAnOutage(t *testing.T) {
	c := startCluster(t, 7, 5)
	c.writeData(dataSet{"key", 1000, 10})
	if output := c.waitForCommand("status"); !strings.Contains(output, " 1000 keys") {
		t.Fatalf("status lacks the key count:\n%s", output)
	}
	requireNoError(t, c.KillNodes(c.Nodes[2:]...))
	c.Endpoints = c.Endpoints[:1]
	shardCount := int(c.Config.Settings.ShardCount) + 1
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err == nil && len(status.ShardsNotServing) < shardCount {
			err = fmt.Errorf("only shards %v do not serve", status.ShardsNotServing)
		}
		return err
	})
	if output := c.waitForCommand("status"); !strings.Contains(output, "key count unknown") || strings.Contains(output, "margin:  none") {
		t.Errorf("status states what it cannot know:\n%s", output)
	}
	if page := c.getPage("/"); strings.Count(page, ">state unknown<") != shardCount || !strings.Contains(page, `"keys">unknown`) || strings.Contains(page, "No vote table") {
		t.Errorf("the page does not list the %d stopped shards, or states what it cannot know:\n%s", shardCount, page)
	}
}

func TestPageExplainsANodeThatLostAllItsReplicas(t *testing.T) {
	c, config := prepareCluster(t, 7, 5)
	config.Settings.RebuildDelay = durationpb.New(time.Second)
	c.startNodes(config)
	requireNoError(t, c.KillNodes(c.Nodes[6]))
	requireNoError(t, c.checkReplicas("n7", false))
	if page := c.getPage("/?node=n7"); strings.Contains(page, "No vote table") || !strings.Contains(page, "n7 is down") {
		t.Errorf("the page of n7 does not say why its votes moved:\n%s", page)
	}
}

// With too little free disk the wiped node answers, and never receives its replicas.
func TestStatusCheckFailsUntilAWipedNodeHasCaughtUp(t *testing.T) {
	c := startCluster(t, 6, 6)
	c.writeData(dataSet{"key", 100, 10})
	wiped := c.Nodes[5]
	requireNoError(t, errors.Join(c.KillNodes(wiped), os.RemoveAll(wiped.DataDirectory)))
	c.waitForCommand("status", "--check", "--without", wiped.ID)
	wiped.Command = append(slices.Clone(wiped.Command), "--min-free-disk", "1PiB")
	c.startProcess(wiped)
	c.waitUntil(func(context.Context) error {
		if err := c.runCommand("status", "--check"); err == nil || !strings.Contains(err.Error(), "have not caught up: "+wiped.ID) {
			return fmt.Errorf("the check does not name the wiped node: %w", err)
		}
		return nil
	})
}

func TestDrainedNodeIsCalledDrained(t *testing.T) {
	c := startCluster(t, 6, 5)
	requireNoError(t, c.runCommand("node", "drain", "n6"))
	c.waitForMatches(func() string { return c.waitForCommand("status", "--shards") }, `n6 .* drained`, `n6 was draining and left`)
}

func TestHotKeyIsNamedWithItsShard(t *testing.T) {
	c := startCluster(t, 5, 5)
	const key = "<b>merchant</b>\t\x1b[31m"
	store := c.openClient()
	c.waitForMatches(func() string {
		for range 20 {
			_, err := store.Add(t.Context(), client.AddRequest{Key: key, Delta: 1, Create: true})
			requireNoError(t, err)
		}
		c.writeData(dataSet{"cold", 20, 10})
		return c.waitForCommand("status", "--hot-keys") + c.waitForCommand("status", "--hot-keys", "--json") + c.getPage("/")
	}, `HOT KEY .*\n`+regexp.QuoteMeta(strconv.Quote(key))+` +\d +0\.0 +[1-9]`, `HOT SHARD .*\n\d `,
		regexp.QuoteMeta(`"hot_keys":[{"key":"\u003cb\u003emerchant`), regexp.QuoteMeta(`&#34;&lt;b&gt;merchant&lt;/b&gt;\t\x1b[31m&#34;</a>`))
}
