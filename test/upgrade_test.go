package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// upgradeCluster is a cluster that began with the released binary.
type upgradeCluster struct {
	*testCluster
	releasedPath string
	// installedPath is a link to the binary with which a node starts next.
	installedPath string
}

func startReleasedCluster(t *testing.T, nodeCount int, replicaCount uint32) *upgradeCluster {
	return startClusterOf(t, previousRelease, nodeCount, replicaCount)
}

func startClusterOf(t *testing.T, released release, nodeCount int, replicaCount uint32) *upgradeCluster {
	base, config := prepareCluster(t, nodeCount, replicaCount)
	c := &upgradeCluster{base, base.getBuildOf(released).binaryPath, filepath.Join(base.directory, "wqkv")}
	requireNoError(t, os.Symlink(c.releasedPath, c.installedPath))
	config.BinaryPath = c.installedPath
	c.startNodes(config)
	return c
}

// restartWith follows the documented procedure for each node in turn, and admits a wiped node.
func (c *upgradeCluster) restartWith(path string, nodes ...devcluster.Node) {
	c.t.Helper()
	requireNoError(c.t, errors.Join(os.Remove(c.installedPath), os.Symlink(path, c.installedPath)))
	for _, node := range nodes {
		_, statError := os.Stat(node.DataDirectory)
		requireNoError(c.t, c.RestartNodes(c.t.Context(), node))
		if errors.Is(statError, os.ErrNotExist) {
			requireNoError(c.t, c.runCommand("node", "add", node.GetAddress()))
		}
		c.waitForReadiness(node, http.StatusOK, "ok")
		c.waitUntil(func(context.Context) error { return c.runCommand("status", "--check") })
	}
}

func (c *upgradeCluster) runReleasedCommand(arguments ...string) (string, int) {
	return c.runExecutable(c.releasedPath, arguments...)
}

func (c *testCluster) waitForProtocolVersion(expected protocol.Version, nodes ...devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitForResponse(node.APIURL+"/metrics", http.StatusOK, fmt.Sprintf("\nwqkv_protocol_version %d\n", expected))
	}
}

func (c *testCluster) requireBalances(keyPrefix string, expected int64) {
	c.t.Helper()
	page, err := c.openClient().Scan(c.t.Context(), client.ScanRequest{Prefix: keyPrefix + "/", Limit: client.MaxScanLimit})
	if err != nil || len(page.Entries) != releasedKeyCount || slices.ContainsFunc(page.Entries, func(entry client.Entry) bool { return string(entry.Value) != fmt.Sprint(expected) }) {
		c.t.Errorf("the keys are %+v, error %v; expected %d keys with the balance %d", page.Entries, err, releasedKeyCount, expected)
	}
}

func TestUpgradeFromReleasedCommitFailsNoOperation(t *testing.T) {
	c := startReleasedCluster(t, 7, 6)
	ctx, endpoints, backupDirectory := t.Context(), strings.Join(c.Endpoints, ","), filepath.Join(c.directory, "backup")
	// More than --min-log-size, so that the directories have checkpoints.
	data := dataSet{"before", 400, 4000}
	requireNoError(t, c.runCommand("settings", "set", "history_retention=720h"))
	c.writeData(data)
	if output, exitCode := c.runReleasedCommand("backup", backupDirectory, "--endpoints", endpoints); exitCode != 0 {
		t.Fatalf("the released backup command failed: %s", output)
	}
	load := c.startReleasedLoad("released", c.Endpoints)
	stopCurrentLoad := c.startCurrentLoad("current")

	for index, node := range c.Nodes {
		c.restartWith(binaryPath, node)
		load.waitForProgress()
		if index != 3 {
			continue
		}
		// Until the last node is upgraded, a node can go back, and be rebuilt from either version's state copies.
		c.waitForProtocolVersion(previousRelease.version, c.Nodes[:index+1]...)
		c.restartWith(c.releasedPath, c.Nodes[:index+1]...)
		c.restartWith(binaryPath, c.Nodes[:index+1]...)
		for wiped, path := range map[int]string{0: binaryPath, 6: c.releasedPath} {
			requireNoError(t, errors.Join(c.KillNodes(c.Nodes[wiped]), os.RemoveAll(c.Nodes[wiped].DataDirectory)))
			c.restartWith(path, c.Nodes[wiped])
			load.waitForProgress()
		}
	}
	c.waitForProtocolVersion(protocol.Latest, c.Nodes...)
	load.waitForProgress()
	// The long-lived client must dial again, with whichever map it has.
	c.restartWith(binaryPath, c.Nodes...)
	load.waitForProgress()
	c.requireBalances("released", load.stop())
	requireNoError(t, stopCurrentLoad())
	c.verifyData(data)
	requireNoError(t, c.CompareDigests(ctx))
	for _, arguments := range [][]string{{"status"}, {"get", data.getKey(0)}, {"history", data.getKey(0)}, {"export", "--sum"}} {
		if output, exitCode := c.runReleasedCommand(append(arguments, "--endpoints", endpoints)...); exitCode != 0 {
			t.Errorf("the released command %q failed after the upgrade: %s", arguments, output)
		}
	}
	requireNoError(t, c.runCommand("backup", backupDirectory+"-3"))
	requireNoError(t, c.runCommand("restore", backupDirectory+"-3", "--dry-run"))

	config := c.Config
	restored := &testCluster{t: t, directory: filepath.Join(c.directory, "restored")}
	config.BinaryPath, config.DataDirectory, config.BasePort = binaryPath, restored.directory, config.BasePort+15
	config.Settings.ForRestore = true
	requireNoError(t, c.KillNodes(c.Nodes...))
	restored.startNodes(config)
	requireNoError(t, restored.runCommand("restore", backupDirectory))
	restored.verifyData(data)
}

