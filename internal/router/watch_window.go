package router

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// WatchWindowBytes bounds the limits of the pages that one Watch has requested and not delivered, apart from what it borrows.
	WatchWindowBytes = 2 << 20
	// A page from a file has the largest limit however little it holds, so with WatchWindowBytes alone a Watch of thousands
	// of shards needs seconds to visit each. It may therefore grow to watchBytesPerShard, from a pool that a router's calls share.
	watchBytesPerShard = 16 << 10
	watchPoolBytes     = 32 << 20
	// borrowedPageTimeout is how long a page in the pool waits for its consumer. It is then discarded, and read again later,
	// so a slow or stalled consumer cannot keep the pool from the others.
	borrowedPageTimeout = time.Second
)

// watchWindow counts the limits of one Watch's pages in flight. Each page is within WatchWindowBytes, or held in pool.
type watchWindow struct {
	pool     *semaphore.Weighted
	ownBytes int
	// borrowedBytes includes the discarded pages until their claim.
	borrowedBytes int
	// borrowLimitBytes falls with each discarded page, and rises to maxBorrowBytes with each page that is claimed promptly.
	borrowLimitBytes, maxBorrowBytes int
	// heldBytes is what the window has yet to return to pool. Timers change it too.
	heldBytes *atomic.Int64
}

// pageReservation is the part of a watchWindow that one read has.
type pageReservation struct {
	sizeBytes  int
	isBorrowed bool
	arrivedAt  time.Time
	// discardTimer is set at the arrival of a borrowed page.
	discardTimer *time.Timer
}

func newWatchWindow(pool *semaphore.Weighted, shardCount int) watchWindow {
	maxBorrowBytes := max(shardCount*watchBytesPerShard-WatchWindowBytes, 0)
	return watchWindow{pool: pool, borrowLimitBytes: maxBorrowBytes, maxBorrowBytes: maxBorrowBytes, heldBytes: new(atomic.Int64)}
}

func (w *watchWindow) tryReserve(sizeBytes int) (_ pageReservation, ok bool) {
	if w.ownBytes+sizeBytes <= WatchWindowBytes {
		w.ownBytes += sizeBytes
		return pageReservation{sizeBytes: sizeBytes}, true
	}
	if w.borrowedBytes+sizeBytes > w.borrowLimitBytes || !w.pool.TryAcquire(int64(sizeBytes)) {
		return pageReservation{}, false
	}
	w.borrowedBytes += sizeBytes
	w.heldBytes.Add(int64(sizeBytes))
	return pageReservation{sizeBytes: sizeBytes, isBorrowed: true}, true
}

// noteArrival may run on any goroutine, and precedes claim. discard must free the page, and runs on another goroutine.
func (w *watchWindow) noteArrival(reservation *pageReservation, discard func()) {
	reservation.arrivedAt = time.Now()
	if reservation.isBorrowed {
		reservation.discardTimer = time.AfterFunc(borrowedPageTimeout, func() {
			discard()
			w.returnBytes(reservation.sizeBytes)
		})
	}
}

// claim ends reservation, and reports whether its page still exists.
func (w *watchWindow) claim(reservation *pageReservation) bool {
	if reservation.isBorrowed {
		w.borrowedBytes -= reservation.sizeBytes
		if !reservation.discardTimer.Stop() {
			w.borrowLimitBytes = max(w.borrowLimitBytes-reservation.sizeBytes, 0)
			return false
		}
		w.returnBytes(reservation.sizeBytes)
	} else {
		w.ownBytes -= reservation.sizeBytes
	}
	if time.Since(reservation.arrivedAt) < borrowedPageTimeout/2 {
		w.borrowLimitBytes = min(w.borrowLimitBytes+reservation.sizeBytes, w.maxBorrowBytes)
	}
	return true
}

// returnBytes does nothing after releaseAll.
func (w *watchWindow) returnBytes(sizeBytes int) {
	if w.heldBytes.Add(-int64(sizeBytes)) >= 0 {
		w.pool.Release(int64(sizeBytes))
	}
}

func (w *watchWindow) releaseAll() { w.pool.Release(w.heldBytes.Swap(0)) }
