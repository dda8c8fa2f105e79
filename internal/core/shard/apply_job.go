package shard

// No request waits for a follower to apply its entries, which is a quarter of a busy node's
// work. So a follower counts them as applied and passes its store to an ApplyJob, which another
// goroutine runs. getStore finishes the job before any other use of the store, so no result
// depends on when, or whether, that goroutine runs it.

import (
	"sync"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// minJobEntries keeps a lightly loaded node from waking a second thread.
	minJobEntries = 4
	// maxRetainedJobBytes bounds the buffer that a shard keeps between jobs.
	maxRetainedJobBytes = 64 << 10
)

// appliers saves each job the clearing of a batch.
var appliers = sync.Pool{New: func() any { return new(kv.Applier) }}

// ApplyJob applies a run of committed entries, none of them a configuration, to a store.
type ApplyJob struct {
	mutex sync.Mutex
	// store is nil unless the job is pending.
	store      *kv.Store
	firstIndex uint64
	entries    replica.EntryRange
	keyHashes  []uint64
}

// Run applies the entries, unless that has been done or begun. Any goroutine may call it at any time.
func (j *ApplyJob) Run() {
	if j.mutex.TryLock() {
		defer j.mutex.Unlock()
		j.applyPending()
	}
}

func (j *ApplyJob) isRunning() bool {
	isFree := j.mutex.TryLock()
	if isFree {
		j.mutex.Unlock()
	}
	return !isFree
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
	applier := appliers.Get().(*kv.Applier)
	offset := 0
	for payload, isCommand := range j.entries.IterateEntries {
		if isCommand {
			applier.AddEntry(j.store, j.firstIndex+uint64(offset), payload, j.keyHashes[offset])
		}
		offset++
	}
	applier.Flush()
	appliers.Put(applier)
	if j.store = nil; cap(j.entries) > maxRetainedJobBytes {
		j.entries, j.keyHashes = nil, nil
	}
}

// stateMachine guards the store against use while a job owns it.
type stateMachine struct {
	store *kv.Store
	job   ApplyJob
	// hasJob is true from the start of a job until the next getStore.
	hasJob bool
	// dataBytes is the store's, or its size when that job began, if hasDataBytes. That lasts until the next use of the store.
	hasDataBytes bool
	dataBytes    int64
	// conversionIndexBeforeJob is the store's when that job began.
	conversionIndexBeforeJob uint64
}

func (m *stateMachine) getStore() *kv.Store {
	if m.hasJob {
		m.finishJob()
	}
	m.hasDataBytes = false
	return m.store
}

func (m *stateMachine) getOutcomes() *outcome.State { return m.getStore().GetOutcomes() }

func (m *stateMachine) getPayments() *payment.State { return m.getStore().GetPayments() }

func (m *stateMachine) finishJob() {
	m.job.mutex.Lock()
	defer m.job.mutex.Unlock()
	m.job.applyPending()
	m.hasJob, m.hasDataBytes = false, false
}

// estimateDataBytes never waits for a job, and so may omit one tick's entries.
func (m *stateMachine) estimateDataBytes() int64 {
	if !m.hasDataBytes {
		m.dataBytes, m.hasDataBytes = m.store.CountDataBytes(), true
	}
	return m.dataBytes
}

// estimateConversionIndex never waits for a job either.
func (m *stateMachine) estimateConversionIndex() uint64 {
	if m.hasJob {
		return m.conversionIndexBeforeJob
	}
	return m.store.GetConversionIndex()
}

// BeginApplyJob deals with the committed entries that Flush has left unapplied. If it returns a
// job, the driver should run that in the background. Call it on every tick: it finishes a job that has not begun, which bounds the backlog.
func (s *Shard) BeginApplyJob() *ApplyJob {
	if s.machine.hasJob {
		if s.machine.job.isRunning() {
			return nil // its thread may be waiting for a CPU
		}
		s.machine.finishJob()
		s.expireSavepoints()
	}
	s.observeClock()
	s.observeFiles()
	count := s.countApplicable()
	if count < minJobEntries || s.mustApply() {
		s.applyEntries()
		return nil
	}
	job := &s.machine.job
	job.mutex.Lock()
	defer job.mutex.Unlock()
	s.machine.estimateDataBytes() // the job's store must not be measured
	s.machine.hasJob = true
	s.machine.conversionIndexBeforeJob = s.machine.store.GetConversionIndex()
	job.store, job.firstIndex = s.machine.store, s.GetAppliedIndex()+1
	job.entries = s.replica.TakeCommittedRange(job.entries, s.GetAppliedIndex()+uint64(count))
	job.keyHashes = append(job.keyHashes[:0], s.unapplied.list()[:count]...)
	s.unapplied.removeFirst(count)
	return job
}
