package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestOldVoteTableNamesRemovedNodeApartFromItsSuccessor(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 6))
	oldConfig := stopForCopy(t, nodes[0])
	oldConfig.RejoinClusterID = nodes[0].config.RejoinClusterID
	nodes[0] = startNode(t, nodes[0].config, nil)
	waitForMember(t, nodes[0])
	waitUntil(t, "n6 is removed", func() bool {
		return mustCall(t, nodes[1].admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n6"}).Done
	})
	nodes[5] = startNode(t, stopForEmptyDirectory(t, nodes[5]), nil)
	waitUntil(t, "the new n6 has its replicas", func() bool { return addNodes(t, nodes[1], nodes[5]).Done })
	for _, node := range nodes[:5] {
		node.stop()
	}

	// n1 returns with tables that name the removed n6. The new n6 gives it the map, and no leader updates the tables.
	nodes[0] = startCopy(t, oldConfig)
	waitForMaps(t, nodes[:1], getNodeInfo(t, nodes[5]).MapVersion)
	if statusCode, body := nodes[0].sendHTTP(t, "/metrics", "", nil); statusCode != http.StatusOK {
		t.Errorf("/metrics returned %d, expected 200:\n%s", statusCode, body)
	}
	var names []string
	for _, shard := range mustCall(t, nodes[0].admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards {
		for _, member := range shard.Members {
			names = append(names, member.Node)
		}
	}
	isRemovedName := func(name string) bool { return strings.HasPrefix(name, "n6#removed-") }
	if slices.Contains(names, "n6") || !slices.ContainsFunc(names, isRemovedName) {
		t.Errorf("the old tables have the members %v, expected the removed n6 under another name than the new one", names)
	}
}
