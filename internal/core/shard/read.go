package shard

// The reads of one iteration share a barrier. Once it has passed, the log contains every write that was
// committed before they arrived, and each read waits only for the last unapplied entry that names its key.
// A leader's read skips the entries that this leader appended after the read arrived, since those were not committed before.

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// Batches within these limits are reused, so that reads do not allocate.
const (
	maxFreeReadBatches    = 2048
	maxFreeReadBatchBytes = 8 << 10
)

type reads struct {
	// readBatches wait for their barriers, in order.
	readBatches    []*readBatch
	waitingReads   []waitingRead
	transitLookups []transitLookup
}

type readBatch struct {
	barrier      replica.BarrierID
	isPrefetched bool
	reads        []request
	bodies       []byte
	// leaderPosition is the result of GetLeaderPosition when the last of reads arrived.
	leaderPosition replica.Position
}

// waitingRead has passed its barrier, and waits until index is applied.
type waitingRead struct {
	request
	body  []byte
	index uint64
}

// passedRead needs no further entry, and waits for files or for another shard.
type passedRead struct {
	request
	body []byte
	// minIndex is the applied index at which it could first be answered.
	minIndex uint64
}

// refuseReplacedState redirects read if the shard has lost its state during the wait, and reports whether it has.
func (s *Shard) refuseReplacedState(read passedRead) bool {
	isReplaced := !s.IsAvailable() || s.GetAppliedIndex() < read.minIndex
	if isReplaced {
		s.redirect(read.request, s.GetLeader())
	}
	return isReplaced
}

func decodeRead(body []byte) (read command.Command) {
	_ = read.Decode(body) // Submit takes only validated commands
	return read
}

func (s *Shard) submitRead(admitted request, body []byte) {
	barrier := s.replica.RequestBarrier()
	if count := len(s.readBatches); count == 0 || s.readBatches[count-1].barrier != barrier {
		s.readBatches = append(s.readBatches, s.allocateReadBatch(barrier))
	}
	batch := s.readBatches[len(s.readBatches)-1]
	batch.reads, batch.bodies = append(batch.reads, admitted), append(batch.bodies, body...)
	batch.leaderPosition = s.replica.GetLeaderPosition()
}

func (s *Shard) allocateReadBatch(barrier replica.BarrierID) *readBatch {
	last := len(s.env.freeReadBatches) - 1
	if last < 0 {
		return &readBatch{barrier: barrier}
	}
	batch := s.env.freeReadBatches[last]
	s.env.freeReadBatches = s.env.freeReadBatches[:last]
	*batch = readBatch{barrier: barrier, reads: batch.reads[:0], bodies: batch.bodies[:0]}
	return batch
}

func (s *Shard) findReadBatch(barrier replica.BarrierID) (index int) {
	return slices.IndexFunc(s.readBatches, func(batch *readBatch) bool { return batch.barrier == barrier })
}

// PrefetchBarrier queues the keys of the reads that wait for barrier, and returns their number.
func (s *Shard) PrefetchBarrier(barrier replica.BarrierID, prefetcher *kv.Prefetcher) (keyCount int) {
	return s.prefetchReads(s.readBatches[s.findReadBatch(barrier)], prefetcher)
}

func (s *Shard) prefetchReads(batch *readBatch, prefetcher *kv.Prefetcher) (keyCount int) {
	batch.isPrefetched = true
	for index := range batch.reads {
		prefetcher.AddKey(s.machine.getStore(), batch.reads[index].keyHash)
	}
	return len(batch.reads)
}

func (s *Shard) finishReadBatch(barrier replica.BarrierID, result replica.BarrierResult) {
	index := s.findReadBatch(barrier)
	batch := s.readBatches[index]
	s.readBatches = slices.Delete(s.readBatches, index, index+1)
	bodies, message := batch.bodies, ""
	if result.Status == replica.BarrierFailed {
		message = s.describeShortfall(result.Shortfall)
	}
	maxIndex := s.replica.GetLog().GetLastIndex()
	if s.IsLeader() && s.replica.GetLeaderPosition().Term == batch.leaderPosition.Term {
		maxIndex = batch.leaderPosition.Index
	}
	for _, read := range batch.reads {
		switch result.Status {
		case replica.BarrierPassed:
			s.answerOrWait(read, bodies[:read.sizeBytes], maxIndex)
		case replica.BarrierBehind:
			s.redirect(read, result.Ahead)
		case replica.BarrierFailed:
			s.fail(read, command.StatusUnavailable, command.RefusalNoQuorum, message)
		}
		bodies = bodies[read.sizeBytes:]
	}
	if len(s.env.freeReadBatches) < maxFreeReadBatches && cap(batch.bodies) <= maxFreeReadBatchBytes {
		s.env.freeReadBatches = append(s.env.freeReadBatches, batch)
	}
}

