package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

func TestClearLostStateRefusesToElectFormerMember(t *testing.T) {
	nodes := startNodes(t, 6, func(config *Config) { config.Engine.Mechanisms.MoveVotes = false })
	initCluster(t, nodes[:5])
	nodes[0].stop()
	oldCopy := t.TempDir()
	requireNoError(t, os.CopyFS(oldCopy, os.DirFS(nodes[0].config.DataDirectory)))
	nodes[0] = startNode(t, nodes[0].config, nil)
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[5].address}})
	waitUntil(t, "n6 is a member of a shard", func() bool {
		return slices.ContainsFunc(mustCall(t, nodes[5].admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards, func(shard *wqkvv1.ShardStatus) bool {
			return !shard.Recovering && slices.ContainsFunc(shard.Members, func(member *wqkvv1.Member) bool { return member.Node == "n6" })
		})
	})
	for _, node := range nodes {
		node.stop()
	}
	// n1 has tables without n6, and all its other voters are empty.
	nodes[0].config.DataDirectory = oldCopy
	for _, node := range nodes[1:5] {
		node.config.DataDirectory = t.TempDir()
	}
	for index, node := range nodes {
		nodes[index] = startCopy(t, node.config)
	}
	waitForMaps(t, nodes, mustCall(t, nodes[5].admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).MapVersion)
	for _, request := range []*wqkvv1.ClearLostStateRequest{{AllNodes: true, AcceptDamage: true}, {Node: "n2", AcceptDamage: true}} {
		expectCallError(t, nodes[5].admin.ClearLostState, request, connect.CodeFailedPrecondition, "could be elected without node n6")
	}
}

func TestEmptyReplicasStayMarkedWhileANodeIsSilent(t *testing.T) {
	nodes := startIncompleteCopies(t, "*", 3)
	nodes[3].stop()
	request := &wqkvv1.ClearLostStateRequest{AcceptDamage: true}
	expectCallError(t, nodes[0].admin.ClearLostState, request, connect.CodeFailedPrecondition, "when all nodes answer")
	mustCall(t, nodes[4].admin.ClearLostState, request)
	nodes[3] = startNode(t, nodes[3].config, nil)
	for _, node := range nodes {
		waitUntil(t, "the node is cleared", func() bool {
			_, err := node.admin.ClearLostState(t.Context(), connect.NewRequest(request))
			return err == nil
		})
	}
	waitForStatus(t, nodes[4], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}

// The newer log is that of the second n2. The table of n1 has the first, so an election of n1 would not ask it.
func TestSuccessorDoesNotHideStaleCandidateWithOldMap(t *testing.T) {
	reused := &placement.Map{Version: 5, Nodes: []placement.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2", State: placement.Removed}, {ID: 3, Name: "n2"}}}
	unique := &placement.Map{Version: 5, Nodes: []placement.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}}
	buildStatus := func(name string, mapVersion, lastIndex uint64, voter string) *wqkvv1.NodeStatus {
		return &wqkvv1.NodeStatus{Info: &wqkvv1.NodeInfo{Name: name, MapVersion: mapVersion}, Shards: []*wqkvv1.ShardStatus{{
			Shard: 1, LastTerm: 1, LastIndex: lastIndex, Recovering: true, Members: []*wqkvv1.Member{{Node: "n1", Votes: 1}, {Node: voter, Votes: 1}},
		}}}
	}
	for name, test := range map[string]struct {
		clusterMap *placement.Map
		candidate  *wqkvv1.NodeStatus
		expected   string
	}{
		"old map":                {reused, buildStatus("n1", 1, 5, "n2"), "older cluster map"},
		"current map":            {reused, buildStatus("n1", 5, 5, "n2#removed-2"), "could be elected without node n2"},
		"successor is the voter": {reused, buildStatus("n1", 5, 5, "n2"), "<nil>"},
		"old map without reuse":  {unique, buildStatus("n1", 1, 5, "n2"), "<nil>"},
	} {
		err := checkNoStaleCandidate(test.clusterMap, []*wqkvv1.NodeStatus{test.candidate, buildStatus("n2", 5, 9, "n2"), nil})
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestFindIgnoredNode(t *testing.T) {
	buildReplica := func(term, index uint64, voters string) *wqkvv1.ShardStatus {
		replica := &wqkvv1.ShardStatus{LastTerm: term, LastIndex: index, Recovering: true, Members: []*wqkvv1.Member{{Node: "learner"}}}
		for name := range strings.FieldsSeq(voters) {
			replica.Members = append(replica.Members, &wqkvv1.Member{Node: name, Votes: 1})
		}
		return replica
	}
	old, recovered := buildReplica(1, 5, "a b"), buildReplica(1, 5, "a b")
	recovered.Recovering = false
	for name, test := range map[string]struct {
		replicas replicasByNode
		expected string
	}{
		"equal logs":              {replicasByNode{"a": old, "learner": old}, ""},
		"voter is ahead":          {replicasByNode{"a": old, "b": buildReplica(1, 6, "b c"), "c": buildReplica(1, 7, "b c")}, ""},
		"voter is equally old":    {replicasByNode{"a": old, "b": old, "c": buildReplica(1, 6, "b c")}, "c"},
		"later term":              {replicasByNode{"a": old, "c": buildReplica(2, 4, "b c")}, "c"},
		"learner is ahead":        {replicasByNode{"a": old, "learner": buildReplica(1, 6, "a b")}, "learner"},
		"running shard":           {replicasByNode{"a": recovered, "learner": buildReplica(1, 6, "a b")}, ""},
		"recovered former member": {replicasByNode{"a": recovered, "c": buildReplica(1, 6, "b c")}, "c"},
	} {
		if actual := test.replicas.findIgnoredNode("a"); actual != test.expected {
			t.Errorf("%s: the ignored node is %q, expected %q", name, actual, test.expected)
		}
	}
}
