package server

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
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
	addNodes(t, nodes[1], nodes[5])
	clusterMap := loadMapFrom(t, nodes[5])
	for _, node := range nodes {
		node.stop()
	}

	// n1 returns with tables that name the removed n6. It is alone, since any other member could bring it a newer table.
	nodes[0] = startCopy(t, oldConfig)
	mustCall(t, nodes[0].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: clusterMap.Encode()})
	waitForMaps(t, nodes[:1], clusterMap.Version)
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

// resettingListener resets the first connection on which a request for procedure arrives, as a port that shuts down does.
type resettingListener struct {
	net.Listener
	procedure string
	hasReset  atomic.Bool
}

type resettingConnection struct {
	net.Conn
	listener *resettingListener
}

func (l *resettingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return resettingConnection{connection, l}, err
}

func (c resettingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !bytes.Contains(buffer[:count], []byte(c.listener.procedure)) || c.listener.hasReset.Swap(true) {
		return count, err
	}
	if err := c.Conn.(*net.TCPConn).SetLinger(0); err != nil {
		return 0, err
	}
	c.Close()
	return 0, io.EOF
}

func TestAddOfReusedNameSurvivesConnectionsLostToReopening(t *testing.T) {
	t.Parallel()
	for _, procedure := range []string{"AdmitNode", "InstallMap"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			nodes := initCluster(t, startNodes(t, 6))
			waitUntil(t, "n6 is removed", func() bool {
				return mustCall(t, nodes[0].admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n6"}).Done
			})
			successor := startNode(t, stopForEmptyDirectory(t, nodes[5]), nil)
			listener, err := net.Listen("tcp", reserveAddress(t))
			requireNoError(t, err)
			mapping := &resettingListener{Listener: listener, procedure: "/wqkv.v1.Admin/" + procedure}
			forwardConnections(t, mapping, successor.address)

			mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{mapping.Addr().String()}})
			if info := getNodeInfo(t, successor); !info.Initialized || !mapping.hasReset.Load() {
				t.Errorf("after AddNodes the node has {%v} and a reset is %t, expected a map and true", info, mapping.hasReset.Load())
			}
		})
	}
}
