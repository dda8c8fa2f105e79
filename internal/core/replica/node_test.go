package replica_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// disk contains only flushed data.
type disk struct {
	batches     [][]byte
	checkpoints map[uint64][]byte
}

// node hosts one replica and implements replica.Node.
type node struct {
	cluster *cluster
	id      quorum.NodeID
	env     *shard.Env
	replica *shard.Shard
	disk    disk
	// lineageID is that of the machine's flush marker.
	lineageID uint64
	// incarnation counts starts, and seenIncarnations contains the peers' counts as last seen from here.
	incarnation      int
	seenIncarnations [nodeCount + 1]int

	crashed, paused, diskStalled, timersStopped bool
	// lateNodes are Down in this node's view although they receive its messages.
	lateNodes nodeIDs
	// staleEchoNodes have not lately echoed this node's frames, and have no verdict for that.
	staleEchoNodes nodeIDs
	isUnsettled    bool
	// roundTrip and probeState apply to every peer.
	roundTrip  time.Duration
	probeState replica.ProbeState
	// Without startApplyJob, a job stays pending until the next tick or use of the store.
	startApplyJob func(*shard.ApplyJob)
	// inbox contains the messages that arrive during a pause.
	inbox []*envelope
}

func (n *node) isRunning() bool { return !n.crashed && !n.paused }

func (n *node) Send(to quorum.NodeID, message *replica.Message) { n.enqueue(to, message, nil) }

func (n *node) enqueue(to quorum.NodeID, message *replica.Message, state []byte) {
	sent := &envelope{from: n.id, to: to, state: state}
	reader := codec.NewReader(message.AppendTo(nil))
	sent.Decode(&reader)
	n.cluster.inFlight = append(n.cluster.inFlight, sent)
}

func (n *node) Respond(ticket shard.Ticket, result *command.Result) {
	n.cluster.Respond(ticket, result)
}

func (n *node) GetName(peer quorum.NodeID) string { return fmt.Sprint("n", peer) }

// GetHealth reports crashes, pauses and partitions at once. Rules on messages do not affect it.
func (n *node) GetHealth(peer quorum.NodeID) shardpolicy.Health {
	if peer == n.id {
		return shardpolicy.Health{HasFastPeers: len(n.lateNodes) > 0, Unsettled: n.isUnsettled}
	}
	down := !n.cluster.nodes[peer].isRunning() || n.cluster.IsCut[n.id][peer] || slices.Contains(n.lateNodes, peer)
	return shardpolicy.Health{
		Down: down, Suspect: down, Late: slices.Contains(n.lateNodes, peer), RoundTrip: n.roundTrip, Rank: [2]int{int(peer), int(peer)},
		HasStaleEcho: down || slices.Contains(n.staleEchoNodes, peer),
	}
}

func (n *node) StartStateCopy(source *shard.Shard, to quorum.NodeID, message *replica.Message) bool {
	view := source.OpenView()
	defer view.Release()
	var encoded bytes.Buffer
	if _, err := view.WriteTo(&encoded); err != nil {
		n.cluster.T.Fatal(err)
	}
	n.enqueue(to, message, encoded.Bytes())
	return true
}

func (n *node) ComputePolicy(inputs *shardpolicy.Inputs) shardpolicy.Policy {
	inputs.FillHealth(n.id, n.GetHealth)
	return new(planner.Planner).ComputeShardPolicy(inputs)
}

func (n *node) Probe(quorum.NodeID, time.Duration) replica.ProbeState { return n.probeState }

func (n *node) MarkDiskUnverified() {}

func (n *node) ReleaseCheckpoint(uint64) {}

func (n *node) loadCheckpoint(id uint64) shard.Checkpoint {
	if id == 0 {
		return shard.Checkpoint{}
	}
	store, err := kv.ReadStore(bytes.NewReader(n.disk.checkpoints[id]))
	if err != nil {
		n.cluster.T.Fatal(err)
	}
	return shard.Checkpoint{ID: id, Store: store}
}

func (n *node) receive(sent *envelope) {
	switch {
	case n.crashed:
	case n.paused:
		n.inbox = append(n.inbox, sent)
	case sent.Kind == replica.StateCopy:
		id := uint64(len(n.disk.checkpoints) + 1)
		n.disk.checkpoints[id] = sent.state
		if err := n.replica.ReceiveStateCopy(sent.from, &sent.Message, n.loadCheckpoint(id)); err != nil {
			n.cluster.T.Fatal(err)
		}
	default:
		n.replica.Receive(sent.from, &sent.Message)
	}
}

