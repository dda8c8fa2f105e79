package test

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"bunting.example/wqkv/internal/tools/devcluster"
)

// buildSuccessor returns an empty node with the name of removed, at another address.
func (c *testCluster) buildSuccessor(removed devcluster.Node) devcluster.Node {
	successor := c.buildSpareNode()
	successor.ID = removed.ID
	successor.Command = slices.Concat(successor.Command, []string{"--name", removed.ID})
	return successor
}

// The process misses both maps, so no map that it may adopt says that it was removed.
func TestPausedProcessResumesAfterItsNameWasReused(t *testing.T) {
	c := startCluster(t, 6, 5)
	removed := c.Nodes[5]
	c.writeData(dataSet{"key", 50, 20})
	c.Endpoints = c.Endpoints[:5]
	requireNoError(t, errors.Join(c.SignalNode(removed.ID, syscall.SIGSTOP), c.runCommand("node", "remove", removed.ID)))
	successor := c.buildSuccessor(removed)
	c.startProcess(successor)
	requireNoError(t, errors.Join(c.runCommand("node", "add", successor.GetAddress()), c.checkReplicas(removed.ID, true)))
	data := dataSet{"key", 50, 30}
	c.writeData(data)

	c.requireNoFailedOperation(func() error { return c.SignalNode(removed.ID, syscall.SIGCONT) })
	c.waitForResponse(removed.APIURL+"/readyz", http.StatusServiceUnavailable, "removed")
	c.waitForAddress(successor)
	c.waitForReadiness(successor, http.StatusOK, "ok")
	c.verifyData(data)
}

func TestSuccessorOfRemovedNodeKeepsItsIDThroughLossesOfItsDirectory(t *testing.T) {
	c := startCluster(t, 6, 5)
	data, removed := dataSet{"key", 50, 20}, c.Nodes[5]
	c.writeData(data)
	c.Endpoints = c.Endpoints[:5]
	requireNoError(t, errors.Join(c.KillNodes(removed), c.runCommand("node", "remove", removed.ID)))
	successor := c.buildSuccessor(removed)
	index := slices.Index(successor.Command, "--rejoin-cluster-id")
	successor.Command = slices.Delete(successor.Command, index, index+2)
	admitDirectory := func(directory string) {
		node := successor
		node.Command = slices.Concat(node.Command, []string{"--data-dir", directory})
		process := c.startExecutable(binaryPath, node)
		requireNoError(t, errors.Join(c.runCommand("node", "add", node.GetAddress()), c.checkReplicas(node.ID, true)))
		c.waitForReadiness(node, http.StatusOK, "ok")
		requireNoError(t, errors.Join(c.WaitForRecovery(t.Context()), c.CompareDigests(t.Context()), process.Process.Kill()))
		_ = process.Wait() // the error is that of the signal
	}
	admitDirectory(successor.DataDirectory)
	admitDirectory(successor.DataDirectory + "-empty")
	requireNoError(t, os.CopyFS(successor.DataDirectory+"-copy", os.DirFS(successor.DataDirectory+"-empty")))
	admitDirectory(successor.DataDirectory + "-copy")

	// A copy of the removed node's directory has the member's name and address.
	requireNoError(t, os.CopyFS(removed.DataDirectory+"-copy", os.DirFS(removed.DataDirectory)))
	successor.Command = slices.Concat(successor.Command, []string{"--data-dir", removed.DataDirectory + "-copy"})
	c.startProcess(successor)
	c.requireCommandOutput("has the data directory of a removed node", "node", "add", successor.GetAddress())
	c.verifyData(data)
}
