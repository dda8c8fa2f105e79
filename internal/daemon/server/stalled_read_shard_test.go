package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/planner"
)

func (n *testNode) readWholeShard(ctx context.Context, request *wqkvv1.ReadShardRequest) error {
	request.ReadsSuspensions, request.ReadsSecrets = true, true
	request.FormatVersion = uint32(protocol.Latest)
	stream, err := wqkvv1connect.NewSnapshotsClient(n.httpClient, n.url).ReadShard(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		continue
	}
	return stream.Err()
}

// ReadShard without a snapshot number is the read of `backup --no-snapshot`.
func TestReadWithoutSnapshotNeedsWriteQuorumOnlyBehindUncommittedWrite(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5, func(config *Config) { config.Engine.Mechanisms = planner.Mechanisms{} }))
	mustCall(t, nodes[0].kv.Put, buildOverwrite("account/1", "acknowledged"))
	shard := mustCall(t, nodes[0].admin.ShowShard, &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Key{Key: "account/1"}})
	leader := nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.config.Name == shard.Leader })]
	followers := slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return node == leader })
	setDiskDelays := func(delay time.Duration) {
		for _, node := range followers[:3] {
			mustCall(t, node.admin.SetFault, &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(delay)})
		}
	}
	waitForRead := func(shard uint32) {
		waitUntil(t, "the shard is read", func() bool {
			return slices.ContainsFunc(nodes, func(node *testNode) bool {
				return node.readWholeShard(t.Context(), &wqkvv1.ReadShardRequest{Shard: shard}) == nil
			})
		})
	}
	setDiskDelays(time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := leader.kv.Put(ctx, connect.NewRequest(buildOverwrite("account/1", "uncommitted"))); connect.CodeOf(err) != connect.CodeUnknown && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		t.Fatalf("the write returned %v, expected no outcome", err)
	}

	if err := leader.readWholeShard(t.Context(), &wqkvv1.ReadShardRequest{Shard: shard.Shard}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the read behind the write returned %v, expected unavailable", err)
	}
	requireNoError(t, leader.readWholeShard(t.Context(), &wqkvv1.ReadShardRequest{Shard: shard.Shard, Salvage: true}))
	waitForRead(shard.Shard%testShardCount + 1)
	setDiskDelays(0)
	waitForRead(shard.Shard)
}
