// Package healthtest runs several monitors against each other in virtual time.
package healthtest

import (
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	tick             = time.Millisecond
	evaluateInterval = 10 * time.Millisecond
	// maxDelay bounds the delay of a frame.
	maxDelay = 2 * time.Second
	// Unreachable is the result of LinkDelay for a link that drops all frames.
	Unreachable time.Duration = -1
)

// Node is one monitor and the faults injected into it.
type Node struct {
	ID      quorum.NodeID
	Monitor *health.Monitor
	// Zone is read when links are made.
	Zone string
	// SendDelay and DiskDelay add to 1 ms for each frame and flush.
	SendDelay, DiskDelay time.Duration
	// A Paused node queues its incoming frames; a Dead one loses them.
	Paused, Dead bool
	// Stalls pauses the node at random times. LateFrames and LateFlushes delay a share of its frames and flushes.
	Stalls, LateFrames, LateFlushes Disturbance
	// HasBacklog makes every iteration leave requests queued.
	HasBacklog bool
	// FlushCount counts completed flushes, sample flushes included.
	FlushCount int

	peers                   []*Node
	inbox                   []frame
	heartbeatAt, flushEndAt time.Duration
	flushStartAt            time.Duration
	stallEndAt, evaluateAt  time.Duration
	blockedUntil            map[quorum.NodeID]time.Duration
	isStalled               bool
}

// Disturbance affects Percent of the time or of the events, for half to one and a half times Duration each.
type Disturbance struct {
	Percent  float64
	Duration time.Duration
}

type frame struct {
	from, to *Node
	header   []byte
}

// Cluster is a set of nodes that exchange heartbeats.
type Cluster struct {
	Nodes []*Node
	Now   time.Duration
	// LinkDelay, if set, returns an extra one-way delay, or Unreachable.
	LinkDelay func(from, to quorum.NodeID) time.Duration
	// NoisePercent of all frames and flushes take 5 to 50 ms longer, which also reorders frames.
	NoisePercent int
	// FrameInterval is the time between two frames on a link.
	FrameInterval time.Duration
	// FlushInterval is the idle time between flushes; with zero, nodes make only sample flushes.
	FlushInterval time.Duration
	// AfterEvaluate, if set, is called after each Evaluate.
	AfterEvaluate func(*Node)

	random *rand.Rand
	// inFlight is indexed by arrival tick, modulo its length.
	inFlight    [maxDelay / tick][]frame
	freeBuffers [][]byte
}

// NewCluster returns nodes with no links.
func NewCluster(ids []quorum.NodeID, seed uint64) *Cluster {
	c := &Cluster{FrameInterval: health.DefaultConfig().HeartbeatInterval, FlushInterval: 10 * time.Millisecond, random: rand.New(rand.NewPCG(seed, 0))}
	for _, id := range ids {
		c.AddNode(id)
	}
	return c
}

// AddNode starts a node with no links.
func (c *Cluster) AddNode(id quorum.NodeID) {
	node := &Node{ID: id, blockedUntil: map[quorum.NodeID]time.Duration{}, heartbeatAt: c.Now + time.Duration(c.random.IntN(40))*tick}
	c.Nodes = append(c.Nodes, node)
	c.RestartNode(node)
}

// RestartNode replaces node's monitor. Its frames in flight are still delivered.
func (c *Cluster) RestartNode(node *Node) {
	config := health.DefaultConfig()
	config.BootID = c.random.Uint64()
	node.Monitor, node.Dead, node.flushEndAt = health.NewMonitor(node.ID, config, c.Now), false, 0
	node.Monitor.EnableBacklogReports()
	for _, peer := range node.peers {
		node.Monitor.AddPeer(peer.ID, c.Now)
		peer.Monitor.NotePeerRestart(node.ID, c.Now)
	}
}

// FindNode returns the node with the given ID, which must exist.
func (c *Cluster) FindNode(id quorum.NodeID) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.ID == id })]
}

// ConnectNodes makes all the given nodes peers of each other.
func (c *Cluster) ConnectNodes(ids ...quorum.NodeID) {
	for _, id := range ids {
		node := c.FindNode(id)
		for _, peerID := range ids {
			if peer := c.FindNode(peerID); peer != node && !slices.Contains(node.peers, peer) {
				node.peers = append(node.peers, peer)
				node.Monitor.AddPeer(peerID, c.Now)
			}
			node.Monitor.SetZone(peerID, c.FindNode(peerID).Zone)
		}
	}
}

