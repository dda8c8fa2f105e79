package server

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// rejectingListener closes every new connection while isRejecting is set.
type rejectingListener struct {
	net.Listener
	isRejecting atomic.Bool
}

func (l *rejectingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.isRejecting.Load() {
			return connection, err
		}
		connection.Close()
	}
}

// listMajorityOutsideSystemShard returns three members of one data shard that are not members of the system shard.
func listMajorityOutsideSystemShard(t *testing.T, clusterMap *placement.Map) []quorum.NodeID {
	for _, shard := range clusterMap.Shards {
		members := slices.DeleteFunc(slices.Clone(shard.Members), func(id quorum.NodeID) bool {
			return slices.Contains(clusterMap.Shards[quorum.SystemShard].Members, id)
		})
		if len(members) >= 3 {
			return members[:3]
		}
	}
	t.Fatal("every shard shares a majority with the system shard")
	return nil
}

func TestMembershipChangeWaitsForMembersWithoutFirstMap(t *testing.T) {
	nodes := startNodes(t, 9)
	members, joining := nodes[:8], nodes[8]
	clusterMap, listeners := buildMapOfNodes(t, members, 8), map[quorum.NodeID]*rejectingListener{}
	for index, node := range members {
		listener, err := net.Listen("tcp", reserveAddress(t))
		requireNoError(t, err)
		id := clusterMap.Nodes[index].ID
		listeners[id], clusterMap.Nodes[index].Address = &rejectingListener{Listener: listener}, listener.Addr().String()
		forwardConnections(t, listeners[id], node.address)
	}
	for _, id := range listMajorityOutsideSystemShard(t, clusterMap) {
		listeners[id].isRejecting.Store(true)
	}
	coordinator := members[slices.IndexFunc(clusterMap.Nodes, func(node placement.Node) bool {
		return node.ID == clusterMap.Shards[quorum.SystemShard].Members[0]
	})]
	admin, name, addRequest := coordinator.admin, coordinator.config.Name, &wqkvv1.AddNodesRequest{Addresses: []string{joining.address}}
	mustCall(t, admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: clusterMap.Encode()})
	waitForStatus(t, coordinator, "the system shard serves", func(status *wqkvv1.ClusterStatus) bool { return status.Shards[quorum.SystemShard].Serving })

	const expected = "has not started"
	expectCallError(t, admin.AddNodes, addRequest, connect.CodeUnavailable, expected)
	expectCallError(t, admin.DrainNode, &wqkvv1.DrainNodeRequest{Node: name}, connect.CodeUnavailable, expected)
	expectCallError(t, admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: name}, connect.CodeUnavailable, expected)
	expectCallError(t, admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: name, Address: joining.address}, connect.CodeUnavailable, expected)

	for _, listener := range listeners {
		listener.isRejecting.Store(false)
	}
	waitUntil(t, "AddNodes succeeds", func() bool {
		_, err := admin.AddNodes(t.Context(), connect.NewRequest(addRequest))
		return err == nil
	})
	waitForStatus(t, coordinator, "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}

func TestFirstMembershipChangeProceedsBesideStartedShardsWithoutQuorum(t *testing.T) {
	nodes := startNodes(t, 9)
	request := buildInitRequest(nodes[:8])
	request.Settings.ShardCount = 8
	mustCall(t, nodes[0].admin.Init, request)
	waitForStatus(t, nodes[0], "every replica has committed an entry", func(*wqkvv1.ClusterStatus) bool {
		return !slices.ContainsFunc(nodes[:8], func(node *testNode) bool {
			return slices.ContainsFunc(mustCall(t, node.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards, func(replica *wqkvv1.ShardStatus) bool {
				return replica.CommitIndex <= 1
			})
		})
	})
	stoppedIDs := listMajorityOutsideSystemShard(t, loadMapFrom(t, nodes[0]))
	var survivor *testNode
	for _, node := range nodes[:8] {
		if slices.Contains(stoppedIDs, placement.DeriveNodeID(node.config.Name)) {
			node.stop()
		} else {
			survivor = node
		}
	}
	waitUntil(t, "AddNodes succeeds", func() bool {
		_, err := survivor.admin.AddNodes(t.Context(), connect.NewRequest(&wqkvv1.AddNodesRequest{Addresses: []string{nodes[8].address}}))
		return err == nil
	})
}
