package server

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

func removeNode(t *testing.T, coordinator *testNode, name string) {
	t.Helper()
	waitUntil(t, name+" is removed", func() bool {
		return mustCall(t, coordinator.admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: name}).Done
	})
}

// startWithMissedRemovals returns five members, and the stopped n6 and n7, whose maps lack their removals.
func startWithMissedRemovals(t *testing.T) (members []*testNode, n6, n7 *testNode) {
	nodes := initCluster(t, startNodes(t, 7))
	for _, node := range nodes[5:] {
		waitForMember(t, node)
	}
	for _, node := range nodes[5:] {
		node.stop()
	}
	removeNode(t, nodes[0], "n6")
	removeNode(t, nodes[0], "n7")
	waitForMaps(t, nodes[:5], getNodeInfo(t, nodes[0]).MapVersion)
	return nodes[:5], nodes[5], nodes[6]
}

// messageWatcher is a log handler that notes a message.
type messageWatcher struct {
	message   string
	hasLogged atomic.Bool
}

func (*messageWatcher) Enabled(context.Context, slog.Level) bool { return true }
func (w *messageWatcher) WithAttrs([]slog.Attr) slog.Handler     { return w }
func (w *messageWatcher) WithGroup(string) slog.Handler          { return w }

func (w *messageWatcher) Handle(_ context.Context, record slog.Record) error {
	if strings.Contains(record.Message, w.message) {
		w.hasLogged.Store(true)
	}
	return nil
}

func TestRemovedNodeRefusesAdminCallsDespiteItsOldMap(t *testing.T) {
	t.Parallel()
	members, n6, n7 := startWithMissedRemovals(t)
	expectedVersion := getNodeInfo(t, members[0]).MapVersion
	empty := startNode(t, stopForEmptyDirectory(t, n6), nil)
	removed := startNode(t, n7.config, nil).admin
	const code, message = connect.CodeUnavailable, identity.RemovedNodeMessage

	expectCallError(t, removed.DropArchiveFile, &wqkvv1.DropArchiveFileRequest{Name: strings.Repeat("0", 64), Confirm: true}, code, message)
	expectCallError(t, removed.SetSettings, &wqkvv1.SetSettingsRequest{Values: map[string]string{"read_only": "true"}}, code, message)
	expectRefusalsWithoutQuorum := func() {
		t.Helper()
		expectCallError(t, removed.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{empty.address}}, code, message)
		expectCallError(t, removed.GetSettings, &wqkvv1.GetSettingsRequest{}, code, message)
		expectCallError(t, removed.GrantTrust, &wqkvv1.GrantTrustRequest{}, code, message)
		expectCallError(t, removed.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true}, code, message)
		expectCallError(t, removed.ClearLostState, &wqkvv1.ClearLostStateRequest{AcceptDamage: true}, code, message)
	}
	expectRefusalsWithoutQuorum()
	if version := loadMapFrom(t, members[0]).Version; version != expectedVersion {
		t.Errorf("the map has version %d, expected %d", version, expectedVersion)
	}
	for _, member := range members[2:] {
		member.stop()
	}
	expectRefusalsWithoutQuorum()
	if info := getNodeInfo(t, empty); info.Initialized {
		t.Errorf("the empty node is {%v}, expected no map", info)
	}
}

func TestRemovedNodeKeepsTheAddressOfItsSuccessor(t *testing.T) {
	t.Parallel()
	members, n6, n7 := startWithMissedRemovals(t)
	addNodes(t, members[0], startNode(t, stopForEmptyDirectory(t, n6), nil))
	expectedVersion := getNodeInfo(t, members[0]).MapVersion

	// The removed n7 confirms the new address of the removed n6.
	getNodeInfo(t, startNode(t, n7.config, nil))
	watcher := &messageWatcher{message: "this node's address"}
	moved := n6.config
	moved.ListenAddress = reserveAddress(t)
	moved.AdvertiseAddress = moved.ListenAddress
	moved.Logger = slog.New(watcher)
	startNode(t, moved, nil)
	waitUntil(t, "the removed n6 has tried to commit its address", watcher.hasLogged.Load)

	// A change of nothing adopts the committed map.
	mustCall(t, members[0].admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n7"})
	if version := getNodeInfo(t, members[0]).MapVersion; version != expectedVersion {
		t.Errorf("the map has version %d, expected %d", version, expectedVersion)
	}
}

func TestEmptyNodeTakesNoIDFromTheMapOfARemovedNode(t *testing.T) {
	t.Parallel()
	members, n6, n7 := startWithMissedRemovals(t)
	watcher := &messageWatcher{message: "refused a peer"}
	config := stopForEmptyDirectory(t, n6)
	config.RejoinClusterID = n6.config.RejoinClusterID
	config.Logger = slog.New(watcher)
	empty := startNode(t, config, nil)
	startNode(t, n7.config, nil)
	waitUntil(t, "the removed n7 has dialed", func() bool { return watcher.hasLogged.Load() || getNodeInfo(t, empty).Initialized })

	addNodes(t, members[0], empty)
	if info := getNodeInfo(t, empty); !info.Initialized || getNodeID(info) == placement.DeriveNodeID("n6") {
		t.Errorf("the new n6 is {%v}, expected a map and another ID than the removed one", info)
	}
}

func TestRepeatedRemovalSparesTheSuccessor(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 7)
	admin := initCluster(t, nodes[:6])[0].admin
	id := mustCall(t, admin.IdentifyNode, &wqkvv1.IdentifyNodeRequest{Node: "n6"}).NodeId
	removeNode(t, nodes[0], "n6")
	expectedVersion := addNodes(t, nodes[0], startNode(t, stopForEmptyDirectory(t, nodes[5]), nil)).MapVersion

	for _, response := range []*wqkvv1.MembershipResponse{
		mustCall(t, admin.DrainNode, &wqkvv1.DrainNodeRequest{Node: "n6", NodeId: id}),
		mustCall(t, admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n6", NodeId: id}),
	} {
		if !response.Done || response.MapVersion != expectedVersion {
			t.Errorf("the response is {%v}, expected done in map version %d", response, expectedVersion)
		}
	}
	expectCallError(t, admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: "n6", NodeId: id, Address: nodes[6].address}, connect.CodeInvalidArgument, "already removed")
	expectCallError(t, admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n5", NodeId: id}, connect.CodeInvalidArgument, "node_id")
	if mustCall(t, admin.IdentifyNode, &wqkvv1.IdentifyNodeRequest{Node: "n6"}).NodeId == id {
		t.Errorf("the new n6 has the ID %x of the removed one", id)
	}
}