// AdvanceTime runs the cluster for duration.
func (c *Cluster) AdvanceTime(duration time.Duration) {
	for end := c.Now + duration; c.Now < end; {
		c.Now += tick
		arrivals := &c.inFlight[c.Now%maxDelay/tick]
		for _, arrived := range *arrivals {
			if !arrived.to.Dead {
				arrived.to.inbox = append(arrived.to.inbox, arrived)
			}
		}
		*arrivals = (*arrivals)[:0]
		for _, node := range c.Nodes {
			c.drawStall(node)
			if node.IsRunning() {
				c.stepNode(node)
			}
		}
	}
}

// drawStall starts a stall with the probability that gives Stalls.Percent of the time.
func (c *Cluster) drawStall(node *Node) {
	if stalls := node.Stalls; stalls.Percent > 0 && c.Now >= node.stallEndAt {
		stalls.Percent *= 100 / (100 - stalls.Percent) / float64(stalls.Duration/tick)
		node.stallEndAt = c.Now + c.drawDelay(stalls)
	}
	node.isStalled = c.Now < node.stallEndAt
}

// IsRunning reports that the node is not dead, paused or in a stall.
func (n *Node) IsRunning() bool { return !n.Dead && !n.Paused && !n.isStalled }

func (c *Cluster) drawDelay(disturbance Disturbance) time.Duration {
	if disturbance.Percent == 0 || 100*c.random.Float64() >= disturbance.Percent {
		return 0
	}
	return (disturbance.Duration/2 + time.Duration(c.random.Int64N(int64(disturbance.Duration)))).Round(tick)
}

// stepNode evaluates before it reads frames, which is the worse order after a pause.
func (c *Cluster) stepNode(node *Node) {
	node.Monitor.NoteIteration(c.Now, node.evaluateAt)
	if node.HasBacklog {
		node.Monitor.NoteOverload(c.Now)
	}
	if c.Now >= node.evaluateAt {
		node.evaluateAt = c.Now + evaluateInterval
		node.Monitor.Evaluate(c.Now)
		if c.AfterEvaluate != nil {
			c.AfterEvaluate(node)
		}
	}
	if c.Now >= node.heartbeatAt {
		node.heartbeatAt = c.Now + c.FrameInterval
		for _, peer := range node.peers {
			c.sendHeartbeat(node, peer)
		}
	}
	for _, arrived := range node.inbox {
		reader := codec.NewReader(arrived.header)
		node.Monitor.ReadHeader(arrived.from.ID, &reader, c.Now)
		c.freeBuffers = append(c.freeBuffers, arrived.header[:0])
	}
	node.inbox = node.inbox[:0]
	c.stepDisk(node)
}

func (c *Cluster) sendHeartbeat(from, to *Node) {
	var buffer []byte
	if last := len(c.freeBuffers) - 1; last >= 0 {
		buffer, c.freeBuffers = c.freeBuffers[last], c.freeBuffers[:last]
	}
	header, linkDelay := from.Monitor.AppendHeader(buffer, to.ID, c.Now), time.Duration(0)
	if c.LinkDelay != nil {
		linkDelay = c.LinkDelay(from.ID, to.ID)
	}
	if linkDelay != Unreachable {
		// As on TCP, a late frame delays those behind it.
		from.blockedUntil[to.ID] = max(from.blockedUntil[to.ID], c.Now+c.drawDelay(from.LateFrames))
		arrival := (c.Now + min(tick+from.SendDelay+linkDelay+c.drawNoise()+from.blockedUntil[to.ID]-c.Now, maxDelay)) % maxDelay / tick
		c.inFlight[arrival] = append(c.inFlight[arrival], frame{from, to, header})
	}
}

func (c *Cluster) stepDisk(node *Node) {
	switch {
	case node.flushEndAt == 0:
		if c.FlushInterval > 0 && c.Now >= node.flushStartAt || node.Monitor.NeedsSampleFlush(c.Now) {
			node.flushEndAt = c.Now + tick + c.drawNoise() + c.drawDelay(node.LateFlushes)
			node.Monitor.NoteFlushStart(c.Now)
		}
	case c.Now >= node.flushEndAt+node.DiskDelay:
		node.flushEndAt, node.flushStartAt = 0, c.Now+c.FlushInterval
		node.FlushCount++
		node.Monitor.NoteFlushEnd(c.Now)
	}
}

func (c *Cluster) drawNoise() time.Duration {
	if c.random.IntN(100) >= c.NoisePercent {
		return 0
	}
	return time.Duration(5+c.random.IntN(46)) * tick
}
