package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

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
