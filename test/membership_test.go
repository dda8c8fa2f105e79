package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bunting.example/wqkv/test/harness"
)

// checkReplicas waits until the named node is, or is not, in some vote table.
func (c *testCluster) checkReplicas(name string, isExpected bool) error {
	return harness.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		hasReplica := false
		for _, shard := range status.Shards {
			for _, member := range shard.Members {
				hasReplica = hasReplica || member.Node == name
			}
		}
		if !status.AllShardsServing || hasReplica != isExpected {
			return fmt.Errorf("node %s has a replica: %v, expected %v; status: %v", name, hasReplica, isExpected, status)
		}
		return nil
	})
}

func TestMembershipChangesFailNoOperation(t *testing.T) {
	c := startCluster(t, 7, 6)
	data := dataSet{"before", 300, 1000}
	c.writeData(data)
	added, replacement := c.startSpareNode(), c.startSpareNode()
	removed, replaced := c.Nodes[0], c.Nodes[1]
	// Clients stop using a node before it is removed; the Go client finds all nodes by itself.
	c.Endpoints = slices.Clone(c.Endpoints[2:])
	c.requireNoFailedOperation(
		func() error {
			return errors.Join(c.runCommand("node", "add", added.GetAddress()), c.checkReplicas(added.ID, true))
		},
		func() error {
			return errors.Join(c.runCommand("node", "drain", removed.ID), c.checkReplicas(removed.ID, false))
		},
		func() error { return errors.Join(c.runCommand("node", "remove", removed.ID), c.KillNodes(removed)) },
		func() error {
			return errors.Join(c.runCommand("node", "replace", replaced.ID, replacement.GetAddress()),
				c.checkReplicas(replaced.ID, false), c.checkReplicas(replacement.ID, true), c.KillNodes(replaced))
		},
	)
	c.verifyData(data)
}

func TestDeadNodeIsReplaced(t *testing.T) {
	c := startCluster(t, 6, 6)
	data, replacement := dataSet{"before", 100, 100}, c.startSpareNode()
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes[0]))
	c.Endpoints = c.Endpoints[1:]
	c.requireNoFailedOperation(func() error {
		return errors.Join(c.runCommand("node", "replace", c.Nodes[0].ID, replacement.GetAddress()), c.checkReplicas(replacement.ID, true))
	})
	c.verifyData(data)
}

func TestRemovedNameIsReusedAndItsOldDirectoryStaysRefused(t *testing.T) {
	c := startCluster(t, 6, 5)
	data, reused := dataSet{"before", 100, 100}, c.Nodes[5]
	c.writeData(data)
	c.Endpoints = c.Endpoints[:5]
	// A node that is removed while it is dead keeps its replicas, and a map in which it is active.
	requireNoError(t, errors.Join(c.KillNodes(reused), c.runCommand("node", "remove", reused.ID)))
	runOnDirectory := func(directory string) (stop func()) {
		node := reused
		node.Command = slices.Concat(node.Command, []string{"--data-dir", directory})
		process := c.startExecutable(binaryPath, node)
		return func() {
			requireNoError(t, process.Process.Kill())
			_ = process.Wait() // the error is that of the signal
		}
	}
	requireRefusal := func(directory string) {
		defer runOnDirectory(directory)()
		c.requireCommandOutput("has the data directory of a removed node", "node", "add", reused.GetAddress())
		c.waitForResponse(reused.APIURL+"/startupz", http.StatusServiceUnavailable, "removed")
	}
	requireRefusal(reused.DataDirectory)

	second := filepath.Join(c.directory, "second")
	stop := runOnDirectory(second)
	c.requireNoFailedOperation(func() error {
		return errors.Join(c.runCommand("node", "add", reused.GetAddress()), c.checkReplicas(reused.ID, true))
	})
	stop()
	requireRefusal(reused.DataDirectory)
	stop = runOnDirectory(reused.DataDirectory)
	c.requireCommandOutput("one of them was removed", "status")
	stop()
	// Without its map, the directory still has the ID with which it joined.
	requireNoError(t, os.Remove(filepath.Join(reused.DataDirectory, "cluster-map")))
	stop = runOnDirectory(reused.DataDirectory)
	c.waitForLogLine(reused, "belongs to another node")
	stop()

	stop = runOnDirectory(second)
	c.waitForReadiness(reused, http.StatusOK, "ok")
	requireNoError(t, errors.Join(c.CompareDigests(t.Context()), c.runCommand("node", "remove", reused.ID)))
	stop()
	runOnDirectory(filepath.Join(c.directory, "third"))
	requireNoError(t, errors.Join(c.runCommand("node", "add", reused.GetAddress()), c.checkReplicas(reused.ID, true)))
	c.verifyData(data)
}
