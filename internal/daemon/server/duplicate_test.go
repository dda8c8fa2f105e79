package server

import (
	"context"
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/daemon/node"
)

func TestStartedCopiesSupersedeNoRunningNode(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	var copies []Config
	for _, original := range nodes {
		original.stop()
		config := buildTestConfig(t, original.config.Name)
		requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(original.config.DataDirectory)))
		copies = append(copies, config)
	}
	for index, original := range nodes {
		nodes[index] = startNode(t, original.config, nil)
	}
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)

	// Without a server the copy does not exit, so the result depends on no race.
	duplicate, err := node.Open(node.Config{
		Name: copies[0].Name, ClusterName: copies[0].ClusterName, DataDirectory: copies[0].DataDirectory,
		Engine: copies[0].Engine, MinFreeDiskBytes: 1, Logger: copies[0].Logger,
	})
	requireNoError(t, err)
	defer duplicate.Close()
	waitUntil(t, "the copy has dropped 50 frames", func() bool {
		traffic := duplicate.GetTraffic()
		if traffic.PeerConnections > 0 {
			t.Fatalf("the copy has %d peer connections, expected 0", traffic.PeerConnections)
		}
		return traffic.DroppedPeerFrames >= 50
	})
	requireNoError(t, duplicate.Close())

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var runs errgroup.Group
	for _, config := range copies {
		runs.Go(func() error { return Run(ctx, config) })
	}
	if err := runs.Wait(); !errors.Is(err, node.ErrDuplicate) || ctx.Err() != nil {
		t.Fatalf("the copies returned %v, expected each to exit as a duplicate", err)
	}
	putKeys(t, nodes[0], 20)
}
