package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

// findIndependentShard returns a data shard, and three members of the system shard that are not in it.
func (c *testCluster) findIndependentShard() (uint32, []devcluster.Node) {
	systemMembers := c.listMembers(c.getShard(0))
	for shard := uint32(1); shard <= c.Config.Settings.ShardCount; shard++ {
		names := harness.ListNames(c.listMembers(c.getShard(shard)))
		outsiders := slices.DeleteFunc(slices.Clone(systemMembers), func(node devcluster.Node) bool { return slices.Contains(names, node.ID) })
		if len(outsiders) >= 3 {
			return shard, outsiders[:3]
		}
	}
	c.t.Fatal("every data shard shares three members with the system shard")
	return 0, nil
}

func TestDataPathWithoutSystemShard(t *testing.T) {
	c := startCluster(t, 10, 5)
	shard, victims := c.findIndependentShard()
	key, ctx := c.findKey("key/", shard), t.Context()
	requireNoError(t, c.KillNodes(victims...))
	requireSystemShardDown := func() {
		c.waitUntil(func(ctx context.Context) error {
			status, err := c.GetStatus(ctx)
			if err == nil && !slices.Contains(status.ShardsNotServing, 0) {
				err = fmt.Errorf("the system shard serves: %v", status.Shards[0])
			}
			return err
		})
	}
	requireSystemShardDown()
	goClient := c.openClient()
	c.requireWriteAndRead(goClient, key)

	leader := c.findNode(c.getShard(shard).Leader)
	requireNoError(t, c.KillNodes(leader))
	c.requireWriteAndRead(goClient, key)
	c.waitUntil(func(context.Context) error {
		status := c.getShard(shard)
		if slices.ContainsFunc(status.Members, func(member *wqkvv1.Member) bool { return member.Node == leader.ID && member.Votes > 0 }) {
			return fmt.Errorf("the dead node %s keeps its vote: %v", leader.ID, status)
		}
		return nil
	})

	// The restarted node needs no system shard to rejoin and to take votes again.
	requireNoError(t, c.RestartNodes(ctx, leader))
	c.waitUntil(func(context.Context) error {
		var votes []string
		for _, member := range c.getShard(shard).Members {
			votes = append(votes, member.Node+"=2")
		}
		return c.runCommand("shard", "reweight", "--key", key, "--votes", strings.Join(votes, ","))
	})
	c.requireWriteAndRead(c.openClient(), key)
	requireSystemShardDown()
}

func TestStaleMapsWithSlowSystemShard(t *testing.T) {
	c := startCluster(t, 6, 5)
	data, ctx := dataSet{"key", 64, 20}, t.Context()
	c.writeData(data)
	staleMap, err := c.FetchMap(ctx)
	requireNoError(t, err)
	mapServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(staleMap.Encode()) }))
	defer mapServer.Close()

	// Four of the six nodes in the stale map lose all their replicas.
	arguments := []string{"node", "add", "--no-wait"}
	for range 4 {
		spare := c.startSpareNode()
		c.Nodes, arguments = append(c.Nodes, spare), append(arguments, spare.GetAddress())
	}
	requireNoError(t, c.runCommand(arguments...))
	for _, node := range c.Nodes[:4] {
		requireNoError(t, c.runCommand("node", "drain", node.ID, "--no-wait"))
	}
	for _, node := range c.Nodes[:4] {
		requireNoError(t, c.checkReplicas(node.ID, false))
	}
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{NetworkDelay: durationpb.New(grayDelay)}, c.listMembers(c.getShard(0))[:3]...))

	var group errgroup.Group
	for index := range data.keyCount {
		group.Go(func() error {
			staleClient, err := client.New(ctx, client.Config{Endpoints: []string{mapServer.URL}, Timeout: harness.ProgressTimeout})
			if err != nil {
				return err
			}
			defer staleClient.Close()
			entry, err := staleClient.Get(ctx, data.getKey(index))
			if err != nil || string(entry.Value) != string(data.getValue(index)) {
				return fmt.Errorf("read %+v, error %w", entry, err)
			}
			_, err = staleClient.Put(ctx, client.PutRequest{Key: entry.Key, Value: entry.Value, ExpectedVersion: entry.Version})
			return err
		})
	}
	requireNoError(t, group.Wait())
}
