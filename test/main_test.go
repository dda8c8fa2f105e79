// Package test checks the promises in docs/guarantees.md on clusters of real processes.
package test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"

	// Only a child process compiles the binary; this import makes a change in it invalidate the cached test result.
	_ "bunting.example/wqkv/internal/tools/cli"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
	"bunting.example/wqkv/test/harness"
)

// runtimeDirectoryVariable keeps the flush markers of all nodes out of the user's default directory.
const runtimeDirectoryVariable = "WQKV_RUNTIME_DIR"

// archiveTailSize lets the few outcomes of a test reach archive files and merges.
const archiveTailSize = "4KiB"

var binaryPath string

// clusterSlots bounds the clusters that run at once, whatever the core count.
var clusterSlots = make(chan struct{}, 4)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "wqkv-test-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	if binaryPath, err = devcluster.BuildBinary(context.Background(), ".", directory); err != nil {
		log.Panic(err)
	}
	// Earlier releases ignore the variable. The nodes of a local cluster get the flag in startNodes.
	if err := os.Setenv("WQKV_ARCHIVE_TAIL_SIZE", archiveTailSize); err != nil {
		log.Panic(err)
	}
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "wqkv-test-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(runtimeDirectory)
	if err := os.Setenv(runtimeDirectoryVariable, runtimeDirectory); err != nil {
		log.Panic(err)
	}
	// A local cluster passes no WQKV_ variable to its nodes.
	harness.ServerArguments = append(harness.ServerArguments, "--runtime-dir", runtimeDirectory)
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testCluster adds assertions to a local cluster.
type testCluster struct {
	*harness.Local
	t *testing.T
	// directory contains the cluster's files. It is kept after a failure.
	directory  string
	spareCount int
}

// prepareCluster marks the test as parallel and reserves a directory and ports.
func prepareCluster(t *testing.T, nodeCount int, replicaCount uint32) (*testCluster, devcluster.Config) {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	directory, err := os.MkdirTemp("", "wqkv-"+filepath.Base(t.Name())+"-")
	requireNoError(t, err)
	basePort := clustertest.ReservePorts(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the node logs and the history are in %s", directory)
		} else {
			requireNoError(t, os.RemoveAll(directory))
		}
	})
	return &testCluster{t: t, directory: directory}, devcluster.Config{
		BinaryPath: binaryPath, DataDirectory: filepath.Join(directory, "cluster"), NodeCount: nodeCount, BasePort: basePort,
		Settings: &wqkvv1.ClusterSettings{ReplicaCount: replicaCount, ShardCount: 8}, ServerArguments: slices.Clone(harness.ServerArguments),
	}
}

func startCluster(t *testing.T, nodeCount int, replicaCount uint32, serverArguments ...string) *testCluster {
	c, config := prepareCluster(t, nodeCount, replicaCount)
	config.ServerArguments = append(config.ServerArguments, serverArguments...)
	c.startNodes(config)
	return c
}

// startClusterWithoutHistory has the setting of an upgraded cluster. Its files have only outcomes.
func startClusterWithoutHistory(t *testing.T, serverArguments ...string) *testCluster {
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, serverArguments...)
	config.Settings.HistoryRetention = durationpb.New(0)
	c.startNodes(config)
	return c
}

func (c *testCluster) startNodes(config devcluster.Config) {
	if config.BinaryPath == binaryPath { // an earlier release may refuse the flag
		config.ServerArguments = append([]string{"--archive-tail-size", archiveTailSize}, config.ServerArguments...)
	}
	local, err := harness.StartLocal(c.t.Context(), config)
	requireNoError(c.t, err)
	c.Local = local
	c.t.Cleanup(func() { requireNoError(c.t, local.Close()) })
	if !config.Settings.GetForRestore() { // such a cluster serves only after its restore
		requireNoError(c.t, c.WaitForRecovery(c.t.Context()))
	}
}

// startProcess runs a node outside the local cluster's control until the test ends.
func (c *testCluster) startProcess(node devcluster.Node) { c.startExecutable(binaryPath, node) }

func (c *testCluster) startExecutable(path string, node devcluster.Node) *exec.Cmd {
	logFile, err := os.Create(node.LogFile)
	requireNoError(c.t, err)
	defer logFile.Close()
	process := exec.CommandContext(c.t.Context(), path, node.Command[1:]...)
	process.Stdout, process.Stderr = logFile, logFile
	requireNoError(c.t, process.Start())
	c.t.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it
	requireNoError(c.t, c.WaitForListener(c.t.Context(), node.APIURL))
	return process
}

// buildSpareNode describes an empty node with a new name and port.
func (c *testCluster) buildSpareNode() devcluster.Node {
	c.spareCount++
	name, address := fmt.Sprint("spare", c.spareCount), fmt.Sprint("127.0.0.1:", c.Config.BasePort+len(c.Nodes)+c.spareCount)
	directory := filepath.Join(c.directory, name)
	return devcluster.Node{
		ID: name, APIURL: "http://" + address, DataDirectory: directory, LogFile: directory + ".log",
		Command: slices.Concat(c.Nodes[0].Command, []string{"--name", name, "--listen", address, "--data-dir", directory}),
	}
}

func (c *testCluster) startSpareNode() devcluster.Node {
	node := c.buildSpareNode()
	c.startProcess(node)
	return node
}

// runBinary returns the combined output and the exit code of wqkv.
func (c *testCluster) runBinary(arguments ...string) (string, int) {
	return c.runExecutable(binaryPath, arguments...)
}

func (c *testCluster) runExecutable(path string, arguments ...string) (string, int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*harness.ProgressTimeout)
	defer cancel()
	process := exec.CommandContext(ctx, path, arguments...)
	output, err := process.CombinedOutput()
	if _, isExit := errors.AsType[*exec.ExitError](err); !isExit {
		requireNoError(c.t, err)
	}
	return string(output), process.ProcessState.ExitCode()
}

// runCommand runs a client command against the cluster.
func (c *testCluster) runCommand(arguments ...string) error {
	if output, exitCode := c.runBinary(append(arguments, "--endpoints", strings.Join(c.Endpoints, ","))...); exitCode != 0 {
		return fmt.Errorf("wqkv %q exited with code %d: %s", arguments, exitCode, output)
	}
	return nil
}

func (c *testCluster) openClient() *client.Client {
	opened, err := client.New(c.t.Context(), client.Config{Endpoints: c.Endpoints, Timeout: 20 * time.Second})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	return opened
}

func (c *testCluster) waitUntil(check func(ctx context.Context) error) {
	c.t.Helper()
	requireNoError(c.t, harness.WaitUntil(c.t.Context(), check))
}

func (c *testCluster) getShard(shard uint32) (status *wqkvv1.ShardStatus) {
	c.t.Helper()
	attemptCount := 0
	c.waitUntil(func(ctx context.Context) error {
		attemptCount++
		request := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: shard}}
		response, err := c.ConnectAdmin(c.Endpoints[attemptCount%len(c.Endpoints)]).ShowShard(ctx, connect.NewRequest(request))
		if err == nil {
			status = response.Msg
		}
		return err
	})
	return status
}

func (c *testCluster) findNode(name string) devcluster.Node {
	return c.Nodes[slices.Index(harness.ListNames(c.Nodes), name)]
}

func (c *testCluster) listMembers(status *wqkvv1.ShardStatus) (nodes []devcluster.Node) {
	for _, member := range status.Members {
		nodes = append(nodes, c.findNode(member.Node))
	}
	return nodes
}
