package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/devcluster"
)

func (c *testCluster) waitForAddress(node devcluster.Node) {
	c.t.Helper()
	c.waitUntil(func(ctx context.Context) error {
		clusterMap, err := c.FetchMap(ctx)
		if err == nil && clusterMap.FindNodeByName(node.ID).Address != node.GetAddress() {
			err = fmt.Errorf("the map has %+v, expected the address %s", clusterMap.FindNodeByName(node.ID), node.GetAddress())
		}
		return err
	})
}

func TestClusterFollowsNodesToNewAddresses(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, staleClient := dataSet{"key", 64, 20}, c.openClient()
	// The load keeps opening clients, and one without a cluster ID refuses the former addresses.
	c.Endpoints = c.Endpoints[3:]
	load := c.startReleasedLoad("released", c.Endpoints)
	for index, test := range []struct {
		host         string
		isAdvertised bool
	}{{"127.0.0.1", false}, {"127.0.0.2", false}, {"localhost", true}} {
		node, address := c.Nodes[index], fmt.Sprint(test.host, ":", c.Config.BasePort+10+index)
		if test.isAdvertised {
			node.Command = append(slices.Clone(node.Command), "--advertise-address", address)
		}
		moved := c.restartAtAddress(node, address)
		c.waitForAddress(moved)
		c.waitForReadiness(moved, http.StatusOK, "ok")
		load.waitForProgress()
	}
	requireNoError(t, c.WaitForRecovery(t.Context()))
	c.writeData(data)

	// This client has only the first map, in which three of five addresses are wrong.
	for shard := range c.Config.Settings.ShardCount {
		c.requireWriteAndRead(staleClient, c.findKey("stale/", shard+1))
	}
	c.requireBalances("released", load.stop())
	requireNoError(t, c.CompareDigests(t.Context()))
}

func TestCopyOfRunningNodeExits(t *testing.T) {
	c := startCluster(t, 5, 5)
	original, directory := c.Nodes[0], filepath.Join(c.directory, "copy")
	requireNoError(t, c.KillNodes(original))
	requireNoError(t, os.CopyFS(directory, os.DirFS(original.DataDirectory)))
	requireNoError(t, c.RestartNodes(t.Context(), original))
	output, exitCode := c.runBinary(slices.Concat(original.Command[1:], []string{"--data-dir", directory, "--listen", fmt.Sprint("127.0.0.1:", c.Config.BasePort+10)})...)
	if exitCode <= 0 || !strings.Contains(output, "another process runs under this node's name") {
		t.Errorf("the copy exited with code %d, expected a refusal: %s", exitCode, output)
	}
	c.waitForAddress(original)
	c.waitForReadiness(original, http.StatusOK, "ok")
}

func TestNodeThatIsNoMemberIsNotReady(t *testing.T) {
	c := startCluster(t, 7, 5)
	running, stopped := c.Nodes[0], c.Nodes[1]
	c.Endpoints = c.Endpoints[2:]
	c.waitForReadiness(running, http.StatusOK, "ok")
	requireNoError(t, c.runCommand("node", "remove", running.ID))
	c.waitForResponse(running.APIURL+"/startupz", http.StatusServiceUnavailable, "removed from the cluster")
	c.waitForReadiness(running, http.StatusServiceUnavailable, "")

	// This node never gets the map that removes it.
	requireNoError(t, c.KillNodes(stopped))
	requireNoError(t, c.runCommand("node", "remove", stopped.ID))
	requireNoError(t, c.RestartNodes(t.Context(), stopped))
	c.waitForResponse(stopped.APIURL+"/startupz", http.StatusServiceUnavailable, "was removed from the cluster")
	c.waitForReadiness(stopped, http.StatusServiceUnavailable, "")

	survivor := c.Nodes[6]
	c.waitForReadiness(survivor, http.StatusOK, "ok")
	requireNoError(t, c.KillNodes(c.Nodes[2:6]...))
	c.waitForResponse(survivor.APIURL+"/startupz", http.StatusServiceUnavailable, "no peer accepts this node")
}