// answerOrWait requires that no entry after maxIndex was committed before read arrived.
func (s *Shard) answerOrWait(read request, body []byte, maxIndex uint64) {
	if !s.IsAvailable() { // the state was replaced during the barrier
		s.redirect(read, s.GetLeader())
		return
	}
	var index uint64
	switch command.PeekKind(body) {
	case command.Scan:
		index = s.findLastWriteInScan(body)
	case command.ListChanges:
		index = s.findLastEntryForChanges(read.keyHash, body)
	case command.ReadFeed:
		index = s.findLastEntryForFeed(body)
	case command.ListAppliedIndexes: // its barrier only shows that this node is not cut off
	default:
		index = s.findLastWrite(read.keyHash)
	}
	// An entry without a key may have finished the restore.
	if index <= s.GetAppliedIndex() && s.isClosed() {
		index = s.replica.GetLog().GetLastIndex()
	}
	index = min(index, maxIndex)
	if index > s.GetAppliedIndex() {
		s.waitingReads = append(s.waitingReads, waitingRead{read, slices.Clone(body), index})
	} else {
		s.answerRead(read, body)
	}
}

func (s *Shard) answerRead(read request, body []byte) {
	switch kind := command.PeekKind(body); {
	case kind == command.Lookup && !s.isClosed():
		s.answerLookup(passedRead{read, slices.Clone(body), s.GetAppliedIndex()}, command.Check{})
	case kind == command.ListChanges && !s.isClosed():
		if !s.refuseOpenPeriod(read, body) {
			s.queuePage(passedRead{read, slices.Clone(body), s.GetAppliedIndex()})
		}
	case kind == command.ReadFeed && !s.isClosed():
		s.answerFeed(passedRead{read, slices.Clone(body), s.GetAppliedIndex()})
	case kind == command.ListAppliedIndexes:
		s.respondToRead(read, command.Result{Value: s.env.Host.EncodeAppliedIndexes()})
	default:
		s.readStore(body, read.keyHash)
		s.respondWithLeader(read)
	}
}

func (s *Shard) respondToRead(read request, result command.Result) {
	s.env.result = result
	s.respondWithLeader(read)
}

// respondWithLeader adds a follower's routing hint to env.result, and answers with that.
func (s *Shard) respondWithLeader(read request) {
	if !s.IsLeader() {
		s.env.result.Leader = s.GetLeader()
	}
	s.respond(read)
}

func (s *Shard) answerWaitingReads() {
	s.waitingReads = slices.DeleteFunc(s.waitingReads, func(read waitingRead) bool {
		isApplied := read.index <= s.GetAppliedIndex()
		if isApplied {
			s.answerRead(read.request, read.body)
		}
		return isApplied
	})
}

// restartWaitingReads gives a new barrier to the reads that wait for an entry after index.
func (s *Shard) restartWaitingReads(index uint64) {
	s.waitingReads = slices.DeleteFunc(s.waitingReads, func(read waitingRead) bool {
		if read.index > index {
			s.submitRead(read.request, read.body)
		}
		return read.index > index
	})
}

func (s *Shard) expireReads() {
	s.waitingReads = slices.DeleteFunc(s.waitingReads, func(read waitingRead) bool {
		isExpired := s.env.Now-read.receivedAt > replica.RoundTimeout+4*s.replica.GetLatency(quorum.Write)
		if isExpired {
			s.fail(read.request, command.StatusUnavailable, command.RefusalNoQuorum, "a write to the key is unsettled, and "+s.describeWriteShortfall())
		}
		return isExpired
	})
}

// routeWaitingReads keeps a follower's reads from waiting for a stalled leader, which alone can settle their keys.
func (s *Shard) routeWaitingReads() {
	if len(s.waitingReads) == 0 || s.GetLeader() == 0 {
		return
	}
	if target := s.replica.RouteRead(s.waitingReads[0].index, s.waitingReads[0].receivedAt); target != 0 {
		for _, read := range s.waitingReads {
			s.redirect(read.request, target)
		}
		s.waitingReads = slices.Delete(s.waitingReads, 0, len(s.waitingReads))
	}
}
