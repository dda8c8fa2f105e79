package bulk

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// minWindowBytes exceeds the largest record.
	minWindowBytes, maxWindowBytes = 128 << 10, 32 << 20
	// recordOverheadBytes is about the rest of a record's request.
	recordOverheadBytes = 48
	// maxQueueDelay is well below the timeout of a write.
	maxQueueDelay = time.Second
)

// byteWindow bounds the bytes in flight by what the uplink carries in about maxQueueDelay. Beyond that, writes
// would time out while they are still being sent, and their retries would queue behind them.
type byteWindow struct {
	free *semaphore.Weighted

	mutex      sync.Mutex
	sizeBytes  int64
	minLatency time.Duration
}

func newByteWindow() *byteWindow {
	w := &byteWindow{free: semaphore.NewWeighted(maxWindowBytes), sizeBytes: minWindowBytes}
	w.free.TryAcquire(maxWindowBytes - minWindowBytes)
	return w
}

func measureRecordBytes(record *Record) int64 {
	return min(int64(recordOverheadBytes+len(record.Key)+len(record.Value)), minWindowBytes)
}

// releaseBytes takes a finished write. A round trip doubles the window, or halves it if the writes have queued.
func (w *byteWindow) releaseBytes(recordBytes int64, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	deltaBytes := min(recordBytes, maxWindowBytes-w.sizeBytes)
	if w.minLatency = min(cmp.Or(w.minLatency, latency), latency); latency > w.minLatency+maxQueueDelay {
		deltaBytes = max(-recordBytes/2, minWindowBytes-w.sizeBytes)
	}
	w.sizeBytes += deltaBytes
	w.free.Release(recordBytes + deltaBytes)
}
