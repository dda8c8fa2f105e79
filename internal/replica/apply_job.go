package replica

// No request waits for a follower to apply its entries, which is a quarter of a busy node's
// work. So a follower counts them as applied and lends its store to an ApplyJob, which another
// goroutine runs. getStore finishes the job before any other use of the store, so no result
// depends on when, or whether, that goroutine runs it.

import (
	"sync"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/kv"
)

const (
	// minJobEntries keeps a lightly loaded node from waking a second thread.
	minJobEntries = 4
	// maxRetainedJobBytes bounds the buffer that a replica keeps between jobs.
	maxRetainedJobBytes = 64 << 10
)

// ApplyJob applies a run of committed entries, none of them a configuration, to a store.
type ApplyJob struct {
	mutex sync.Mutex
	// store is nil unless the job is pending.
	store      *kv.Store
	firstIndex uint64
	entries    []byte
}

// Run applies the entries, unless that has been done or begun. Any goroutine may call it at any time.
func (j *ApplyJob) Run() {
	if j.mutex.TryLock() {
		defer j.mutex.Unlock()
		j.applyPending()
	}
}

func (j *ApplyJob) isPending() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.store != nil
}

func (j *ApplyJob) applyPending() {
	if j.store == nil {
		return
	}
	var prefetcher kv.Prefetcher
	var result command.Result
	var batch [kv.PrefetchBatchSize]struct {
		index, keyHash uint64
		payload        []byte
	}
	for reader, index := codec.NewReader(j.entries), j.firstIndex; reader.Len() > 0; {
		count := 0
		for ; count < len(batch) && reader.Len() > 0; index++ {
			if next := readEntry(&reader); next.kind == commandEntry {
				batch[count].index, batch[count].keyHash, batch[count].payload = index, command.HashEncodedKey(next.payload), next.payload
				prefetcher.AddKey(j.store, batch[count].keyHash)
				count++
			}
		}
		prefetcher.Flush()
		for _, next := range batch[:count] {
			j.store.Apply(next.index, next.payload, next.keyHash, &result)
		}
	}
	if j.store = nil; cap(j.entries) > maxRetainedJobBytes {
		j.entries = nil
	}
}

// stateMachine guards the store against use while it is lent.
type stateMachine struct {
	store *kv.Store
	job   ApplyJob
	// isLent is true from the start of a job until the next getStore.
	isLent bool
	// lentDataBytes is the store's size before that job.
	lentDataBytes int64
}

func (m *stateMachine) getStore() *kv.Store {
	if m.isLent {
		m.finishJob()
	}
	return m.store
}

func (m *stateMachine) finishJob() {
	m.job.mutex.Lock()
	defer m.job.mutex.Unlock()
	m.job.applyPending()
	m.isLent = false
}

// estimateDataBytes never waits for a job, and so may omit one tick's entries.
func (m *stateMachine) estimateDataBytes() int64 {
	if m.isLent {
		return m.lentDataBytes
	}
	return m.store.CountDataBytes()
}

// BeginApplyJob deals with the committed entries that Flush has left unapplied. If it returns a
// job, the driver should run that in the background. Call it on every tick: it finishes the previous job, which bounds the backlog.
func (r *Replica) BeginApplyJob() *ApplyJob {
	if r.machine.isLent {
		r.machine.finishJob()
		r.compactThroughPeak()
	}
	if r.countUnapplied() < minJobEntries || r.mustApply() {
		r.applyEntries()
		return nil
	}
	job := &r.machine.job
	job.mutex.Lock()
	defer job.mutex.Unlock()
	r.machine.isLent, r.machine.lentDataBytes = true, r.machine.store.CountDataBytes()
	job.store, job.firstIndex = r.machine.store, r.appliedIndex+1
	job.entries = append(job.entries[:0], r.log.getRange(r.appliedIndex, r.commitIndex)...)
	r.appliedIndex = r.commitIndex
	return job
}
