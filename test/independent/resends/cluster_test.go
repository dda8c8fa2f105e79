package resends

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

// recoveryTimeout only ends a test that is stuck.
const recoveryTimeout = 90 * time.Second

// target is an interface at an address.
type target struct {
	driver.Driver
	name, address string
}

// testCluster is a cluster with its clients and the record of their calls.
type testCluster struct {
	*cluster.Cluster
	t *testing.T
	// usesOldAPI limits the clients to the requests of earlier releases. It changes only while no client runs.
	usesOldAPI bool
	// runsFirstRelease describes the cluster at its start.
	runsFirstRelease bool
	// isRestored means that a Resolve cancels no recent write, which the backup's cluster may have applied.
	isRestored bool

	mutex   sync.Mutex
	targets []target
	record  record.Record
}

// newConfig describes a cluster of this checkout in which every node has every shard.
func newConfig(t *testing.T, name string, replicaCount int) cluster.Config {
	directory := t.TempDir()
	if *outputDirectory != "" {
		directory = filepath.Join(*outputDirectory, t.Name())
	}
	return cluster.Config{
		Binary: getBinary(t, buildCheckout), Directory: filepath.Join(directory, name), Host: cluster.PickHost(), BasePort: 17700,
		NodeCount: replicaCount, ReplicaCount: replicaCount, ShardCount: 3,
		ServerEnvironment: []string{"WQKV_ARCHIVE_TAIL_SIZE=1KiB", "WQKV_ARCHIVE_FILE_SIZE=16KiB", "WQKV_ARCHIVE_FILTER_MEMORY=2KiB"},
	}
}

func startCluster(t *testing.T, config cluster.Config) *testCluster {
	t.Helper()
	created, err := cluster.Create(t.Context(), config)
	c := &testCluster{
		Cluster: created, t: t, record: record.Record{ReplicaCount: config.ReplicaCount, Origin: time.Now()},
		usesOldAPI: config.Binary != getBinary(t, buildCheckout), isRestored: slices.Contains(config.InitFlags, "--for-restore"),
	}
	t.Cleanup(c.close)
	requireNoError(t, err)
	c.connectTargets()
	return c
}

func (c *testCluster) close() {
	for _, crash := range c.Close() {
		c.t.Error(crash)
	}
	if *outputDirectory != "" {
		requireNoError(c.t, c.record.Save(filepath.Join(c.Directory, "record.jsonl.gz")))
	}
}

// connectTargets follows a change of the members or of usesOldAPI.
func (c *testCluster) connectTargets() {
	var targets []target
	for _, node := range c.ListMembers() {
		if c.usesOldAPI {
			targets = append(targets, target{driver.NewGRPC(node.Connection).UseOldAPI(), "grpc", node.Address})
			continue
		}
		targets = append(targets, target{driver.NewGRPC(node.Connection), "grpc", node.Address},
			target{driver.NewJSON(node.Address, c.ID), "json", node.Address},
			target{driver.NewStream(c.t.Context(), node.Connection), "stream", node.Address})
	}
	if !c.usesOldAPI {
		store, err := client.New(c.t.Context(), client.Config{Endpoints: c.ListEndpoints(), ClusterID: c.ID})
		requireNoError(c.t, err)
		c.t.Cleanup(func() { store.Close() })
		targets = append(targets, slices.Repeat([]target{{driver.GoClient{Client: store}, "go", ""}}, c.ReplicaCount)...)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.targets = targets
}

// send makes and records one attempt through a random interface.
func (c *testCluster) send(request record.Request) record.Response {
	c.mutex.Lock()
	chosen := c.targets[rand.N(len(c.targets))]
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	call := record.Call{Request: request, Interface: chosen.name, Address: chosen.address}
	call.Start = time.Since(c.record.Origin)
	call.Response = chosen.Send(ctx, request)
	call.End = time.Since(c.record.Origin)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Calls = append(c.record.Calls, call)
	return call.Response
}

// settle repeats request until it gets an answer or an error that no retry changes.
func (c *testCluster) settle(request record.Request) (response record.Response) {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		response = c.send(request)
		isPermanent := response.Code == "invalid_argument" || response.Code == "failed_precondition"
		if isPermanent || response.Code == "" && response.Outcome != "pending" {
			break
		}
	}
	return response
}

