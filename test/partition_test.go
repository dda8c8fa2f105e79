package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
	"bunting.example/wqkv/test/workload"
)

const grayDelay = 800 * time.Millisecond

var noFault = &wqkvv1.SetFaultRequest{}

func (c *testCluster) isolateNodes(side ...devcluster.Node) {
	others := c.ListOtherNodes(side...)
	requireNoError(c.t, c.SetFault(c.t.Context(), &wqkvv1.SetFaultRequest{DropTo: harness.ListNames(others)}, side...))
	requireNoError(c.t, c.SetFault(c.t.Context(), &wqkvv1.SetFaultRequest{DropTo: harness.ListNames(side)}, others...))
}

func (c *testCluster) clearFaults() {
	requireNoError(c.t, c.SetFault(c.t.Context(), noFault, c.Nodes...))
}

func (c *testCluster) findKey(prefix string, shard uint32) string {
	clusterMap, err := c.FetchMap(c.t.Context())
	requireNoError(c.t, err)
	return workload.FindKey(clusterMap, prefix, quorum.ShardID(shard))
}

// requireWriteAndRead waits until key can be written, and requires to read that value.
func (c *testCluster) requireWriteAndRead(through *client.Client, key string) {
	c.t.Helper()
	request := client.PutRequest{Key: key, Overwrite: true, RequestID: client.NewRequestID()}
	request.Value = []byte(request.RequestID.String())
	var entry client.Entry
	c.waitUntil(func(ctx context.Context) (err error) {
		if _, err = through.Put(ctx, request); err == nil {
			entry, err = through.Get(ctx, key)
		}
		return err
	})
	if string(entry.Value) != string(request.Value) {
		c.t.Fatalf("key %s contains %q, expected %q", key, entry.Value, request.Value)
	}
}

func TestMinoritySideRefuses(t *testing.T) {
	const timeout = 2 * time.Second
	c := startCluster(t, 5, 5, "--reweighting", "off", "--request-timeout", timeout.String())
	key, goClient := c.findKey("split/", 1), c.openClient()
	c.requireWriteAndRead(goClient, key)
	leader := c.findNode(c.getShard(1).Leader)
	minority := []devcluster.Node{leader, c.ListOtherNodes(leader)[0]}
	c.isolateNodes(minority...)
	// The old leader's value is stale from here on.
	c.requireWriteAndRead(goClient, key)

	requireRefusal := func(name string, call func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*timeout)
		defer cancel()
		// An error from the wire has arrived before the caller's deadline.
		if err := call(ctx); connect.CodeOf(err) != connect.CodeUnavailable || !connect.IsWireError(err) || !strings.Contains(err.Error(), "votes") {
			t.Errorf("%s returned %v, expected unavailable with the votes reached and needed", name, err)
		}
	}
	for index, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		service := wqkvv1connect.NewKVClient(workload.NewHTTPClient(nil, index == 0), minority[index].APIURL, protocol)
		requireRefusal("Get on "+minority[index].ID, func(ctx context.Context) error {
			_, err := service.Get(ctx, connect.NewRequest(&wqkvv1.GetRequest{Key: key}))
			return err
		})
		requireRefusal("Add on "+minority[index].ID, func(ctx context.Context) error {
			request := &wqkvv1.AddRequest{Key: c.findKey("refused/", 1), Delta: new(int64(1)), Create: true, RequestId: client.NewRequestID().String()}
			_, err := service.Add(ctx, connect.NewRequest(request))
			return err
		})
	}

	c.clearFaults()
	requireNoError(t, c.CompareDigests(t.Context()))
	if entry, err := goClient.Get(t.Context(), c.findKey("refused/", 1)); err != nil || entry.Found {
		t.Fatalf("the refused write's key has %+v, error %v", entry, err)
	}

	requireNoError(t, c.KillNodes(c.ListOtherNodes(minority...)...))
	if output, exitCode := c.runBinary("get", key, "--endpoints", leader.APIURL, "--timeout", timeout.String()); exitCode != 4 {
		t.Fatalf("wqkv get without a quorum exited with code %d, expected 4: %s", exitCode, output)
	}
}

// The bounds only tell a fault that sets the latency from one that does not; `wqkv bench` measures it.
func TestOneFailedNodeDoesNotSetLatency(t *testing.T) {
	c := startCluster(t, 6, 6)
	key, goClient, ctx := c.findKey("latency/", 1), c.openClient(), t.Context()
	for _, kind := range []harness.FaultKind{harness.SlowNetwork, harness.SlowDisk, harness.Isolate, harness.Pause, harness.Kill} {
		leader := c.findNode(c.getShard(1).Leader)
		switch kind {
		case harness.SlowNetwork:
			requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{NetworkDelay: durationpb.New(grayDelay)}, leader))
		case harness.SlowDisk:
			requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(grayDelay)}, leader))
		case harness.Isolate:
			c.isolateNodes(leader)
		case harness.Pause:
			requireNoError(t, c.SignalNodes(syscall.SIGSTOP, leader))
		default:
			requireNoError(t, c.KillNodes(leader))
		}
		latencies := make([]time.Duration, 100)
		for index := range latencies {
			startTime := time.Now()
			_, err := goClient.Add(ctx, client.AddRequest{Key: key, Delta: 1, Create: true})
			requireNoError(t, err)
			_, err = goClient.Get(ctx, key)
			requireNoError(t, err)
			latencies[index] = time.Since(startTime)
		}
		slices.Sort(latencies)
		summary := fmt.Sprintf("%s of the leader: a write and a read take %v at the median and %v at most", kind, latencies[50], latencies[99])
		if t.Log(summary); latencies[50] >= grayDelay/2 {
			t.Errorf("the median is not below %v", grayDelay/2)
		}
		if kind == harness.Kill {
			requireNoError(t, c.RestartNodes(ctx, leader))
		}
		requireNoError(t, c.SignalNodes(syscall.SIGCONT, leader))
		c.clearFaults()
		requireNoError(t, c.WaitForRecovery(ctx))
	}
}
