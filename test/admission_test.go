package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/devcluster"
)

// startWithDefaultAdmission starts a stopped node on directory, without the rejoin-cluster-id of a local cluster.
func (c *testCluster) startWithDefaultAdmission(node devcluster.Node, directory string) {
	index := slices.Index(node.Command, "--rejoin-cluster-id")
	node.Command = slices.Concat(node.Command[:index], node.Command[index+2:], []string{"--data-dir", directory})
	c.startProcess(node)
}

// startAdmittedCopy starts and admits a copy without the help of another node.
func (c *testCluster) startAdmittedCopy(node devcluster.Node) {
	c.startProcess(node)
	if output, exitCode := c.runBinary("node", "add", node.GetAddress(), "--no-wait", "--endpoints", node.APIURL); exitCode != 0 {
		c.t.Fatalf("node add exited with code %d: %s", exitCode, output)
	}
}

func (c *testCluster) requireCommandOutput(expected string, arguments ...string) {
	c.t.Helper()
	output, _ := c.runBinary(append(arguments, "--endpoints", strings.Join(c.Endpoints, ","))...)
	if !strings.Contains(output, expected) {
		c.t.Fatalf("wqkv %q printed:\n%s\nexpected %q", arguments, output, expected)
	}
}

func TestNodeAddAdmitsEmptyMembersWhileNoShardServes(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, wiped, stopped := dataSet{"key", 20, 20}, c.Nodes[:2], c.Nodes[2]
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes[:3]...))
	for _, node := range wiped {
		c.startWithDefaultAdmission(node, t.TempDir())
	}
	c.requireCommandOutput("`wqkv node add "+wiped[0].GetAddress()+" "+wiped[1].GetAddress()+"`", "status")
	c.requireCommandOutput("admitted with lost state", "node", "add", wiped[0].GetAddress(), wiped[1].GetAddress())
	requireNoError(t, errors.Join(c.RestartNodes(t.Context(), stopped), c.WaitForRecovery(t.Context())))
	c.verifyData(data)
	requireNoError(t, c.CompareDigests(t.Context()))
}

func TestNodeAddAdmitsClusterOfCopies(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, clusterID := dataSet{"key", 20, 20}, c.getClusterID()
	c.writeData(data)
	requireNoError(t, c.Stop())
	for _, node := range c.Nodes {
		copied := node.DataDirectory + "-copy"
		requireNoError(t, os.CopyFS(copied, os.DirFS(node.DataDirectory)))
		c.startWithDefaultAdmission(node, copied)
		c.waitForResponse(node.APIURL+"/startupz", http.StatusServiceUnavailable, "has a copied data directory")
	}
	c.requireCommandOutput("wqkv node add", "status")
	c.requireCommandOutput("wqkv node add", "status", "--cluster-id", clusterID)
	c.requireCommandOutput("wqkv node add", "recover", "clear-lost-state", "--all")
	addArguments := append([]string{"node", "add"}, c.Endpoints...)
	c.requireCommandOutput("cluster_id is 0000000000000001", append(slices.Clone(addArguments), "--cluster-id", "1")...)
	// The first command is interrupted after one node, and the repeat finds a member among the endpoints.
	c.requireCommandOutput("admitted with lost state", "node", "add", c.Endpoints[4], "--cluster-id", clusterID)
	c.requireCommandOutput("admitted with lost state", addArguments...)
	requireNoError(t, errors.Join(c.runCommand("recover", "clear-lost-state", "--all"), c.WaitForRecovery(t.Context())))
	c.verifyData(data)
}

func TestNodeCommandsAdmitThroughReleasedNodes(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	data := dataSet{"key", 20, 20}
	c.writeData(data)
	wiped := c.Nodes[0]
	c.Endpoints = c.Endpoints[2:]
	requireNoError(t, errors.Join(c.KillNodes(wiped), os.RemoveAll(wiped.DataDirectory)))
	c.startWithDefaultAdmission(wiped, wiped.DataDirectory)
	c.waitForLogLine(wiped, "has an empty data directory")
	c.requireCommandOutput("admitted with lost state", "node", "add", wiped.GetAddress())
	c.waitForReadiness(wiped, http.StatusOK, "ok")
	requireNoError(t, c.runCommand("node", "add", c.startSpareNode().GetAddress()))
	requireNoError(t, c.runCommand("node", "replace", c.Nodes[1].ID, c.startSpareNode().GetAddress()))

	// An upgraded node adds one of the earlier release.
	released := c.buildSpareNode()
	c.startExecutable(c.releasedPath, released)
	c.Endpoints = []string{wiped.APIURL}
	requireNoError(t, c.runCommand("node", "add", released.GetAddress()))
	c.verifyData(data)
}

// The nodes can commit their new addresses only after clear-lost-state, which must reach them before that.
func TestNodeAddAdmitsCopiesAtNewAddresses(t *testing.T) {
	for name, copyCount := range map[string]int{"most nodes": 3, "all nodes": 5} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 5)
			data := dataSet{"key", 20, 20}
			c.writeData(data)
			requireNoError(t, c.Stop())
			c.Endpoints = nil
			for index, node := range c.Nodes {
				directory := node.DataDirectory
				if index < copyCount {
					directory += "-copy"
					requireNoError(t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
					node.APIURL = fmt.Sprint("http://127.0.0.1:", c.Config.BasePort+10+index)
					node.Command = append(slices.Clone(node.Command), "--listen", node.GetAddress())
				}
				c.startWithDefaultAdmission(node, directory)
				c.Endpoints = append(c.Endpoints, node.APIURL)
			}
			addArguments := append([]string{"node", "add"}, c.Endpoints[:copyCount]...)
			c.Endpoints = c.Endpoints[copyCount%len(c.Nodes):] // without a cluster ID, a member's map must list every endpoint
			c.requireCommandOutput("admitted with lost state", addArguments...)
			c.Endpoints = c.Endpoints[len(c.Endpoints)-1:]
			c.requireCommandOutput("have lost state, and do not count", "recover", "trust-disks", "--rebooted")
			c.waitForCommand("recover", "clear-lost-state", "--all")
			c.waitForCommand("status", "--check")
			c.verifyData(data)
		})
	}
}
