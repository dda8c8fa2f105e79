package router

import "golang.org/x/sync/semaphore"

const (
	// WatchWindowBytes bounds the limits of the pages that one Watch has requested and not delivered, apart from what it borrows.
	WatchWindowBytes = 2 << 20
	// A page from a file has the largest limit however little it holds, so with WatchWindowBytes alone a Watch of thousands
	// of shards needs seconds to visit each. It may therefore grow to watchBytesPerShard, from a pool that a router's calls share.
	watchBytesPerShard = 16 << 10
	watchPoolBytes     = 32 << 20
)

// watchWindow counts the limits of one Watch's pages in flight. Those beyond WatchWindowBytes are held in pool.
type watchWindow struct {
	pool                  *semaphore.Weighted
	usedBytes, limitBytes int
}

func newWatchWindow(pool *semaphore.Weighted, shardCount int) watchWindow {
	return watchWindow{pool: pool, limitBytes: max(WatchWindowBytes, shardCount*watchBytesPerShard)}
}

// countBorrowedBytes returns the pool's part of byteCount more bytes in flight.
func (w *watchWindow) countBorrowedBytes(byteCount int) int64 {
	return int64(min(max(w.usedBytes+byteCount-WatchWindowBytes, 0), byteCount))
}

func (w *watchWindow) tryReserve(byteCount int) bool {
	if w.usedBytes+byteCount > w.limitBytes || !w.pool.TryAcquire(w.countBorrowedBytes(byteCount)) {
		return false
	}
	w.usedBytes += byteCount
	return true
}

func (w *watchWindow) release(byteCount int) {
	w.usedBytes -= byteCount
	w.pool.Release(w.countBorrowedBytes(byteCount))
}

func (w *watchWindow) releaseAll() { w.release(w.usedBytes) }
