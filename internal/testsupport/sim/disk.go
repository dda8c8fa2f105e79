package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

const diskFullRetryInterval = 50 * millisecond

var errStateCopySendFailed = errors.New("state copy send failed")

type diskState struct {
	// diskOperations are in flight. Each takes effect at its end, or in part at a crash.
	diskOperations []*diskOperation
	archive        observedDisk
	// archiveTaskCount counts the archive's disk steps that have started and not completed.
	archiveTaskCount int
	// deletions are those of good copies. deletionIndex is that of the latest deletion job.
	deletions     []deletion
	deletionIndex uint64
	// batch is what WriteBatch received in this iteration.
	batch         []byte
	batchSequence uint64
	isVerified    bool
	// hasDiskError means that the process needs a restart to be fully functional.
	hasDiskError bool
	// hasUnrecordedLogEnd is true after a shutdown that could not record where the log ends.
	hasUnrecordedLogEnd bool
}

type diskOperation struct{ perform func() error }

func (p *process) drawDiskLatency() time.Duration {
	return p.diskDelay + p.lateFlushes.DrawDelay(p.cluster.random) + p.cluster.diskLatency/2 + p.cluster.drawDuration(p.cluster.diskLatency)
}

// startDiskOperation calls complete, if it is not nil, outside the engine's iteration.
func (p *process) startDiskOperation(latency time.Duration, perform func() error, complete func(error)) {
	operation := &diskOperation{perform}
	p.diskOperations = append(p.diskOperations, operation)
	var finish func()
	finish = func() {
		if p.isSuspended() {
			p.cluster.schedule(pollInterval, finish)
		}
		if !p.isAlive() {
			return
		}
		p.diskOperations = slices.DeleteFunc(p.diskOperations, func(other *diskOperation) bool { return other == operation })
		err := perform()
		if err != nil && !errors.Is(err, storage.ErrDiskFull) {
			p.cluster.tracef("%s disk error: %v", p.name, err)
			p.hasDiskError = true
		}
		if complete != nil {
			complete(err)
		}
	}
	p.cluster.schedule(latency, finish)
}

// WriteBatch implements engine.Host.
func (p *process) WriteBatch(sequence uint64, batch []byte) {
	p.cluster.hashEvent(batch)
	p.chargeCPU(p.cluster.costs.flush, 1)
	p.batch, p.batchSequence = batch, sequence
}

// startAppend follows the iteration, when the oracle knows the entries that the batch contains.
func (p *process) startAppend() {
	if p.batch != nil {
		p.appendBatch(p.drawDiskLatency(), p.batchSequence, p.batch, p.listSavedEntries())
		p.batch = nil
	}
}

func (p *process) appendBatch(latency time.Duration, sequence uint64, batch []byte, saved []*logEntry) {
	p.startDiskOperation(latency, func() error { return p.store.Append(sequence, batch) }, func(err error) {
		switch {
		case errors.Is(err, storage.ErrDiskFull):
			p.cluster.count("flush delayed by a full disk")
			p.appendBatch(diskFullRetryInterval, sequence, batch, saved)
			return
		case err == nil:
			p.markFlushed(saved)
		default:
			p.cluster.count("flush failed")
		}
		p.post(func() { p.engine.CompleteBatch(err) })
	})
}

// MarkDiskUnverified implements engine.Host.
func (p *process) MarkDiskUnverified() {
	p.cluster.count("verification revoked")
	p.isVerified = false
	p.store.MarkUnverified()
}

// MarkDiskVerified implements engine.Host.
func (p *process) MarkDiskVerified() {
	p.isVerified = true
	p.store.MarkVerified()
}

// TruncateLog implements engine.Host.
func (p *process) TruncateLog(sequence uint64) {
	p.cluster.count("log truncations")
	p.startDiskOperation(p.drawDiskLatency(), func() error { return p.store.Truncate(sequence) }, nil)
}

// DeleteCheckpoint implements engine.Host.
func (p *process) DeleteCheckpoint(id uint64) {
	p.startDiskOperation(p.drawDiskLatency(), func() error { return p.store.DeleteCheckpoint(id) }, nil)
}

func (p *process) saveCheckpoint(id uint64, view *kv.View, complete func(sizeBytes int64, err error)) {
	var sizeBytes int64
	p.startDiskOperation(p.drawDiskLatency()+p.cluster.drawDuration(30*millisecond), func() (err error) {
		defer view.Release()
		sizeBytes, err = p.store.WriteCheckpoint(id, view)
		return err
	}, func(err error) { complete(sizeBytes, err) })
}

