package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/kvtest"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// The tests of this package are scripted schedules: real engines on in-memory disks in virtual
// time. A frame or a flush takes one step unless the script intervenes.

const (
	nodeCount = 5
	// dataShard is the only data shard. Node 1 is its preferred leader.
	dataShard       quorum.ShardID = 1
	stepInterval                   = scripted.StepInterval
	recoveryTimeout                = 2 * time.Second
	retention                      = 10 * time.Second
	settleDelay                    = scripted.SettleDelay
	startUnixMs                    = 1_800_000_000_000
)

const (
	// smallSegmentBytes makes most tests cross the ends of log segments.
	smallSegmentBytes = 2 << 10
	// largeSegmentBytes is for tests that log many megabytes, since each new segment costs a pass over all others.
	largeSegmentBytes = 256 << 10
)

var allNodes = []quorum.NodeID{1, 2, 3, 4, 5}

type frame struct {
	from, to quorum.NodeID
	data     []byte
}

type cluster struct {
	*scripted.Cluster
	options      engine.Options
	clusterMap   *placement.Map
	segmentBytes int64
	// nodes is indexed by node ID, from 1.
	nodes    [nodeCount + 1]*node
	inFlight []frame
	// client is the connection of the next requests.
	client engine.ClientID
	// timeout is the time that their callers have left, or 0.
	timeout time.Duration
	// intercept, if set, sees every frame on a working link and blocks it by returning true.
	intercept func(frame) bool
	// observeStateCopy, if set, sees the header of every state copy.
	observeStateCopy func(header []byte)
	credits          []sentCredit
	steps            []sentStep
	lastID           uint64
}

// createCluster returns empty nodes, and a map bound to their boot IDs that none of them has yet.
// Votes and leaders stay where they are unless configure enables the planner.
func createCluster(t testing.TB, configure ...func(*engine.Options)) *cluster {
	return createClusterWithSegments(t, smallSegmentBytes, configure...)
}

func createClusterWithSegments(t testing.TB, segmentBytes int64, configure ...func(*engine.Options)) *cluster {
	c := &cluster{options: engine.DefaultOptions(), segmentBytes: segmentBytes}
	c.Cluster = scripted.New(t, scripted.Nodes{
		Shard: dataShard, RunStep: c.stepAll, GetStatus: c.getStatus,
		NewRequestID: func() command.RequestID { return command.BuildRequestID(c.getUnixMs(), 0, c.newID()) },
		Submit: func(id quorum.NodeID, ticket engine.Ticket, target quorum.ShardID, keyHash uint64, body []byte) {
			request := engine.Request{Ticket: ticket, Client: c.client, Shard: target, KeyHash: keyHash, Body: body}
			if c.timeout != 0 {
				request.Deadline = c.nodes[id].engine.GetMonotonicTime() + c.timeout
			}
			c.nodes[id].engine.Submit(request)
		},
	})
	c.options.RecoveryTimeout, c.options.Mechanisms = recoveryTimeout, planner.Mechanisms{}
	for _, change := range configure {
		change(&c.options)
	}
	clusterMap := &placement.Map{
		ProtocolVersion: kvtest.GetTestVersion(t),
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
	return createCluster(t, configure...).initialize()
}

func (c *cluster) initialize() *cluster {
	c.T.Helper()
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.Put(1, "old")
	c.Advance(settleDelay)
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

func (c *cluster) stepAll() {
	arrived := c.inFlight
	c.inFlight = nil
	for _, id := range allNodes {
		c.nodes[id].step(arrived)
	}
}

// getStatus returns the zero status for a node without data.
func (c *cluster) getStatus(id quorum.NodeID) engine.ShardStatus {
	status, _ := c.nodes[id].engine.GetShardStatus(dataShard)
	return status
}

func (c *cluster) waitForRecovery(ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		c.WaitUntil(fmt.Sprintf("node %d has recovered", id), func() bool {
			shards := c.nodes[id].engine.GetStatus().Shards
			return len(shards) == len(c.clusterMap.Shards) && !slices.ContainsFunc(shards, func(shard engine.ShardStatus) bool { return shard.Recovering })
		})
	}
}

func (c *cluster) getDigest(id quorum.NodeID) (appliedIndex, digest uint64) {
	appliedIndex, view, err := c.nodes[id].engine.OpenView(dataShard)
	if err != nil {
		c.T.Fatalf("OpenView on node %d: %v", id, err)
	}
	defer view.Release()
	return appliedIndex, view.Digest()
}

func (c *cluster) expectEqualReplicas() {
	c.T.Helper()
	c.waitForRecovery(allNodes...)
	c.Advance(settleDelay)
	expectedIndex, expectedDigest := c.getDigest(1)
	for _, id := range allNodes {
		if index, digest := c.getDigest(id); index != expectedIndex || digest != expectedDigest {
			c.T.Fatalf("node %d has digest %x at index %d, expected %x at %d", id, digest, index, expectedDigest, expectedIndex)
		}
	}
}