// flush emits the replica's effects, and reports whether it wrote a batch.
func (n *node) flush() bool {
	if !n.isRunning() {
		return false
	}
	n.env.Now = n.cluster.Now
	n.env.HealthEpoch++
	n.replica.Flush()
	if n.replica.IsLeader() {
		term := n.replica.GetStatus().Term
		if first := n.cluster.leadersByTerm[term]; first != nil && first != n.replica {
			n.cluster.T.Fatalf("node %d is the second leader of term %d", n.id, term)
		}
		n.cluster.leadersByTerm[term] = n.replica
	}
	if n.diskStalled || len(n.env.Batch) == 0 {
		return false
	}
	n.disk.batches = append(n.disk.batches, n.env.Batch)
	n.env.Batch, n.env.OpenBatch = nil, n.env.OpenBatch+1
	n.env.CompleteBatch(func(quorum.ShardID) {})
	n.replica.NoteFlush()
	return true
}

func (n *node) tick() {
	if !n.isRunning() || n.timersStopped {
		return
	}
	n.env.Now = n.cluster.Now
	for _, peer := range n.cluster.nodes[1:] {
		if peer != n && n.seenIncarnations[peer.id] != peer.incarnation && !n.GetHealth(peer.id).Down {
			n.seenIncarnations[peer.id] = peer.incarnation
			n.replica.NotePeerRestart(peer.id)
		}
	}
	if n.env.Now%tickInterval == 0 {
		if job := n.replica.BeginApplyJob(); job != nil && n.startApplyJob != nil {
			n.startApplyJob(job)
		}
		n.replica.Tick()
	}
	if n.replica.NeedsFastTick() {
		n.replica.FastTick()
	}
}

// start replaces each node's process by one that has only what is on its disk.
func (c *cluster) start(ids ...quorum.NodeID) {
	for _, id := range ids {
		n := c.nodes[id]
		c.startCount++
		random := rand.New(rand.NewPCG(c.startCount, 0))
		batchCount := uint64(len(n.disk.batches))
		n.env = &shard.Env{Host: n, Env: replica.Env{
			Node: n, Self: id, Now: c.Now, Rand: random, LastRPCID: random.Uint64() >> 1,
			RecoveryTimeout: recoveryTimeout, RetainedLogBytes: 1 << 20, RetainedLogBudgetBytes: 1 << 30, Hedging: true, HasHeardWitnesses: true, IsDiskVerified: true,
			FlushedBatch: batchCount, OpenBatch: batchCount + 1, LineageID: n.lineageID,
		}}
		n.env.Files.Init(&n.env.Env, nil, filesync.Options{})
		n.crashed, n.paused, n.diskStalled, n.inbox = false, false, false, nil
		n.incarnation++
		if n.disk.checkpoints == nil {
			n.disk.checkpoints = map[uint64][]byte{}
		}
		images := map[quorum.ShardID]*replica.Image{}
		for index, batch := range n.disk.batches {
			reader := codec.NewReader(batch)
			if err := replica.ReplayRecords(images, uint64(index+1), &reader); err != nil {
				c.T.Fatal(err)
			}
		}
		n.replica = shard.New(n.env, 0)
		if image := images[0]; image != nil {
			checkpoint := n.loadCheckpoint(image.CheckpointID)
			n.replica = shard.Restore(image, 0, &checkpoint)
			n.replica.Attach(n.env)
		}
	}
}

func (c *cluster) crash(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].crashed = true
	}
}

func (c *cluster) pause(id quorum.NodeID) { c.nodes[id].paused = true }

// resume unpauses the node and delivers what arrived meanwhile.
func (c *cluster) resume(id quorum.NodeID) {
	n := c.nodes[id]
	n.paused, n.env.Now = false, c.Now
	c.inFlight, n.inbox = append(c.inFlight, n.inbox...), nil
}

func (c *cluster) setDiskStalled(stalled bool, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].diskStalled = stalled
	}
}

func (c *cluster) copyDisk(id quorum.NodeID) disk {
	return disk{slices.Clone(c.nodes[id].disk.batches), maps.Clone(c.nodes[id].disk.checkpoints)}
}

// rollBack restarts the node on an old image, which leaves no local sign.
func (c *cluster) rollBack(id quorum.NodeID, image disk) {
	c.nodes[id].disk = image
	c.start(id)
}

// wipe restarts the nodes on empty disks.
func (c *cluster) wipe(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.rollBack(id, disk{})
	}
}
