// Package routertest provides scripted fake nodes for tests of the router and the
// client. They speak the real protocol on loopback sockets and share one real
// state machine per shard, so only replication is simulated.
package routertest

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// Cluster is a set of fake nodes with six replicas per shard.
type Cluster struct {
	// MapFetchCount counts the requests for the cluster map.
	MapFetchCount atomic.Int64
	// MapDelay delays each of them, in nanoseconds.
	MapDelay atomic.Int64

	t          testing.TB
	nodes      sync.Map // quorum.NodeID to *Node
	clusterMap atomic.Pointer[placement.Map]
	shards     []shardState
}

type shardState struct {
	mutex   sync.Mutex
	store   *kv.Store
	index   uint64
	leader  quorum.NodeID
	members []quorum.NodeID
}

// NewCluster starts nodeCount nodes, which stop when the test ends.
func NewCluster(t testing.TB, nodeCount, shardCount int) *Cluster {
	c := &Cluster{t: t}
	entries := make([]placement.Node, nodeCount)
	for index := range entries {
		entries[index] = c.startNode(fmt.Sprintf("n%d", index+1))
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: shardCount}, entries)
	if err != nil {
		t.Fatal(err)
	}
	c.clusterMap.Store(clusterMap)
	c.shards = make([]shardState, len(clusterMap.Shards))
	for index, shard := range clusterMap.Shards {
		c.shards[index] = shardState{store: kv.NewStore(), leader: shard.Members[0], members: shard.Members}
	}
	return c
}

func (c *Cluster) startNode(name string) placement.Node {
	node := &Node{ID: placement.DeriveNodeID(name), name: name, cluster: c}
	node.ctx, node.stop = context.WithCancel(context.Background())
	node.server = httptest.NewServer(node)
	c.nodes.Store(node.ID, node)
	c.t.Cleanup(node.Kill)
	return placement.Node{Name: name, Address: node.server.Listener.Addr().String()}
}

// AddNode starts a node and publishes a map that names it. No shard moves.
func (c *Cluster) AddNode(name string) *Node {
	next, err := c.GetMap().AddNodes(c.startNode(name))
	if err != nil {
		c.t.Fatal(err)
	}
	c.clusterMap.Store(next)
	return c.GetNode(placement.DeriveNodeID(name))
}

// SetProtocolVersion publishes a map with version.
func (c *Cluster) SetProtocolVersion(version protocol.Version) {
	next := c.GetMap().RaiseProtocolVersion(version)
	next.ProtocolVersion = version
	c.clusterMap.Store(next)
}

// GetMap returns the map that the nodes serve.
func (c *Cluster) GetMap() *placement.Map { return c.clusterMap.Load() }

// GetNode returns the node with the given ID.
func (c *Cluster) GetNode(id quorum.NodeID) *Node {
	node, _ := c.nodes.Load(id)
	return node.(*Node)
}

// ListNodes returns the nodes in the order of the map.
func (c *Cluster) ListNodes() (nodes []*Node) {
	for _, entry := range c.GetMap().Nodes {
		nodes = append(nodes, c.GetNode(entry.ID))
	}
	return nodes
}

// ListEndpoints returns the URLs of all nodes.
func (c *Cluster) ListEndpoints() (endpoints []string) {
	for _, node := range c.ListNodes() {
		endpoints = append(endpoints, node.server.URL)
	}
	return endpoints
}

// FindShard returns the shard of key.
func (c *Cluster) FindShard(key string) quorum.ShardID {
	return c.GetMap().FindShard(command.HashKey([]byte(key)))
}

// ListReplicas returns the intended members of key's shard, the initial leader first.
func (c *Cluster) ListReplicas(key string) (nodes []*Node) {
	for _, id := range c.GetMap().Shards[c.FindShard(key)].Members {
		nodes = append(nodes, c.GetNode(id))
	}
	return nodes
}

// SetLeader makes leader, which joins the shard if necessary, lead it.
func (c *Cluster) SetLeader(shard quorum.ShardID, leader *Node) {
	state := &c.shards[shard]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.leader = leader.ID
	if !slices.Contains(state.members, leader.ID) {
		state.members = append([]quorum.NodeID{leader.ID}, state.members[1:]...)
	}
}

// MoveLeaders gives each shard whose initial leader is from to its second member.
func (c *Cluster) MoveLeaders(from *Node) {
	for shard, intended := range c.GetMap().Shards {
		if intended.Members[0] == from.ID {
			c.SetLeader(quorum.ShardID(shard), c.GetNode(intended.Members[1]))
		}
	}
}

// Apply runs request on the state machine directly, as another client would.
func (c *Cluster) Apply(request command.Command) command.Result {
	return c.execute(0, &command.SessionRequest{Shard: c.FindShard(string(request.Key)), Flags: command.SessionRelay, Body: request.AppendTo(nil)})
}

// execute answers request as a correct node would.
func (c *Cluster) execute(self quorum.NodeID, request *command.SessionRequest) (result command.Result) {
	state := &c.shards[request.Shard]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isRead := command.PeekKind(request.Body).IsRead()
	canServe := self == state.leader || request.Flags&command.SessionRelay != 0 || (isRead && slices.Contains(state.members, self))
	switch {
	case !canServe:
		return command.Result{Status: command.StatusRedirect, Leader: state.leader, Members: state.members}
	case isRead:
		state.store.Read(request.Body, command.HashEncodedKey(request.Body), &result)
	default:
		state.index++
		state.store.Apply(state.index, request.Body, command.HashEncodedKey(request.Body), &result)
	}
	result.Value = bytes.Clone(result.Value)
	if self != state.leader {
		result.Leader = state.leader
	}
	return result
}

// WaitUntil polls condition and fails the test after a generous timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
