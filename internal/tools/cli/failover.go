package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
)

const (
	// maxFailoverAttempts bounds the nodes that are asked before an error counts as the cluster's.
	maxFailoverAttempts = 5
	// slowCallDelay exceeds the time for which a status waits for a silent node.
	slowCallDelay = 3 * time.Second
)

// failoverClient sends the idempotent admin calls of one command. A node that serves a map may still be
// cut off, removed or unable to store, so after a failure it is skipped until all others have failed too.
type failoverClient struct {
	flags    *clientFlags
	progress *progressLogger
	// current was asked last, and clusterMap is the newest map served. Both are nil until a node has answered.
	current         *adminEndpoint
	clusterMap      *placement.Map
	failedAddresses []string
}

func newFailoverClient(command *cobra.Command, flags *clientFlags) *failoverClient {
	return &failoverClient{flags: flags, progress: newProgressLogger(command)}
}

func (c *failoverClient) skipCurrentNode() {
	c.failedAddresses = append(c.failedAddresses, c.current.Address)
}

// selectNode sets c.current to an endpoint that has not failed, else to such a node of the map, else to any endpoint.
func (c *failoverClient) selectNode(ctx context.Context) error {
	endpoints, err := c.flags.parseNodeAddresses(c.flags.endpoints)
	if err != nil {
		return err
	}
	if c.clusterMap == nil {
		return c.openNode(ctx, endpoints) // a subset could select another cluster
	}
	var members []string
	for _, node := range c.clusterMap.Nodes {
		if node.State == placement.Active {
			members = append(members, node.Address)
		}
	}
	for _, addresses := range [][]string{endpoints, members} {
		addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(c.failedAddresses, address) })
		if len(addresses) > 0 && c.openNode(ctx, addresses) == nil {
			return nil
		}
		c.failedAddresses = append(c.failedAddresses, addresses...)
	}
	c.failedAddresses = nil
	return c.openNode(ctx, endpoints)
}

func (c *failoverClient) openNode(ctx context.Context, addresses []string) (err error) {
	c.progress.runSlowStep(fmt.Sprintf("waiting for one of %d nodes, such as %s, to answer", len(addresses), addresses[0]), func() {
		c.current, err = c.flags.openAdmin(ctx, addresses)
	})
	if err == nil && c.current.Map != nil && (c.clusterMap == nil || c.current.Map.Version > c.clusterMap.Version) {
		c.clusterMap = c.current.Map
	}
	return err
}

// callWithFailover calls method on one node after another, until it succeeds or fails for a reason that is not transient.
func callWithFailover[Request, Response any](ctx context.Context, c *failoverClient, method adminMethod[Request, Response], request *Request) (*Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		err := c.selectNode(ctx)
		if err != nil {
			return nil, err
		}
		var response *connect.Response[Response]
		c.progress.runSlowStep(fmt.Sprintf("waiting for the answer of %s; 'wqkv status' shows the nodes that it may lack", c.current.Address), func() {
			ctx, cancel := context.WithTimeout(ctx, c.flags.timeout)
			defer cancel()
			response, err = method(c.current, ctx, connect.NewRequest(request))
		})
		if err == nil {
			return response.Msg, nil
		}
		c.skipCurrentNode()
		if !isTransientError(err) || c.clusterMap == nil || attemptCount == maxFailoverAttempts || ctx.Err() != nil {
			return nil, err
		}
		c.progress.printLine(fmt.Sprintf("asking another node than %s: %v", c.current.Address, err))
	}
}

// getStatus makes the next call ask another node if this one has an old map or may be cut off from a leader.
func (c *failoverClient) getStatus(ctx context.Context, request *wqkvv1.GetClusterStatusRequest, minMapVersion uint64) (*wqkvv1.ClusterStatus, error) {
	status, err := callWithFailover(ctx, c, wqkvv1connect.AdminClient.GetClusterStatus, request)
	if err == nil && (status.GetMapVersion() < minMapVersion || mayBeCutOff(status)) {
		c.skipCurrentNode()
	}
	return status, err
}

// mayBeCutOff reports that the node which gave status may lack a path to a leader. It is false for nil.
func mayBeCutOff(status *wqkvv1.ClusterStatus) bool {
	return !status.GetAllShardsServing() && slices.ContainsFunc(status.GetNodes(), isSilentNode)
}

func isSilentNode(node *wqkvv1.NodeSummary) bool { return node.GetStatusError() != "" }
