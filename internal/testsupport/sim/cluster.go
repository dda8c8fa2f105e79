package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/placement/placementtest"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	clusterName = "simulation"
	startUnixMs = 1_800_000_000_000
	// pollInterval is how often runUntil evaluates its condition.
	pollInterval = 10 * millisecond
)

// nodeSet is a bit mask over cluster.nodes.
type nodeSet uint64

func (s nodeSet) has(n *node) bool { return s&n.bit != 0 }

// cluster is the whole simulated world. Only its goroutine uses it, and it never iterates over a Go map.
type cluster struct {
	scenario
	random *rand.Rand
	now    time.Duration
	queue  eventQueue

	nodes []*node
	// clusterMap is the newest map; nodes learn it by gossip.
	clusterMap *placement.Map
	// historyOffRevisions and readOnlyRevision are those of the operator's changes. The latter is the last, or 0.
	historyOffRevisions []uint64
	readOnlyRevision    uint64
	shards              []*shardOracle
	network
	workload
	faultState

	trace     io.Writer
	traceHash uint64
	counts    map[string]int
}

func newCluster(seed uint64, trace io.Writer) *cluster {
	return &cluster{random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)), trace: trace, counts: map[string]int{}}
}

// start does what `wqkv init` does. A slow node may not have flushed its replicas when it returns.
func (c *cluster) start(s scenario) {
	c.scenario = s
	c.minRetention = s.settings.GetIdempotencyRetention()
	c.tracef("scenario %+v", s)
	var initial []placement.Node
	for index := range s.nodeCount {
		name := fmt.Sprintf("n%d", index)
		n := &node{cluster: c, index: index, bit: 1 << index, name: name, id: placement.DeriveNodeID(name), machineState: newMachineState(memfs.New())}
		c.nodes = append(c.nodes, n)
	}
	c.createLinks(s.nodeCount)
	c.createCPUPools()
	for _, n := range c.nodes {
		n.boot()
		if n.index < s.nodeCount-s.spareCount {
			initial = append(initial, n.describe())
		}
	}
	var err error
	c.clusterMap, err = placement.NewMap(placement.Config{ClusterID: 1, ClusterName: clusterName, ShardCount: s.dataShardCount, Settings: s.settings, ProtocolVersion: s.protocolVersion}, initial)
	requireNoError("create the cluster map", err)
	if s.hasWeakLeaders {
		placementtest.SpreadLeaders(c.clusterMap)
	}
	for index := range c.clusterMap.Shards {
		id := quorum.ShardID(index)
		c.shards = append(c.shards, newShardOracle(c, id, planner.BuildInitialTable(c.clusterMap, id)))
	}
	for _, n := range c.nodes[:len(initial)] {
		n.adoptMap(c.clusterMap)
	}
	c.runFor(5*s.diskLatency + 5*s.wakeLatency + millisecond + 1000*s.costs.iteration)
	c.startClients()
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.queue.push(event{at: c.now + delay, run: run})
}

// runFor advances virtual time. At one instant, events precede engine iterations.
func (c *cluster) runFor(duration time.Duration) {
	for end := c.now + duration; ; {
		var next *node
		at := end + 1
		for _, n := range c.nodes {
			if n.process != nil && n.pauseCount == 0 && !n.process.isScheduled && n.process.wakeAt < at {
				next, at = n, n.process.wakeAt
			}
		}
		switch {
		case len(c.queue.events) > 0 && c.queue.events[0].at <= min(at, end):
			due := c.queue.pop()
			if c.now = due.at; due.run != nil {
				due.run()
			} else {
				c.deliverFrame(due.frame)
			}
		case next != nil:
			c.now = max(c.now, at)
			next.process.run()
		default:
			c.now = end
			return
		}
	}
}

// runUntil runs until findObstacle returns "", and fails with the last obstacle after timeout.
func (c *cluster) runUntil(timeout time.Duration, findObstacle func() string) {
	for deadline := c.now + timeout; ; c.runFor(pollInterval) {
		obstacle := findObstacle()
		if obstacle == "" {
			return
		}
		if c.now > deadline {
			failf("no progress within %v: %s\n%s", timeout, obstacle, c.describeReplicas())
		}
	}
}

func (c *cluster) findNode(id quorum.NodeID) *node {
	if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.id == id }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func (c *cluster) drawPercent(percent int) bool { return percent > 0 && c.random.IntN(100) < percent }

func (c *cluster) count(name string) { c.counts[name]++ }

func (c *cluster) hashEvent(data []byte) {
	c.traceHash = xxh3.HashSeed(data, c.traceHash+uint64(c.now))
}

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%10.3f %s\n", c.now.Seconds()*1000, fmt.Sprintf(format, arguments...))
	}
}