// callUntilAnswered sends an idempotent request to random nodes over gRPC, without recording it. failed_precondition is an answer.
func (c *testCluster) callUntilAnswered(method string, request, response proto.Message) (err error) {
	waitError := cluster.WaitUntil(c.t.Context(), recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		err = c.ShuffleMembers()[0].Connection.Call(ctx, method, request, response)
		if status.Code(err) == codes.FailedPrecondition {
			return nil
		}
		return err
	})
	return cmp.Or(waitError, err)
}

func (c *testCluster) runCommand(arguments ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	_, err := c.RunCommand(ctx, arguments...)
	requireNoError(c.t, err)
}

// requireCommandError runs a command that must fail with expectedText.
func (c *testCluster) requireCommandError(expectedText string, arguments ...string) {
	c.t.Helper()
	_, err := c.RunCommand(c.t.Context(), arguments...)
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("%q returned %v, expected an error with %q", arguments, err, expectedText)
	}
}

func (c *testCluster) waitUntil(attempt func() error) {
	c.t.Helper()
	requireNoError(c.t, cluster.WaitUntil(c.t.Context(), recoveryTimeout, attempt))
}

// waitForStatus waits until the status has the property that description names.
func (c *testCluster) waitForStatus(description string, hasProperty func(*api.ClusterStatus) bool) (status *api.ClusterStatus) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		if status, err = c.GetStatus(c.t.Context()); err == nil && !hasProperty(status) {
			return fmt.Errorf("expected %s in the status %v", description, status)
		}
		return err
	})
	return status
}

// heal starts all members, and waits until the runbook allows the next restart or wipe.
func (c *testCluster) heal() {
	c.t.Helper()
	requireNoError(c.t, c.Heal(c.t.Context(), recoveryTimeout))
	c.waitUntil(func() error {
		_, err := c.RunCommand(c.t.Context(), "status", "--check")
		return err
	})
}

// restartInTurn restarts each node with binary, as a rolling upgrade does.
func (c *testCluster) restartInTurn(binary string) {
	c.t.Helper()
	for _, node := range c.ShuffleMembers() {
		cluster.Stop(syscall.SIGTERM, node.Process)
		node.SetBinary(binary)
		requireNoError(c.t, errors.Join(node.Start(), node.WaitUntilHealthy(c.t.Context(), "/startupz")))
	}
}

func (c *testCluster) startEmptyNode() *cluster.Node {
	c.t.Helper()
	node, err := c.StartEmptyNode()
	requireNoError(c.t, errors.Join(err, node.WaitUntilHealthy(c.t.Context(), "/healthz")))
	return node
}

// discardNode kills a node that a command has removed, at once, and makes added members.
func (c *testCluster) discardNode(removed *cluster.Node, added ...*cluster.Node) {
	c.t.Helper()
	cluster.KillNodes([]*cluster.Node{removed})
	c.SetMembers(append(slices.DeleteFunc(c.ListMembers(), func(node *cluster.Node) bool { return node == removed }), added...))
	c.connectTargets()
}

func (c *testCluster) replaceNode(old *cluster.Node) {
	c.t.Helper()
	added := c.startEmptyNode()
	old.AllowExit()
	c.runCommand("node", "replace", old.Name, added.Address)
	c.discardNode(old, added)
}

// startRestoreTarget starts an empty cluster that waits for a restore.
func startRestoreTarget(t *testing.T, name string, replicaCount, shardCount int) *testCluster {
	config := newConfig(t, name, replicaCount)
	config.ShardCount = shardCount
	config.InitFlags = []string{"--for-restore"}
	return startCluster(t, config)
}

// verifyRestore restores directory, which is a backup of the present state of l, and checks old and new writes there.
func (l *ledger) verifyRestore(directory string, shardCount int) {
	t := l.cluster.t
	t.Helper()
	restored := startRestoreTarget(t, "restored-"+filepath.Base(directory), l.cluster.ReplicaCount, shardCount)
	defer cluster.KillNodes(restored.ListMembers())
	l.restoreAndVerify(restored, directory)
}

func (l *ledger) restoreAndVerify(restored *testCluster, directory string) {
	restored.t.Helper()
	restored.runCommand("restore", directory)
	copied := l.copyTo(restored)
	copied.writePayments(50)
	copied.verify()
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.Directory, name) }
