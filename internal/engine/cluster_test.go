package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/engine"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/planner"
	"bunting.example/wqkv/internal/protocol"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/storage/memfs"
)

// The tests of this package are scripted schedules: real engines on in-memory disks in virtual
// time. A frame or a flush takes one step unless the script intervenes.

const (
	nodeCount = 5
	// dataShard is the only data shard. Node 1 is its preferred leader.
	dataShard       quorum.ShardID = 1
	stepInterval                   = time.Millisecond
	recoveryTimeout                = 2 * time.Second
	retention                      = 10 * time.Second
	// settleDelay is enough for a commit index to reach every connected replica and its disk.
	settleDelay = 500 * time.Millisecond
	startUnixMs = 1_800_000_000_000
)

var allNodes = []quorum.NodeID{1, 2, 3, 4, 5}

type frame struct {
	from, to quorum.NodeID
	data     []byte
}

type cluster struct {
	t          testing.TB
	now        time.Duration
	options    engine.Options
	clusterMap *placement.Map
	// nodes is indexed by node ID, from 1.
	nodes    [nodeCount + 1]*node
	inFlight []frame
	// isCut is indexed by sender and receiver.
	isCut [nodeCount + 1][nodeCount + 1]bool
	// intercept, if set, sees every frame on a working link and withholds it by returning true.
	intercept func(frame) bool
	// observeSnapshot, if set, sees the header of every snapshot.
	observeSnapshot func(header []byte)
	requests        []*request
	credits         []sentCredit
	lastID          uint64
}

// createCluster returns empty nodes, and a map bound to their boot IDs that none of them has yet.
// Votes and leaders stay where they are unless configure enables the planner.
func createCluster(t testing.TB, configure ...func(*engine.Options)) *cluster {
	c := &cluster{t: t, now: time.Second, options: engine.DefaultOptions()}
	c.options.RecoveryTimeout, c.options.Mechanisms = recoveryTimeout, planner.Mechanisms{}
	for _, change := range configure {
		change(&c.options)
	}
	clusterMap := &placement.Map{
		ProtocolVersion: protocol.Latest,
		ClusterName:     "test", Version: 1, Shards: []placement.Shard{{Members: allNodes}, {Members: allNodes}},
		Settings: placement.Settings{ReplicaCount: nodeCount, RequestRetention: retention, RebuildDelay: time.Hour},
	}
	for _, id := range allNodes {
		c.nodes[id] = &node{cluster: c, id: id, disk: memfs.New()}
		c.start(id)
		clusterMap.Nodes = append(clusterMap.Nodes, placement.Node{ID: id, Name: fmt.Sprint(id), Capacity: 1, InitBootID: c.nodes[id].bootID})
	}
	c.clusterMap = clusterMap
	return c
}

// startCluster returns an idle cluster that node 1 leads, with "old" stored on every node.
func startCluster(t testing.TB, configure ...func(*engine.Options)) *cluster {
	t.Helper()
	c := createCluster(t, configure...)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.put(1, "old")
	c.advance(settleDelay)
	return c
}

func enablePlanner(options *engine.Options) { options.Mechanisms = engine.DefaultOptions().Mechanisms }

func enableFrequentCheckpoints(options *engine.Options) {
	options.MinLogBytes, options.RetainedLogBytes = 2<<10, 1<<10
}

func (c *cluster) sendMap(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].engine.SetMap(c.clusterMap)
	}
}

func (c *cluster) advance(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += stepInterval
		arrived := c.inFlight
		c.inFlight = nil
		for _, id := range allNodes {
			c.nodes[id].step(arrived)
		}
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.now + 10*recoveryTimeout; !condition(); c.advance(stepInterval) {
		if c.now > deadline {
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// cutLinks drops the frames between every node of a and every node of b, in both directions.
func (c *cluster) cutLinks(a, b []quorum.NodeID) {
	for _, first := range a {
		for _, second := range b {
			c.isCut[first][second], c.isCut[second][first] = true, true
		}
	}
}

// partition disconnects ids from all other nodes, and restores every other link.
func (c *cluster) partition(ids ...quorum.NodeID) {
	for _, from := range allNodes {
		for _, to := range allNodes {
			c.isCut[from][to] = slices.Contains(ids, from) != slices.Contains(ids, to)
		}
	}
}

func (c *cluster) heal() { c.partition() }

// getStatus returns the zero status for a node without data.
func (c *cluster) getStatus(id quorum.NodeID) engine.ShardStatus {
	status, _ := c.nodes[id].engine.GetShardStatus(dataShard)
	return status
}

func (c *cluster) waitForLeader(ids ...quorum.NodeID) quorum.NodeID {
	c.t.Helper()
	index := -1
	c.waitUntil("a leader serves", func() bool {
		index = slices.IndexFunc(ids, func(id quorum.NodeID) bool { return c.getStatus(id).Serving })
		return index >= 0
	})
	return ids[index]
}

func (c *cluster) waitForRecovery(ids ...quorum.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil(fmt.Sprintf("node %d has recovered", id), func() bool {
			shards := c.nodes[id].engine.GetStatus().Shards
			return len(shards) == len(c.clusterMap.Shards) && !slices.ContainsFunc(shards, func(shard engine.ShardStatus) bool { return shard.Recovering })
		})
	}
}

func (c *cluster) expectLostState(id quorum.NodeID, expected bool) {
	c.t.Helper()
	if status := c.getStatus(id); !status.Recovering || status.LostState != expected {
		c.t.Fatalf("node %d has recovering=%t lost=%t, expected true and %t", id, status.Recovering, status.LostState, expected)
	}
}

func (c *cluster) getDigest(id quorum.NodeID) (appliedIndex, digest uint64) {
	appliedIndex, snapshot, err := c.nodes[id].engine.CaptureShard(dataShard)
	if err != nil {
		c.t.Fatalf("CaptureShard on node %d: %v", id, err)
	}
	defer snapshot.Release()
	return appliedIndex, snapshot.Digest()
}

func (c *cluster) expectEqualReplicas() {
	c.t.Helper()
	c.waitForRecovery(allNodes...)
	c.advance(settleDelay)
	expectedIndex, expectedDigest := c.getDigest(1)
	for _, id := range allNodes {
		if index, digest := c.getDigest(id); index != expectedIndex || digest != expectedDigest {
			c.t.Fatalf("node %d has digest %x at index %d, expected %x at %d", id, digest, index, expectedDigest, expectedIndex)
		}
	}
}
