package server

import (
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

// redialDuration spans several dials of every peer, and the delay after which a node changes its address.
const redialDuration = moveDelay + 2*time.Second

func getNodeInfo(t *testing.T, node *testNode) *wqkvv1.NodeInfo {
	t.Helper()
	return mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
}

// stopForEmptyDirectory stops node, and returns its configuration with an empty directory and no RejoinClusterID.
func stopForEmptyDirectory(t *testing.T, node *testNode) Config {
	node.stop()
	config := node.config
	config.DataDirectory = t.TempDir()
	config.RejoinClusterID = 0
	return config
}

// stopForCopy stops node, and returns its configuration with a copy of its directory.
func stopForCopy(t *testing.T, node *testNode) Config {
	config := stopForEmptyDirectory(t, node)
	requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(node.config.DataDirectory)))
	return config
}

func requireStaysUnadmitted(t *testing.T, nodes ...*testNode) {
	t.Helper()
	time.Sleep(redialDuration)
	for _, node := range nodes {
		if info := getNodeInfo(t, node); !clusterstatus.AwaitsAdmission(info) {
			t.Fatalf("the node is {%v}, expected it to await admission", info)
		}
	}
}

func addNodes(t *testing.T, coordinator *testNode, added ...*testNode) *wqkvv1.MembershipResponse {
	t.Helper()
	return mustCall(t, coordinator.admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: buildInitRequest(added).Addresses})
}

// waitForReplay tolerates errors, since the port of an admitted copy is closed while it replays its log.
func waitForReplay(t *testing.T, node *testNode) *testNode {
	t.Helper()
	waitUntil(t, "the node has opened its directory", func() bool {
		response, err := node.admin.GetNodeInfo(t.Context(), connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
		return err == nil && !response.Msg.IsUnadmittedCopy
	})
	return node
}

// startCopy starts a node whose RejoinClusterID admits its copied directory.
func startCopy(t *testing.T, config Config) *testNode {
	t.Helper()
	return waitForReplay(t, startNode(t, config, nil))
}

func waitForMember(t *testing.T, node *testNode) {
	t.Helper()
	waitForReadiness(t, waitForReplay(t, node), "ok")
}

func requireKeys(t *testing.T, node *testNode, expected map[string]string) {
	t.Helper()
	if actual := scanKeys(t, node, ""); !maps.Equal(actual, expected) {
		t.Errorf("the keys are %v, expected %v", actual, expected)
	}
}

var directoryReplacements = map[string]func(*testing.T, *testNode) Config{"empty": stopForEmptyDirectory, "copied": stopForCopy}

func TestReplacedDirectoryJoinsOnlyAfterAddNodes(t *testing.T) {
	for kind, replaceDirectory := range directoryReplacements {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			nodes := initCluster(t, startNodes(t, 5))
			expected := putKeys(t, nodes[0], 8)
			replaced := startNode(t, replaceDirectory(t, nodes[0]), nil)
			requireStaysUnadmitted(t, replaced)
			// A restart admits nothing, and neither do the other commands that reach the node.
			replaced.stop()
			replaced = startNode(t, replaced.config, nil)
			expectCallError(t, nodes[1].admin.Init, buildInitRequest(nodes), connect.CodeFailedPrecondition, "wqkv node add "+replaced.address)
			expectCallError(t, nodes[1].admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: "n1", Address: replaced.address}, connect.CodeInvalidArgument, "n1")
			expectCallError(t, replaced.admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: loadMapFrom(t, nodes[1]).Encode()}, connect.CodeUnavailable, kind+" data directory")
			requireStaysUnadmitted(t, replaced)

			status := mustCall(t, nodes[1].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{})
			notes, caveats := clusterstatus.DescribeNode(status.Nodes[0]), strings.Join(clusterstatus.ListCaveats(status), "\n")
			if !strings.Contains(notes, kind+" data directory") || !strings.Contains(caveats, "`wqkv node add "+replaced.address+"`") {
				t.Errorf("the notes are %q and the caveats %q, expected the cause and the remedy", notes, caveats)
			}
			if response := addNodes(t, nodes[1], replaced); !slices.Equal(response.ReadmittedNodes, []string{"n1"}) || response.MapVersion != 1 {
				t.Errorf("AddNodes returned {%v}, expected the readmission of n1 in map version 1", response)
			}
			waitForMember(t, replaced)
			addNodes(t, nodes[1], replaced)
			// The admission is not needed again.
			replaced.stop()
			replaced = startNode(t, replaced.config, nil)
			waitForMember(t, replaced)
			requireKeys(t, replaced, expected)
		})
	}
}

