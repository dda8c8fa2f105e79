package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

const pollInterval = 50 * time.Millisecond

func newAdminClient(node Node) wqkvv1connect.AdminClient {
	return wqkvv1connect.NewAdminClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, node.APIURL)
}

// WaitForNodes returns once every node answers on its API port. It fails if a node has exited.
func (c *Cluster) WaitForNodes(ctx context.Context) error {
	return c.waitUntil(ctx, func() error {
		for _, node := range c.Describe().Nodes {
			if _, err := newAdminClient(node).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{})); err != nil {
				return fmt.Errorf("node %s does not answer: %w", node.ID, err)
			}
		}
		return nil
	})
}

// initializeCluster waits for the nodes to listen, calls Init on a new cluster, and waits for all shards to serve.
func (c *Cluster) initializeCluster(ctx context.Context) error {
	request := &wqkvv1.InitRequest{Settings: c.config.Settings}
	var admins []wqkvv1connect.AdminClient
	for _, p := range c.processes {
		request.Addresses = append(request.Addresses, p.node.GetAddress())
		admins = append(admins, newAdminClient(p.node))
	}
	if err := c.WaitForNodes(ctx); err != nil {
		return err
	}

	// An existing cluster can have a manual table, which stays unequal.
	statusRequest := &wqkvv1.GetClusterStatusRequest{IncludeShards: c.config.WaitForEqualVotes && !c.layout.IsInitialized}
	if !c.layout.IsInitialized {
		c.reportProgress("initializing the cluster")
		if _, err := admins[0].Init(ctx, connect.NewRequest(request)); err != nil {
			return fmt.Errorf("initialize the cluster: %w", err)
		}
		c.layout.IsInitialized = true
		if err := c.saveLayout(); err != nil {
			return err
		}
	}

	var lastStatus *wqkvv1.ClusterStatus
	attemptCount := 0
	if err := c.waitUntil(ctx, func() error {
		// The nodes are asked in turn, because one that was removed from the cluster has an old map.
		attemptCount++
		status, err := admins[attemptCount%len(admins)].GetClusterStatus(ctx, connect.NewRequest(statusRequest))
		if err != nil {
			return err
		}
		lastStatus = status.Msg
		if len(clusterstatus.ListStartingShards(status.Msg)) > 0 {
			c.reportProgress("waiting for all shards to serve")
			return fmt.Errorf("%d shards are not serving", len(status.Msg.GetShardsNotServing()))
		}
		if slices.ContainsFunc(status.Msg.GetShards(), hasUnequalVotes) {
			c.reportProgress("waiting for equal votes")
			return errors.New("a shard has unequal votes")
		}
		return nil
	}); err != nil {
		return err
	}
	if err := c.enableRejoin(lastStatus); err != nil {
		return err
	}
	settings := lastStatus.GetSettings()
	requested := proto.CloneOf(settings)
	if proto.Merge(requested, c.config.Settings); !proto.Equal(requested, settings) {
		return fmt.Errorf("%s contains a cluster with the settings {%v}, which cannot change to {%v}; use another data directory",
			c.config.DataDirectory, settings, c.config.Settings)
	}
	return nil
}

// enableRejoin makes every later start of a node name the cluster's ID, so that a wiped node rejoins by itself.
func (c *Cluster) enableRejoin(status *wqkvv1.ClusterStatus) error {
	if c.layout.RejoinClusterID != "" || protocol.Version(status.GetProtocolVersion()) < protocol.Version5 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.layout.RejoinClusterID = identity.ClusterID(status.GetClusterId()).String()
	for index, node := range c.layout.buildNodes(c.config) {
		c.processes[index].node.Command = node.Command
	}
	return c.saveLayout()
}

func hasUnequalVotes(shard *wqkvv1.ShardStatus) bool {
	return shard.GetChanging() || slices.ContainsFunc(shard.GetMembers(), func(member *wqkvv1.Member) bool { return member.GetVotes() != 1 })
}

// waitUntil repeats check until it returns nil, a node exits or ctx ends.
func (c *Cluster) waitUntil(ctx context.Context, check func() error) error {
	for {
		c.mutex.Lock()
		processes := slices.Clone(c.processes)
		c.mutex.Unlock()
		for _, p := range processes {
			if err := p.checkRunning(); err != nil {
				return err
			}
		}
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("startup ended (%w): %w; the node logs are in %s", ctx.Err(), err, c.config.DataDirectory)
		}
	}
}