// WriteCheckpoint implements engine.Host.
func (p *process) WriteCheckpoint(id uint64, view *kv.View) {
	p.saveCheckpoint(id, view, func(sizeBytes int64, err error) {
		p.post(func() { p.engine.CompleteCheckpoint(id, sizeBytes, err) })
	})
}

// WriteBacklog implements engine.Host.
func (p *process) WriteBacklog(shard quorum.ShardID, id uint64, entries []byte) {
	p.startDiskOperation(p.drawDiskLatency(), func() error {
		_, err := p.store.WriteCheckpoint(id, bytes.NewReader(entries))
		return err
	}, func(err error) { p.post(func() { p.engine.CompleteBacklogWrite(shard, id, err) }) })
}

// ReadBacklog implements engine.Host.
func (p *process) ReadBacklog(shard quorum.ShardID, id uint64) {
	p.cluster.count("backlog read from disk")
	p.startDiskOperation(p.drawDiskLatency(), func() error { return nil }, func(error) {
		entries, _ := storage.ReadCheckpointBytes(p.store, id) // The engine may have deleted the file.
		p.post(func() { p.engine.CompleteBacklogRead(shard, id, entries) })
	})
}

// SendStateCopy implements engine.Host. A state copy that the sender gives up may still be delivered.
func (p *process) SendStateCopy(transferID uint64, to quorum.NodeID, header []byte, view *kv.View) {
	c, target, isComplete := p.cluster, p.cluster.findNode(to), false
	c.tracef("%s -> %s state copy", p.name, target.name)
	noteTransfer := func(bool) {}
	if receiver := target.process; c.isConnected(p.node, target) {
		if receiver.clusterMap == nil && c.stateCopyDelay > 0 {
			target.adoptMap(p.clusterMap) // A real node fetches its first map before it reads the header.
		}
		noteTransfer = func(isInFlight bool) {
			c.schedule(c.networkLatency, func() { receiver.post(func() { receiver.engine.NoteStateCopyTransfer(p.id, header, isInFlight) }) })
		}
	}
	noteTransfer(true)
	complete := func(err error) {
		if !isComplete {
			isComplete = true
			noteTransfer(false)
			p.post(func() { p.engine.CompleteStateCopySend(transferID, err) })
		}
	}
	c.schedule(c.stateCopyDelay+time.Second+2*(p.sendDelay+target.diskDelay), func() { complete(errStateCopySendFailed) })
	c.schedule(c.stateCopyDelay+c.drawFrameDelay(p.node)+c.drawDuration(20*millisecond), func() {
		defer view.Release()
		if c.refusesStateCopies || !c.isConnected(p.node, target) || c.drawPercent(c.lossPercent) {
			complete(errStateCopySendFailed)
			return
		}
		var stream bytes.Buffer
		_, err := view.WriteTo(&stream)
		requireNoError("encode a state copy", err)
		target.process.receiveStateCopy(p.id, header, stream.Bytes(), complete)
		if c.drawPercent(c.duplicatePercent) {
			c.schedule(c.drawDuration(500*millisecond), func() {
				if c.isConnected(p.node, target) {
					target.process.receiveStateCopy(p.id, header, stream.Bytes(), complete)
				}
			})
		}
	})
}

func (p *process) receiveStateCopy(from quorum.NodeID, header, stream []byte, complete func(error)) {
	store, err := kv.ReadStore(bytes.NewReader(stream))
	requireNoError("decode a state copy", err)
	id := p.cluster.random.Uint64() | 1
	p.saveCheckpoint(id, store.OpenView(), func(sizeBytes int64, err error) {
		if err != nil {
			complete(err)
			return
		}
		if !p.cluster.defersStateLoads || p.cluster.drawPercent(30) {
			p.post(func() { complete(p.engine.ReceiveStateCopy(from, header, store, id, sizeBytes)) })
			return
		}
		p.cluster.count("state copy loaded after its installation")
		p.post(func() {
			complete(p.engine.ReceiveStateCopy(from, header, nil, id, sizeBytes))
			p.startDiskOperation(p.cluster.drawDuration(200*millisecond), func() error { return nil }, func(error) {
				p.post(func() { p.engine.CompleteStateLoad(id, store) })
			})
		})
	})
}
