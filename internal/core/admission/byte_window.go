package admission

import (
	"math"
	"time"

	"github.com/gammazero/deque"

	"bunting.example/wqkv/internal/base/invariant"
)

const (
	// A write is late after baseLatencyFactor times the base latency plus lateMargin, which covers copying and applying it.
	baseLatencyFactor = 2
	lateMargin        = 2 * time.Millisecond
	// A write stops counting after expiryFactor times that, so that a stalled shard does not block the others.
	expiryFactor = 8
	// minBytesPerSecond fills the smallest window within the latency from which a write is late.
	minBytesPerSecond = 16 << 20
	// baseLatencyPeriod is the time after which the base latency follows a slower network or disk.
	baseLatencyPeriod = 10 * time.Second
	// The smallest window can still saturate a disk. So for pacingPeriod after a write that is late in it, and within
	// pacingPeriod of a small write, writes start at intervals. pacingCredit covers the delay of a wake-up.
	pacingPeriod = 200 * time.Millisecond
	pacingCredit = 2 * time.Millisecond
	// At an equal rate of bytes, the wait behind writes grows with their size. So writes of halfRateBytes get half of maxPacedBytesPerSecond.
	maxPacedBytesPerSecond = 12 << 20
	halfRateBytes          = 32 << 10
)

// ByteWindow limits the bytes of the writes that are in flight, so that their latency stays near that of an idle cluster.
// Late writes shrink it, and timely ones enlarge it while it is full. The zero ByteWindow is at its smallest.
type ByteWindow[Item any] struct {
	// extensionBytes is the size beyond the minimum, and usedBytes is the sum of the writes' countedBytes.
	extensionBytes float64
	usedBytes      int
	// writes starts with the oldest unfinished one, whose ID is firstID. Those before countedID no longer count.
	writes             deque.Deque[windowedWrite[Item]]
	firstID, countedID WriteID
	// baseLatencies are the lowest of the period that ends at periodEnd, and of the one before.
	baseLatencies [2]time.Duration
	periodEnd     time.Duration
	// Writes are paced before both lateUntil and smallWritesUntil. None starts before nextStartAt.
	lateUntil, smallWritesUntil, nextStartAt time.Duration
}

// WriteID names a write in a ByteWindow.
type WriteID uint64

type windowedWrite[Item any] struct {
	item      Item
	startedAt time.Duration
	// countedBytes is zero once the write has finished or expired.
	countedBytes int
	isFinished   bool
}

// AddBaseLatency takes an estimate of a small write's latency, which load may have raised.
func (w *ByteWindow[Item]) AddBaseLatency(latency, now time.Duration) {
	if now >= w.periodEnd+baseLatencyPeriod || w.periodEnd == 0 {
		w.baseLatencies[0] = latency
	}
	if now >= w.periodEnd {
		w.baseLatencies = [2]time.Duration{latency, w.baseLatencies[0]}
		w.periodEnd = now + baseLatencyPeriod
	}
	w.baseLatencies[0] = min(w.baseLatencies[0], latency)
}

// NoteSmallWrite records a write that does not use the window, and that the writes in it may delay.
func (w *ByteWindow[Item]) NoteSmallWrite(now time.Duration) { w.smallWritesUntil = now + pacingPeriod }

func (w *ByteWindow[Item]) getLateLatency() time.Duration {
	return baseLatencyFactor*min(w.baseLatencies[0], w.baseLatencies[1]) + lateMargin
}

func (w *ByteWindow[Item]) getMinBytes() float64 {
	return minBytesPerSecond * w.getLateLatency().Seconds()
}

// GetStartTime returns when the next write may start if none finishes: now or earlier if it may start at once.
func (w *ByteWindow[Item]) GetStartTime(now time.Duration) time.Duration {
	if now < w.nextStartAt {
		return w.nextStartAt
	}
	lifetime := expiryFactor * w.getLateLatency()
	for w.countedID = max(w.countedID, w.firstID); float64(w.usedBytes) >= w.getMinBytes()+w.extensionBytes; w.countedID++ {
		index := int(w.countedID - w.firstID)
		oldest := w.writes.At(index)
		if oldest.countedBytes > 0 && now < oldest.startedAt+lifetime {
			return oldest.startedAt + lifetime
		}
		w.usedBytes -= oldest.countedBytes
		oldest.countedBytes = 0
		w.writes.Set(index, oldest)
	}
	return now
}

// StartWrite counts a write of sizeBytes, which is positive, and keeps item for FinishWrite.
func (w *ByteWindow[Item]) StartWrite(item Item, sizeBytes int, now time.Duration) WriteID {
	w.writes.PushBack(windowedWrite[Item]{item: item, startedAt: now, countedBytes: sizeBytes})
	w.usedBytes += sizeBytes
	if now < min(w.lateUntil, w.smallWritesUntil) {
		w.nextStartAt = max(w.nextStartAt, now-pacingCredit) + computePacedInterval(sizeBytes)
	}
	return w.firstID + WriteID(w.writes.Len()-1)
}

// computePacedInterval is at most 16 ms, that of the largest value of a key. A cluster map can be far larger.
func computePacedInterval(sizeBytes int) time.Duration {
	sizeBytes = min(sizeBytes, 2*halfRateBytes)
	return time.Duration(sizeBytes) * time.Second / maxPacedBytesPerSecond * time.Duration(halfRateBytes+sizeBytes) / halfRateBytes
}

// FinishWrite ends a write. Its latency adjusts the window if isCommitted.
func (w *ByteWindow[Item]) FinishWrite(id WriteID, isCommitted bool, now time.Duration) Item {
	index := int(id - w.firstID)
	finished := w.writes.At(index)
	if finished.isFinished {
		invariant.Failf("write %d finished twice", id)
	}
	sizeBytes := w.getMinBytes() + w.extensionBytes
	switch countedBytes := float64(finished.countedBytes); {
	case !isCommitted:
	case now-finished.startedAt > w.getLateLatency():
		w.extensionBytes = max(w.extensionBytes-countedBytes/decreaseDivisor, 0)
		if w.extensionBytes == 0 {
			w.lateUntil = now + pacingPeriod
		}
	case 2*float64(w.usedBytes) >= sizeBytes:
		// As in Window, a round trip adds in proportion to the square root, so that the leaders' windows converge.
		w.extensionBytes += countedBytes / decreaseDivisor * math.Sqrt(w.getMinBytes()/sizeBytes)
	}
	w.usedBytes -= finished.countedBytes
	w.writes.Set(index, windowedWrite[Item]{isFinished: true})
	for w.writes.Len() > 0 && w.writes.Front().isFinished {
		w.writes.PopFront()
		w.firstID++
	}
	return finished.item
}
