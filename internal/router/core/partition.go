package core

import (
	"math/rand/v2"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// attemptID is the wire ID of an attempt. From the low bits up it contains the
// partition, the attempt's index, the operation's slot and the slot's
// generation, so a response finds its operation without a hash lookup and a
// late response finds none. An attempt index is reused only after its response
// has arrived or its connection has delivered its last frame. A slot is
// retired after maxGeneration uses, so no two operations ever share an ID.
type attemptID uint64

const (
	partitionBits  = 6
	attemptBits    = 3
	slotBits       = 24
	partitionCount = 1 << partitionBits
	maxAttempts    = 1 << attemptBits // in flight at once, per operation
	maxGeneration  = 1<<(64-partitionBits-attemptBits-slotBits) - 1
	// maxInFlightLimit leaves half of the slots for retirement, which takes 2^54 operations.
	maxInFlightLimit = 1 << (slotBits - 1)

	// maxRetainedBodyBytes bounds the buffer that a free slot keeps.
	maxRetainedBodyBytes = 1 << 10
)

func (id attemptID) getPartition() uint64 { return uint64(id) % partitionCount }
func (id attemptID) getIndex() uint64     { return uint64(id) >> partitionBits % maxAttempts }
func (id attemptID) getSlot() uint64 {
	return uint64(id) >> (partitionBits + attemptBits) % (1 << slotBits)
}
func (id attemptID) getGeneration() uint32 {
	return uint32(id >> (partitionBits + attemptBits + slotBits))
}

// partition contains the operations and routes of the shards with one remainder
// modulo partitionCount. Its mutex guards all of them.
type partition struct {
	mutex            sync.Mutex
	core             *Core
	random           rand.PCG
	index            uint64
	isClosed         bool
	hedgeTokens      int
	readCount        int      // since the latest tick
	routes           []*route // indexed by shard / partitionCount
	slots            []*operation
	freeSlots        []*operation
	active           []timerEntry // dense, so that a tick scans it in microseconds
	backloggedRoutes []*route     // those whose queue may be nonempty
	failures         []failure    // reported by unlockAndComplete
	_                [64]byte     // keeps neighboring mutexes on separate cache lines
}

type timerEntry struct {
	wakeAt time.Duration
	op     *operation
}

type failure struct {
	callback Callback
	result   command.Result
}

func (p *partition) buildAttemptID(op *operation, index int) attemptID {
	return attemptID(((uint64(op.generation)<<slotBits|uint64(op.slot))<<attemptBits|uint64(index))<<partitionBits | p.index)
}

// findOperation returns the unfinished operation that id belongs to, or nil.
func (p *partition) findOperation(id attemptID) *operation {
	if slot := id.getSlot(); slot < uint64(len(p.slots)) {
		if op := p.slots[slot]; op.generation == id.getGeneration() && op.callback != nil {
			return op
		}
	}
	return nil
}

func (p *partition) allocateOperation() *operation {
	var op *operation
	if last := len(p.freeSlots) - 1; last >= 0 {
		op, p.freeSlots = p.freeSlots[last], p.freeSlots[:last]
	} else {
		op = &operation{slot: uint32(len(p.slots)), generation: 1} // the zero attemptID names no operation
		p.slots = append(p.slots, op)
	}
	op.activeIndex = len(p.active)
	p.active = append(p.active, timerEntry{op: op})
	return op
}

// releaseOperation frees the slot of op and returns its callback.
func (p *partition) releaseOperation(op *operation) Callback {
	last := len(p.active) - 1
	if op.activeIndex != last {
		p.active[op.activeIndex] = p.active[last]
		p.active[last].op.activeIndex = op.activeIndex
	}
	p.active = p.active[:last]
	if op.waitsForTurn {
		p.core.turnWaiterCount.Add(-1)
	}
	op.releasePermit()
	op.getProgress().unfinishedCount--
	op.route.weight -= op.weight
	p.core.inFlight.Add(int64(-op.weight))

	callback := op.callback
	op.operationState = operationState{}
	if op.body = op.body[:0]; cap(op.body) > maxRetainedBodyBytes {
		op.body = nil
	}
	if op.generation < maxGeneration {
		op.generation++
		p.freeSlots = append(p.freeSlots, op)
	}
	return callback
}

// unlockAndComplete releases the mutex, then reports the operations that failed under it.
func (p *partition) unlockAndComplete() {
	failures := p.failures
	p.failures = nil
	p.mutex.Unlock()
	for index := range failures {
		failures[index].callback(&failures[index].result)
	}
}

// advanceDue advances the operations whose wake time has passed, and returns the number of new reads.
// Like every loop over p.active it runs backward, because a release moves the last entry.
func (p *partition) advanceDue(now time.Duration) (readCount int) {
	p.mutex.Lock()
	readCount, p.readCount = p.readCount, 0
	for index := len(p.active) - 1; index >= 0; index-- {
		if entry := p.active[index]; entry.wakeAt <= now {
			p.advance(entry.op, now)
		}
	}
	p.advanceBackloggedRoutes(now)
	p.unlockAndComplete()
	return readCount
}

// dropAttempts records that the attempts on conn will never be answered.
func (p *partition) dropAttempts(conn *Connection, now time.Duration) {
	p.mutex.Lock()
	for index := len(p.active) - 1; index >= 0; index-- {
		op := p.active[index].op
		if attemptIndex := op.findAttempt(conn); attemptIndex >= 0 {
			op.removeAttempt(attemptIndex)
			op.isUncertain = true
			p.noteRefusal(op, conn.session, now, minRedirectBackoff, maxRedirectBackoff)
			p.advance(op, now)
		}
	}
	p.unlockAndComplete()
}

func (p *partition) close() {
	p.mutex.Lock()
	p.isClosed = true
	for len(p.active) > 0 {
		p.expire(p.active[0].op, ClosedMessage)
	}
	p.unlockAndComplete()
}
