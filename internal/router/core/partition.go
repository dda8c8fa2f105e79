package core

import (
	"math/rand/v2"
	"slices"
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
	// A partition keeps minRetainedSlots, and more only while it has used a quarter of them within trimInterval.
	minRetainedSlots = 128
	trimInterval     = 100 * time.Millisecond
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
	mutex              sync.Mutex
	core               *Core
	random             rand.PCG
	index              uint64
	isClosed           bool
	isActive           bool // mirrors the bit in Core.activePartitions
	hedgeTokens        int
	answerCount        uint64
	submitted          submitCounts // since the latest tick
	routes             []*route     // indexed by shard / partitionCount
	slots              []*operation
	freeSlots          []*operation
	surplusSlots       []*operation // the free ones from keptSlotCount on, which are reused last
	keptSlotCount      int
	trimmedGenerations []uint32 // of the slots after slots, last first
	peakActiveCount    int      // since the latest trimSlots
	trimAt             time.Duration
	active             []timerEntry    // dense, so that a tick scans it in microseconds
	blockWakeTimes     []time.Duration // see timerBlockSize
	backloggedRoutes   []*route        // those whose queue may be nonempty
	// readyRoutes have had a permit released since the latest tick. The other backloggedRoutes are visited at backlogCheckAt.
	readyRoutes    []*route
	backlogCheckAt time.Duration
	completions    []completion // reported by unlockAndComplete
	_              [64]byte     // keeps neighboring mutexes on separate cache lines
}

// submitCounts has the operations, and those of them that are reads which may choose their replica.
type submitCounts struct{ operationCount, readCount int }

type completion struct {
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
	} else if last := len(p.surplusSlots) - 1; last >= 0 {
		op, p.surplusSlots = p.surplusSlots[last], p.surplusSlots[:last]
	} else {
		op = &operation{slot: uint32(len(p.slots)), generation: 1} // the zero attemptID names no operation
		if last := len(p.trimmedGenerations) - 1; last >= 0 {
			op.generation, p.trimmedGenerations = p.trimmedGenerations[last], p.trimmedGenerations[:last]
		}
		p.slots = append(p.slots, op)
	}
	if !p.isActive {
		p.isActive = true
		p.core.activePartitions.Or(1 << p.index)
	}
	op.activeIndex = len(p.active)
	p.active = append(p.active, timerEntry{op: op})
	p.peakActiveCount = max(p.peakActiveCount, len(p.active))
	return op
}

// releaseOperation frees the slot of op and returns its callback.
func (p *partition) releaseOperation(op *operation) Callback {
	last := len(p.active) - 1
	if op.activeIndex != last {
		moved := p.active[last]
		moved.op.activeIndex = op.activeIndex
		p.setWakeTime(moved.op, moved.wakeAt)
	}
	p.active = p.active[:last]
	if op.waitsForTurn {
		p.core.turnWaiterCount.Add(-1)
	}
	if op.lateKey != nil {
		op.uncountLateRead()
	}
	p.releasePermit(op)
	op.leaveLaneQueue()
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
		p.addFreeSlot(op)
	}
	return callback
}

// trimSlots frees the slots of a past burst. MaxInFlight bounds all partitions together, but each could keep that many.
func (p *partition) trimSlots() {
	keptCount := max(minRetainedSlots, 2*p.peakActiveCount)
	if p.peakActiveCount = len(p.active); len(p.slots) <= 2*keptCount {
		return
	}
	count := len(p.slots)
	for ; count > keptCount && p.slots[count-1].isFree(); count-- {
		p.trimmedGenerations = append(p.trimmedGenerations, p.slots[count-1].generation)
	}
	p.slots, p.active = slices.Clone(p.slots[:count]), slices.Clone(p.active)
	p.keptSlotCount, p.freeSlots, p.surplusSlots = keptCount, nil, nil
	for _, op := range p.slots {
		if op.isFree() {
			p.addFreeSlot(op)
		}
	}
}

// isFree is false for a retired slot, and so also before its last use.
func (op *operation) isFree() bool { return op.callback == nil && op.generation < maxGeneration }

func (p *partition) addFreeSlot(op *operation) {
	if int(op.slot) < p.keptSlotCount {
		p.freeSlots = append(p.freeSlots, op)
	} else {
		p.surplusSlots = append(p.surplusSlots, op)
	}
}

// unlockAndComplete releases the mutex, then reports the operations that ended under it.
func (p *partition) unlockAndComplete() {
	completions := p.completions
	p.completions = nil
	p.mutex.Unlock()
	for index := range completions {
		completions[index].callback(&completions[index].result)
	}
}

// advanceDue advances the operations whose wake time has passed, and returns the number of new reads.
func (p *partition) advanceDue(now time.Duration) (submitted submitCounts) {
	p.mutex.Lock()
	submitted, p.submitted = p.submitted, submitCounts{}
	p.advanceDueOperations(now)
	p.advanceBackloggedRoutes(now)
	if now >= p.trimAt {
		p.trimAt = now + trimInterval
		p.trimSlots()
	}
	if len(p.active) == 0 && len(p.backloggedRoutes) == 0 && len(p.slots) <= 2*minRetainedSlots {
		p.isActive = false
		p.core.activePartitions.And(^uint64(1 << p.index))
	}
	p.unlockAndComplete()
	return submitted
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
