package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/grpchealth"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

// waitForProbe waits until path answers with statusCode on each of nodes.
func (c *testCluster) waitForProbe(path string, statusCode int, nodes ...devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(func(context.Context) error {
			response, err := c.HTTPClient.Get(node.APIURL + path)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != statusCode {
				return fmt.Errorf("%s of %s returned %d, expected %d", path, node.ID, response.StatusCode, statusCode)
			}
			return nil
		})
	}
}

func TestSlowOrCutOffNodeIsNotReadyButStarted(t *testing.T) {
	c := startCluster(t, 5, 5)
	for index, fault := range []*wqkvv1.SetFaultRequest{
		{NetworkDelay: durationpb.New(800 * time.Millisecond)},
		{DropTo: harness.ListNames(c.ListOtherNodes(c.Nodes[1]))},
	} {
		victim := c.Nodes[index]
		c.waitForProbe("/readyz", http.StatusOK, c.Nodes...)
		requireNoError(t, c.SetFault(t.Context(), fault, victim))
		c.waitForProbe("/readyz", http.StatusServiceUnavailable, victim)
		c.waitForProbe("/startupz", http.StatusOK, victim)
		c.waitForProbe("/readyz", http.StatusOK, c.ListOtherNodes(victim)...)
		requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{}, victim))
	}
	c.waitForProbe("/readyz", http.StatusOK, c.Nodes...)
}

// waitForGRPCHealth waits until the gRPC health of each of nodes is expected.
func (c *testCluster) waitForGRPCHealth(expected grpchealth.Status, nodes ...devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(func(ctx context.Context) error {
			response, err := grpchealth.NewClient(c.HTTPClient, node.APIURL).Check(ctx, &grpchealth.CheckRequest{})
			if err == nil && response.Status != expected {
				return fmt.Errorf("the gRPC health of %s is %v, expected %v", node.ID, response.Status, expected)
			}
			return err
		})
	}
}

// K32: a node cannot tell silent peers from dead ones, so its gRPC health follows the quorums that it reaches.
func TestMinorityPassesGRPCHealthOnlyWithQuorumOfSomeShard(t *testing.T) {
	// Each shard needs 3 of its 5 members, and with 32 shards some have all the survivors. No vote or replica moves.
	c, config := prepareCluster(t, 7, 5)
	config.Settings.ShardCount = 32
	config.ServerArguments = append(config.ServerArguments, "--mechanisms", "none")
	c.startNodes(config)
	c.waitForProbe("/readyz", http.StatusOK, c.Nodes...)
	c.isolateNodes(c.Nodes[:2]...)
	c.waitForGRPCHealth(grpchealth.StatusNotServing, c.Nodes[:2]...)
	c.clearFaults()
	c.waitForProbe("/readyz", http.StatusOK, c.Nodes...)

	survivors, dead := c.Nodes[:3], c.Nodes[3:]
	c.isolateNodes(survivors...)
	c.waitForProbe("/readyz", http.StatusServiceUnavailable, survivors...)
	c.waitForGRPCHealth(grpchealth.StatusServing, survivors...)

	requireNoError(t, c.KillNodes(dead...))
	requireNoError(t, c.RestartNodes(t.Context(), survivors[0]))
	c.waitForProbe("/readyz", http.StatusServiceUnavailable, survivors...)
	c.waitForGRPCHealth(grpchealth.StatusServing, survivors...)

	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DropTo: harness.ListNames(survivors[1:])}, survivors[0]))
	c.waitForGRPCHealth(grpchealth.StatusNotServing, survivors[0])
}