// startCurrentLoad counts in one balance with this commit's client. stop returns the first error or wrong answer.
func (c *testCluster) startCurrentLoad(key string) (stop func() error) {
	store, stopped, result := c.openClient(), make(chan struct{}), make(chan error, 1)
	go func() {
		for expected := int64(1); ; expected++ {
			added, err := store.Add(c.t.Context(), client.AddRequest{Key: key, Delta: 1, Create: true})
			if err != nil || added.Balance != expected {
				result <- fmt.Errorf("Add returned %+v, error %w; expected the balance %d", added, err, expected)
				return
			}
			select {
			case <-stopped:
				result <- nil
				return
			default:
			}
		}
	}()
	return func() error {
		close(stopped)
		return <-result
	}
}

func TestProtocolVersionWaitsForEveryNodeAndThenExcludesOldBinaries(t *testing.T) {
	c := startReleasedCluster(t, 7, 5)
	data, dead := dataSet{"before", 50, 20}, c.Nodes[6]
	c.writeData(data)
	c.restartWith(binaryPath, c.Nodes[:6]...)
	// Both binaries apply these holds and transfers, and must reach the same state.
	c.requireBalances("mixed", c.startReleasedLoad("mixed", c.Endpoints).stop())
	requireNoError(t, c.CompareDigests(t.Context()))
	requireNoError(t, c.KillNodes(dead))
	c.Endpoints = c.Endpoints[:6]
	c.waitForOutput("are removed: n7.", "status")
	c.waitForProtocolVersion(previousRelease.version, c.Nodes[:6]...)

	requireNoError(t, c.runCommand("node", "remove", dead.ID))
	c.waitForProtocolVersion(protocol.Latest, c.Nodes[:6]...)

	spare := c.buildSpareNode()
	c.startExecutable(c.releasedPath, spare)
	c.waitForOutput(fmt.Sprintf("supports protocol version %d, expected %d", previousRelease.version, protocol.Latest), "node", "add", spare.GetAddress())

	// A downgrade. The manifest alone must stop it, since the map's file can be lost or lag behind the log.
	downgraded := c.Nodes[0]
	requireNoError(t, errors.Join(c.KillNodes(downgraded), os.Remove(filepath.Join(downgraded.DataDirectory, "cluster-map"))))
	if output, exitCode := c.runReleasedCommand(downgraded.Command[1:]...); exitCode == 0 || !strings.Contains(output, "newer format version") {
		t.Errorf("the released binary exited with code %d on an upgraded directory, expected a refusal: %s", exitCode, output)
	}
	// With an empty directory it starts, but gets neither the map nor a log.
	downgraded.Command = append(slices.Clone(downgraded.Command), "--data-dir", filepath.Join(c.directory, "empty"))
	downgraded.LogFile += ".downgraded"
	c.startExecutable(c.releasedPath, downgraded)
	c.waitForLogLine(downgraded, "upgrade its binary")
	c.waitForReadiness(downgraded, http.StatusServiceUnavailable, "not initialized")
	c.verifyData(data)
}

func TestMaxProtocolVersionDefersTheRaise(t *testing.T) {
	c := startCluster(t, 5, 5)
	c.waitForProtocolVersion(protocol.Latest, c.Nodes...)
	requireNoError(t, c.KillNodes(c.Nodes...))

	config := c.Config
	config.DataDirectory, config.ServerArguments = filepath.Join(c.directory, "limited"), append(config.ServerArguments, "--max-protocol-version", fmt.Sprint(protocol.Oldest))
	c.startNodes(config)
	for index, node := range c.Nodes {
		c.waitForProtocolVersion(protocol.Oldest, c.Nodes...)
		node.Command = append(slices.Clone(node.Command), "--max-protocol-version", fmt.Sprint(protocol.Latest))
		c.restartAtAddress(node, node.GetAddress())
		if index < len(c.Nodes)-1 {
			c.waitForOutput("until these nodes run with a higher one or are removed: "+c.Nodes[index+1].ID, "status")
		}
	}
	c.waitForProtocolVersion(protocol.Latest, c.Nodes...)
}
