package engine_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// node drives one engine and implements engine.Host.
type node struct {
	cluster  *cluster
	id       quorum.NodeID
	bootID   uint64
	engine   *engine.Engine
	restored *engine.Restored
	disk     *memfs.FS
	store    storage.Store
	marker   *storage.FlushMarker
	archiveState

	crashed, diskStalled, stateCopiesStalled, refusesStateCopies bool
	clockErrorMs                                                 int64
	// suspendedTime is the time for which the monotonic clock of this process has stopped.
	suspendedTime time.Duration
	// flushDelay is the latency of a batch, and flushEndAt when the one in flight completes.
	flushDelay, flushEndAt time.Duration
	// diskTasks and stateCopyTasks run in the next step that does not find them stalled.
	diskTasks, stateCopyTasks []func()
	applyTasks                []func()
	applyJobCount             int
	// With defersStateLoads, a state copy is installed without its store, which finishStateLoad passes or loses.
	defersStateLoads bool
	finishStateLoad  func(isReadable bool)
}

func openStore(disk *memfs.FS, bootID uint64, segmentBytes int64) (storage.Store, error) {
	return storage.Open(storage.Options{Directory: "/data", ClusterName: "test", NodeName: "node", BootID: bootID, FS: disk, SegmentBytes: segmentBytes})
}

// start replaces each node's process, after a power loss, by one that has only what is on its disk.
func (c *cluster) start(ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		c.nodes[id].marker = new(storage.FlushMarker)
	}
	c.restartProcess(ids...)
}

// restartProcess is like start, except that each machine keeps its flush marker.
func (c *cluster) restartProcess(ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		n := &node{cluster: c, id: id, bootID: c.newID(), disk: c.nodes[id].disk, marker: c.nodes[id].marker, clockErrorMs: c.nodes[id].clockErrorMs}
		n.disk.Crash(n.bootID)
		var err error
		if n.store, err = openStore(n.disk, n.bootID, c.segmentBytes); err == nil {
			n.store.SetMarker(n.marker)
			n.store.EnableSectorChecksums()
			n.restored, err = engine.Restore(n.store, 1, c.options.RetainedLogBudgetBytes)
		}
		if err != nil {
			c.T.Fatalf("start node %d: %v", id, err)
		}
		n.engine = engine.New(engine.Config{Self: id, BootID: n.bootID, Secret: secret.Secret{byte(n.bootID)}, Options: c.options}, n, n.restored, n.getTime())
		c.nodes[id] = n
		if c.clusterMap != nil {
			c.sendMap(id)
		}
	}
}

func (c *cluster) newID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *cluster) crash(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].crashed = true
	}
}

func (c *cluster) copyDisk(id quorum.NodeID, mode memfs.CloneMode) *memfs.FS {
	return c.nodes[id].disk.Clone(mode)
}

func (c *cluster) replaceDisk(id quorum.NodeID, disk *memfs.FS) {
	c.T.Helper()
	c.nodes[id].disk = disk
	c.start(id)
}

func (n *node) getTime() engine.Time {
	return engine.Time{Monotonic: n.cluster.Now - n.suspendedTime, UnixMs: n.cluster.getUnixMs() + n.clockErrorMs}
}

func (c *cluster) getUnixMs() int64 { return startUnixMs + c.Now.Milliseconds() }

// step is one iteration of the event loop: frames first, then completions.
func (n *node) step(frames []frame) {
	if n.crashed {
		return
	}
	pendingApplyTasks := n.applyTasks
	n.applyTasks = nil
	defer runTasks(&pendingApplyTasks)
	n.engine.SetTime(n.getTime())
	for _, arrived := range frames {
		if arrived.to != n.id {
			continue
		}
		if err := n.engine.ReceiveFrame(arrived.from, arrived.data); err != nil {
			n.cluster.T.Fatal(err)
		}
	}
	if !n.diskStalled && n.cluster.Now >= n.flushEndAt {
		runTasks(&n.diskTasks)
	}
	if !n.stateCopiesStalled {
		runTasks(&n.stateCopyTasks)
	}
	n.runArchiveTasks()
	n.engine.Flush()
}

func runTasks(queue *[]func()) {
	tasks := *queue
	*queue = nil
	for _, task := range tasks {
		task()
	}
}

