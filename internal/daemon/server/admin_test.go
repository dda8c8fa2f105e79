package server

import (
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

func TestInitRefusesInvalidAndConflictingCalls(t *testing.T) {
	nodes := startNodes(t, 6)
	admin := nodes[0].admin
	foreignConfig := buildTestConfig(t, "foreign")
	foreignConfig.ClusterName = "other"
	foreign := startNode(t, foreignConfig, nil)
	expectCallError(t, admin.Init, buildInitRequest(append(nodes[:5:5], foreign)), connect.CodeFailedPrecondition, `cluster name "other"`)
	expectCallError(t, admin.Init, buildInitRequest(nodes[:4]), connect.CodeInvalidArgument, "replicas")
	expectCallError(t, admin.Init, buildInitRequest(append(nodes[:5:5], nodes[0])), connect.CodeInvalidArgument, "already in use")
	expectCallError(t, admin.Init, &wqkvv1.InitRequest{Addresses: []string{nodes[0].address + "/path"}}, connect.CodeInvalidArgument, "host:port")
	if statusCode, _ := nodes[0].sendHTTP(t, "/readyz", "", nil); statusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz returned %d before init, expected 503", statusCode)
	}

	initCluster(t, nodes[:5])
	if !mustCall(t, nodes[1].admin.Init, buildInitRequest(nodes[:5])).Resumed {
		t.Error("a repeated init was not reported as resumed")
	}
	expectCallError(t, nodes[5].admin.Init, buildInitRequest(nodes), connect.CodeAlreadyExists, "already initialized")
	waitUntil(t, "the node is ready", func() bool {
		statusCode, _ := nodes[0].sendHTTP(t, "/readyz", "", nil)
		return statusCode == http.StatusOK
	})
}

// interruptInit installs the map of cluster 42 on the first node only, after restartCount others have restarted.
func interruptInit(t *testing.T, nodes []*testNode, restartCount int) *wqkvv1.InitRequest {
	request := buildInitRequest(nodes)
	var members []placement.Node
	for _, node := range nodes {
		info := mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
		members = append(members, placement.Node{Name: info.Name, Address: node.address, InitBootID: info.BootId})
	}
	clusterMap, err := buildInitialMap(nodes[0].config.ClusterName, request.Settings, members, placement.ChooseCellSize(runtime.NumCPU()), protocol.Latest)
	requireNoError(t, err)
	clusterMap.ClusterID = 42
	for index := 1; index <= restartCount; index++ {
		nodes[index].stop()
		nodes[index] = startNode(t, nodes[index].config, nil)
	}
	mustCall(t, nodes[0].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: clusterMap.Encode()})
	return request
}

func TestInitResumesOrExplainsAfterRestarts(t *testing.T) {
	for _, restartCount := range []int{2, 3} {
		nodes := startNodes(t, 5)
		request := interruptInit(t, nodes, restartCount)
		if restartCount == 2 {
			initCluster(t, nodes)
		} else {
			expectCallError(t, nodes[0].admin.Init, request, connect.CodeFailedPrecondition, "empty their data directories")
		}
	}
}

func TestReweightRefusesNewMember(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 6))
	request := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Shard{Shard: 1}}
	for _, node := range nodes {
		request.Members = append(request.Members, &wqkvv1.Member{Node: node.config.Name, Votes: 1})
	}
	expectCallError(t, nodes[0].admin.Reweight, request, connect.CodeInvalidArgument, "is not a member of the shard")
}

func TestInitResumesAfterPartialPush(t *testing.T) {
	nodes := startNodes(t, 5)
	request := interruptInit(t, nodes, 0)
	if response := mustCall(t, nodes[4].admin.Init, request); response.ClusterId != 42 || !response.Resumed {
		t.Errorf("init returned {%v}, expected it to resume cluster 42", response)
	}
	waitForStatus(t, nodes[4], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}

func TestConcurrentInitsCreateOneCluster(t *testing.T) {
	nodes := startNodes(t, 5)
	callErrors := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		request := buildInitRequest(nodes)
		request.Settings.ShardCount += uint32(index)
		calls.Go(func() { _, callErrors[index] = node.admin.Init(t.Context(), connect.NewRequest(request)) })
	}
	calls.Wait()
	if failures := slices.DeleteFunc(callErrors, func(err error) bool { return err == nil }); len(failures) != len(nodes)-1 {
		t.Fatalf("%d calls failed, expected all but one: %v", len(failures), failures)
	}
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}