func TestRejoinClusterIDAdmitsOnlyItsCluster(t *testing.T) {
	for kind, replaceDirectory := range directoryReplacements {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			nodes := initCluster(t, startNodes(t, 5))
			expected, clusterID := putKeys(t, nodes[0], 8), identity.ClusterID(getNodeInfo(t, nodes[0]).ClusterId)
			config := replaceDirectory(t, nodes[0])
			config.RejoinClusterID = clusterID + 1
			replaced := startNode(t, config, nil)
			requireStaysUnadmitted(t, replaced)
			replaced.stop()
			config.RejoinClusterID = clusterID
			replaced = startNode(t, config, nil)
			waitForMember(t, replaced)
			requireKeys(t, replaced, expected)
		})
	}
}

func TestEmptyNodeAtAddressOfDeadMemberJoinsNewCluster(t *testing.T) {
	t.Parallel()
	oldNodes := initCluster(t, startNodes(t, 5))
	expected := putKeys(t, oldNodes[0], 8)
	newNodes := startNodes(t, 5)
	newNodes[0].stop()
	newNodes[0] = startNode(t, stopForEmptyDirectory(t, oldNodes[0]), nil)
	requireStaysUnadmitted(t, newNodes[0])
	mustCall(t, initCluster(t, newNodes)[0].kv.Put, buildOverwrite("account/1", "test data"))
	requireKeys(t, oldNodes[1], expected)
}

// A majority runs on empty mount points, or from copies at other addresses, while the originals are away.
func TestUnadmittedMajorityLeavesOriginalDirectoriesIntact(t *testing.T) {
	for kind, replaceDirectory := range directoryReplacements {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			nodes := initCluster(t, startNodes(t, 5))
			expected, clusterID := putKeys(t, nodes[0], 8), identity.ClusterID(getNodeInfo(t, nodes[0]).ClusterId)
			var substitutes []*testNode
			for _, original := range nodes[:3] {
				config := replaceDirectory(t, original)
				if kind == "copied" {
					config.ListenAddress = reserveAddress(t)
					config.RejoinClusterID = clusterID // the configuration was copied too
				}
				substitutes = append(substitutes, startNode(t, config, nil))
			}
			requireStaysUnadmitted(t, substitutes...)
			for index, substitute := range substitutes {
				substitute.stop()
				nodes[index] = startNode(t, nodes[index].config, nil)
			}
			for _, node := range nodes {
				waitForMember(t, node)
			}
			requireKeys(t, nodes[0], expected)
			status := mustCall(t, nodes[0].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeEvents: true})
			if status.MapVersion != 1 || slices.ContainsFunc(status.Events, func(event *wqkvv1.Event) bool { return event.Kind == "disk_rollback" }) {
				t.Errorf("the map has version %d and the events are %v, expected version 1 and no rollback", status.MapVersion, status.Events)
			}
		})
	}
}

func TestAddNodesAdmitsMembersWithoutQuorum(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 5))
	expected := putKeys(t, nodes[0], 8)
	// n3 must be down with its votes: if it has none, every voter answers, and the shards correctly recover.
	// A quorum takes the votes of a stopped node within seconds, so n3 stops last, and leaves no quorum.
	waitForStatus(t, nodes[3], "n3 has a vote in every shard", func(status *wqkvv1.ClusterStatus) bool {
		return status.Nodes[2].Votes == testShardCount+1
	})
	for _, node := range nodes[:3] {
		node.stop()
	}
	nodes[0] = startNode(t, stopForEmptyDirectory(t, nodes[0]), nil)
	nodes[1] = startNode(t, stopForCopy(t, nodes[1]), nil)
	// An address need not be spelled as in the map.
	request := &wqkvv1.AddNodesRequest{Addresses: []string{mapAddress(t, nodes[0]), nodes[1].address}}
	if response := mustCall(t, nodes[3].admin.AddNodes, request); len(response.ReadmittedNodes) != 2 {
		t.Errorf("AddNodes returned {%v}, expected two readmitted nodes", response)
	}
	waitForStatus(t, nodes[3], "both nodes answer with lost state, and no shard serves", func(status *wqkvv1.ClusterStatus) bool {
		return status.Nodes[0].MissingCount+status.Nodes[0].LostStateCount > 0 && status.Nodes[1].LostStateCount > 0 && len(status.ShardsNotServing) == testShardCount+1
	})
	nodes[2] = startNode(t, nodes[2].config, nil)
	waitForMember(t, nodes[0])
	requireKeys(t, nodes[0], expected)
}

