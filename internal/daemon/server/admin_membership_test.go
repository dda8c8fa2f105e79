package server

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
)

func loadMapFrom(t *testing.T, node *testNode) *placement.Map {
	t.Helper()
	client := router.New(router.Config{Endpoints: []string{node.address}})
	defer client.Close()
	clusterMap, err := client.LoadMap(t.Context())
	requireNoError(t, err)
	return clusterMap
}

func TestMembershipBuildsOnAMapThatTheSystemShardLost(t *testing.T) {
	nodes := startNodes(t, 7)
	initCluster(t, nodes[:5])
	mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[5].address}})
	// As after a rollback of the system shard, the nodes have a version that it lacks.
	lost, err := loadMapFrom(t, nodes[0]).DrainNode("n5")
	requireNoError(t, err)
	mustCall(t, nodes[0].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: lost.Encode()})

	mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[6].address}})
	if current := loadMapFrom(t, nodes[0]); !hasState(current, "n7", placement.Active) || !hasState(current, "n5", placement.Draining) {
		t.Errorf("the map has the nodes %+v, expected n7 active and n5 draining", current.Nodes)
	}
}

func TestAdmissionDoesNotWaitForPushToSilentMember(t *testing.T) {
	t.Parallel()
	for name, callMethod := range map[string]func(ctx context.Context, receiver *testNode, address string) error{
		"AddNodes": func(ctx context.Context, receiver *testNode, address string) error {
			_, err := receiver.admin.AddNodes(ctx, connect.NewRequest(&wqkvv1.AddNodesRequest{Addresses: []string{address}}))
			return err
		},
		"ReplaceNode": func(ctx context.Context, receiver *testNode, address string) error {
			_, err := receiver.admin.ReplaceNode(ctx, connect.NewRequest(&wqkvv1.ReplaceNodeRequest{Node: "n5", Address: address}))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The warning is the last step of the push, so blocking it prolongs the push without a real timeout.
			var isArmed, isBlocked atomic.Bool
			unblocked := make(chan struct{})
			unblockPush := sync.OnceFunc(func() { close(unblocked) })
			defer unblockPush()
			blockWarning := func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == slog.MessageKey && strings.HasPrefix(attribute.Value.String(), "cluster map push incomplete") && isArmed.Load() {
					isBlocked.Store(true)
					<-unblocked
				}
				return attribute
			}
			nodes := startNodes(t, 6, func(config *Config) {
				config.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: blockWarning}))
			})
			initCluster(t, nodes[:5])
			// The push goes to the members of the system shard in the new map. n6 takes the replica of n4 or n5, so n3 is among them.
			nodes[2].stop()
			isArmed.Store(true)
			callError := make(chan error, 1)
			go func() { callError <- callMethod(t.Context(), nodes[0], nodes[5].address) }()
			waitUntil(t, "the new node has the map during the push", func() bool {
				if len(callError) > 0 {
					t.Fatalf("the call ended with the error %v, expected a failed push first", <-callError)
				}
				return isBlocked.Load() && getNodeInfo(t, nodes[5]).Initialized
			})
			unblockPush()
			requireNoError(t, <-callError)
			clusterMap := loadMapFrom(t, nodes[0])
			if members := clusterMap.Shards[quorum.SystemShard].Members; !slices.Contains(members, clusterMap.FindNodeByName("n3").ID) {
				t.Errorf("the system shard has the members %v, expected the silent node n3 among them", members)
			}
		})
	}
}