func TestShardAndNodeCommands(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 6))
	admin := nodes[5].admin
	expected := putKeys(t, nodes[0], 20)

	t.Run("reweight", func(t *testing.T) {
		before := mustCall(t, admin.ShowShard, &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Key{Key: "k"}})
		request := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Key{Key: "k"}}
		for _, member := range before.Members[:5] {
			request.Members = append(request.Members, &wqkvv1.Member{Node: member.Node, Votes: 2})
		}
		after := mustCall(t, admin.Reweight, request)
		if after.Shard != before.Shard || after.Epoch <= before.Epoch || after.WriteThreshold != 6 {
			t.Errorf("reweight returned {%v} after {%v}", after, before)
		}
		request.Members[0].Votes = 50
		expectCallError(t, admin.Reweight, request, connect.CodeInvalidArgument, "failure_margin")
		request.Members[0].Node = "absent"
		expectCallError(t, admin.Reweight, request, connect.CodeInvalidArgument, "absent")
		expectCallError(t, admin.ShowShard, &wqkvv1.ShowShardRequest{}, connect.CodeInvalidArgument, "key and shard")
		expectCallError(t, admin.ShowShard, &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: 99}}, connect.CodeInvalidArgument, "shard is 99")
	})

	t.Run("export through every node", func(t *testing.T) {
		for _, key := range []string{"large/1", "large/2", "large/3", "large/4", "large/5", "large/6", "large/7", "large/8", "large/9"} {
			for _, suffix := range []string{"a", "b"} {
				expected[key+suffix] = strings.Repeat(suffix, 64<<10)
				mustCall(t, nodes[0].kv.Put, buildOverwrite(key+suffix, expected[key+suffix]))
			}
		}
		// Each replica of a shard serves it in turn.
		for memberIndex := range 5 {
			if actual := exportKeys(t, nodes, memberIndex); !maps.Equal(actual, expected) {
				t.Errorf("export from member %d returned %d keys, expected %d equal ones", memberIndex, len(actual), len(expected))
			}
		}
	})

	t.Run("digests converge", func(t *testing.T) {
		waitUntil(t, "the replicas of each shard are equal", func() bool {
			digests, equalCount := map[uint32]*wqkvv1.ShardDigest{}, 0
			for _, node := range nodes {
				for _, digest := range mustCall(t, admin.GetShardDigests, &wqkvv1.GetShardDigestsRequest{Node: node.config.Name}).Digests {
					if digests[digest.Shard] == nil {
						digests[digest.Shard] = digest
					}
					if proto.Equal(digests[digest.Shard], digest) {
						equalCount++
					}
				}
			}
			return equalCount == 5*(testShardCount+1)
		})
	})

	t.Run("fault on an unreachable node", func(t *testing.T) {
		expectCallError(t, admin.SetFault, &wqkvv1.SetFaultRequest{Node: "n1", DiskDelay: durationpb.New(-1)}, connect.CodeInvalidArgument, "disk_delay")
		mustCall(t, admin.SetFault, &wqkvv1.SetFaultRequest{Node: "n1", NetworkDelay: durationpb.New(time.Hour), DropTo: []string{"n2", "n6"}})
		waitForStatus(t, nodes[5], "n1 is down and all shards serve", func(status *wqkvv1.ClusterStatus) bool {
			return status.Nodes[0].Health == "down" && status.Nodes[0].StatusError != "" && status.AllShardsServing
		})
		mustCall(t, admin.SetFault, &wqkvv1.SetFaultRequest{Node: "n1"})
		waitForStatus(t, nodes[5], "n1 is healthy", func(status *wqkvv1.ClusterStatus) bool { return status.Nodes[0].Health == "healthy" })
	})

	t.Run("clear lost state", func(t *testing.T) {
		if cleared := mustCall(t, admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true}).Nodes; len(cleared) != len(nodes) {
			t.Errorf("cleared %v, expected all %d nodes", cleared, len(nodes))
		}
	})
}

func exportKeys(t *testing.T, nodes []*testNode, memberIndex int) map[string]string {
	values := map[string]string{}
	for shard := uint32(1); shard <= testShardCount; shard++ {
		name := mustCall(t, nodes[0].admin.ShowShard, &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: shard}}).Members[memberIndex].Node
		node := nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.config.Name == name })]
		stream, err := wqkvv1connect.NewSnapshotsClient(node.httpClient, node.url).ReadShard(t.Context(), connect.NewRequest(&wqkvv1.ReadShardRequest{Shard: shard, ReadsSecrets: true, FormatVersion: uint32(protocol.Latest)}))
		requireNoError(t, err)
		for stream.Receive() {
			for _, entry := range stream.Msg().Entries {
				values[entry.Key] = string(entry.Value)
				if entry.Version > stream.Msg().MaxVersion {
					t.Errorf("version %d exceeds max_version %d", entry.Version, stream.Msg().MaxVersion)
				}
			}
		}
		requireNoError(t, stream.Err())
		requireNoError(t, stream.Close())
	}
	return values
}

func TestMembershipChangesKeepData(t *testing.T) {
	nodes := startNodes(t, 7)
	initCluster(t, nodes[:5])
	expected := putKeys(t, nodes[0], 20)
	expectCallError(t, nodes[0].admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n1"}, connect.CodeInvalidArgument, "replicas")
	expectCallError(t, nodes[0].admin.DrainNode, &wqkvv1.DrainNodeRequest{Node: "absent"}, connect.CodeInvalidArgument, "absent")

	for range 2 {
		if response := mustCall(t, nodes[1].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[5].address}}); response.MapVersion != 2 {
			t.Fatalf("add returned map version %d, expected 2", response.MapVersion)
		}
	}
	waitUntil(t, "n1 has removed itself", func() bool {
		return mustCall(t, nodes[0].admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n1"}).Done
	})
	nodes[0].stop()
	nodes[1].stop()
	waitUntil(t, "the stopped n2 is replaced", func() bool {
		return mustCall(t, nodes[2].admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: "n2", Address: nodes[6].address}).Done
	})
	waitForStatus(t, nodes[6], "five nodes have every shard", func(status *wqkvv1.ClusterStatus) bool {
		return len(status.Nodes) == 5 && status.AllShardsServing && len(status.ShardsMoving) == 0 && status.KeyCount == 20
	})
	if actual := scanKeys(t, nodes[6], ""); !maps.Equal(actual, expected) {
		t.Errorf("scan returned %v, expected %v", actual, expected)
	}
}