func (n *node) SendFrame(to quorum.NodeID, data []byte) {
	c, sent := n.cluster, frame{n.id, to, slices.Clone(data)}
	if to <= nodeCount && !c.IsCut[n.id][to] && (c.intercept == nil || !c.intercept(sent)) {
		c.inFlight = append(c.inFlight, sent)
	}
}

func (n *node) Respond(ticket shard.Ticket, result *command.Result) {
	n.cluster.Respond(ticket, result)
}

// StartApplyJob in turn runs a job at once, runs it after the next step, runs it on a goroutine until then, and leaves it to the engine.
// Without that bound, a descheduled goroutine would hold the job for any amount of virtual time.
func (n *node) StartApplyJob(job *shard.ApplyJob) {
	switch n.applyJobCount++; n.applyJobCount % 4 {
	case 0:
		job.Run()
	case 1:
		n.applyTasks = append(n.applyTasks, job.Run)
	case 2:
		var running sync.WaitGroup
		running.Go(job.Run)
		n.applyTasks = append(n.applyTasks, running.Wait)
	}
}

func (n *node) WriteBatch(sequence uint64, batch []byte) {
	n.flushEndAt = n.cluster.Now + n.flushDelay
	n.diskTasks = append(n.diskTasks, func() { n.engine.CompleteBatch(n.store.Append(sequence, batch)) })
}

func (n *node) MarkDiskVerified() { n.store.MarkVerified() }

func (n *node) MarkDiskUnverified() { n.store.MarkUnverified() }

// TruncateLog and DeleteCheckpoint fail only by injection, and then leave garbage that the next start removes.
func (n *node) TruncateLog(sequence uint64) { _ = n.store.Truncate(sequence) }

func (n *node) DeleteCheckpoint(id uint64) { _ = n.store.DeleteCheckpoint(id) }

func (n *node) WriteCheckpoint(id uint64, view *kv.View) {
	n.diskTasks = append(n.diskTasks, func() {
		defer view.Release()
		sizeBytes, err := n.store.WriteCheckpoint(id, view)
		n.engine.CompleteCheckpoint(id, sizeBytes, err)
	})
}

func (n *node) SendStateCopy(transferID uint64, to quorum.NodeID, header []byte, view *kv.View) {
	if n.cluster.observeStateCopy != nil {
		n.cluster.observeStateCopy(header)
	}
	noteTransfer := func(bool) {}
	if to <= nodeCount && !n.cluster.nodes[to].crashed && !n.cluster.IsCut[n.id][to] {
		receiver := n.cluster.nodes[to].engine
		noteTransfer = func(isInFlight bool) { receiver.NoteStateCopyTransfer(n.id, header, isInFlight) }
	}
	noteTransfer(true)
	n.stateCopyTasks = append(n.stateCopyTasks, func() {
		defer noteTransfer(false)
		defer view.Release()
		err := errors.New("the receiver is unreachable")
		if to <= nodeCount && !n.cluster.nodes[to].crashed && !n.cluster.IsCut[n.id][to] {
			err = n.cluster.nodes[to].receiveStateCopy(n.id, header, view)
		}
		n.engine.CompleteStateCopySend(transferID, err)
	})
}

func (n *node) receiveStateCopy(from quorum.NodeID, header []byte, view *kv.View) error {
	if n.refusesStateCopies {
		return storage.ErrDiskFull
	}
	var encoded bytes.Buffer
	if _, err := view.WriteTo(&encoded); err != nil {
		return err
	}
	store, err := kv.ReadStore(&encoded)
	if err != nil {
		return err
	}
	id := n.cluster.newID()
	sizeBytes, err := n.store.WriteCheckpoint(id, view)
	if err != nil {
		return err
	}
	if n.defersStateLoads {
		n.finishStateLoad = func(isReadable bool) {
			if n.defersStateLoads = false; !isReadable {
				store = nil
			}
			n.engine.CompleteStateLoad(id, store)
		}
		return n.engine.ReceiveStateCopy(from, header, nil, id, sizeBytes)
	}
	return n.engine.ReceiveStateCopy(from, header, store, id, sizeBytes)
}

// FetchMap does nothing, so that scripts decide when a node gets the map.
func (n *node) FetchMap(quorum.NodeID) {}