func TestCopyIsAdmittedAtNewAddressOnlyWithoutOriginal(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 5))
	config := stopForCopy(t, nodes[0])
	config.ListenAddress = reserveAddress(t)
	// The original moves, so the copy's own map does not lead to it.
	holdAddress(t, nodes[0].address)
	original := restartAtNewPort(t, nodes[0])
	waitUntil(t, "the map has the original's address", func() bool { return loadMapFrom(t, nodes[1]).FindNodeByName("n1").Address == original.address })
	copied := startNode(t, config, nil)
	expectCallError(t, nodes[1].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{copied.address}}, connect.CodeFailedPrecondition, "stop that process")
	expectCallError(t, copied.admin.AdmitNode, &wqkvv1.AdmitNodeRequest{ClusterId: 1}, connect.CodeFailedPrecondition, "cluster_id is 0000000000000001")
	requireStaysUnadmitted(t, copied)

	original.stop()
	addNodes(t, nodes[1], copied)
	waitForMember(t, copied)
}

func TestRepeatedAddNodesAdmitsNodeThatRestartedAfterItsRegistration(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 6)
	initCluster(t, nodes[:5])
	restoreDirectory := blockFirstMap(t, nodes[5])
	expectCallError(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[5].address}}, connect.CodeFailedPrecondition, "save cluster map")
	added := restoreDirectory()
	requireStaysUnadmitted(t, added)
	addNodes(t, nodes[0], added)
	waitForMember(t, added)
}

func TestRepeatedReplaceNodeAdmitsNodeThatRestartedAfterItsRegistration(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 6)
	initCluster(t, nodes[:5])
	restoreDirectory, request := blockFirstMap(t, nodes[5]), &wqkvv1.ReplaceNodeRequest{Node: "n5", Address: nodes[5].address}
	expectCallError(t, nodes[0].admin.ReplaceNode, request, connect.CodeFailedPrecondition, "save cluster map")
	added := restoreDirectory()
	waitUntil(t, "the node is replaced", func() bool { return mustCall(t, nodes[0].admin.ReplaceNode, request).Done })
	waitForMember(t, added)
}

func TestRepeatedInitAdmitsNodeThatRestartedBeforeItsFirstMap(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 5)
	restoreDirectory := blockFirstMap(t, nodes[4])
	expectCallError(t, nodes[0].admin.Init, buildInitRequest(nodes), connect.CodeFailedPrecondition, "save cluster map")
	nodes[4] = restoreDirectory()
	initCluster(t, nodes)
	waitForMember(t, nodes[4])
}

// blockFirstMap keeps node from saving a map. The returned function ends that, and restarts the node.
func blockFirstMap(t *testing.T, node *testNode) func() *testNode {
	getNodeInfo(t, node)
	mapPath := filepath.Join(node.config.DataDirectory, "cluster-map")
	requireNoError(t, os.Mkdir(mapPath, 0o700))
	return func() *testNode {
		node.stop()
		requireNoError(t, os.Remove(mapPath))
		return startNode(t, node.config, nil)
	}
}

// holdAddress refuses the requests to address, and keeps other tests from taking its port.
func holdAddress(t *testing.T, address string) {
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	holder := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: waitTimeout}}
	holder.Start()
	t.Cleanup(holder.Close)
}

// A script repeats init while a majority runs on empty mount points. The other replicas have restarted, so they have
// applied nothing and count no key. An empty coordinator has no map with which to ask them.
func TestRepeatedInitLeavesOriginalDirectoriesIntact(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 5))
	expected := putKeys(t, nodes[0], 1)
	for _, node := range nodes {
		node.stop()
	}
	running := make([]*testNode, len(nodes))
	for index, node := range nodes {
		config := node.config
		if index < 3 {
			config = stopForEmptyDirectory(t, node)
		}
		running[index] = startNode(t, config, nil)
	}
	for _, coordinator := range []*testNode{running[0], running[4]} {
		expectCallError(t, coordinator.admin.Init, buildInitRequest(running), connect.CodeFailedPrecondition, "wqkv node add "+running[0].address)
	}
	for index, substitute := range running[:3] {
		substitute.stop()
		running[index] = startNode(t, nodes[index].config, nil)
	}
	waitForMember(t, running[0])
	requireKeys(t, running[0], expected)
}

func TestRepeatedInitThroughEmptyNodeAdmitsItOnlyWithoutKeys(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 5))
	nodes[0] = startNode(t, stopForEmptyDirectory(t, nodes[0]), nil)
	waitForStatus(t, nodes[1], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	waitForMember(t, initCluster(t, nodes)[0])

	putKeys(t, nodes[1], 1)
	nodes[0] = startNode(t, stopForEmptyDirectory(t, nodes[0]), nil)
	expectCallError(t, nodes[0].admin.Init, buildInitRequest(nodes), connect.CodeFailedPrecondition, "wqkv node add "+nodes[0].address)
}
