package router

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/command"
)

// fillWindow returns the reservations of all large pages that window has room for.
func fillWindow(t *testing.T, window *watchWindow, expectedBytes int) (reservations []*pageReservation) {
	t.Helper()
	for {
		reservation, ok := window.tryReserve(command.LargeFeedPageBytes)
		if !ok {
			break
		}
		reservations = append(reservations, &reservation)
	}
	if freeBytes := len(reservations) * command.LargeFeedPageBytes; freeBytes != expectedBytes {
		t.Fatalf("the window had room for %d bytes, expected %d", freeBytes, expectedBytes)
	}
	return reservations
}

func TestWatchesOfManyShardsShareOnePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := semaphore.NewWeighted(watchPoolBytes)
		small, first, second := newWatchWindow(pool, 128), newWatchWindow(pool, 4096), newWatchWindow(pool, 4096)
		fillWindow(t, &small, WatchWindowBytes)
		reservations := fillWindow(t, &first, WatchWindowBytes+watchPoolBytes)
		fillWindow(t, &second, WatchWindowBytes)
		last := reservations[len(reservations)-1]
		first.noteArrival(last, func() { t.Error("a claimed page was discarded") })
		first.claim(last)
		fillWindow(t, &second, command.LargeFeedPageBytes)
		first.releaseAll()
		fillWindow(t, &second, watchPoolBytes-command.LargeFeedPageBytes)
		// A page that arrives after the end of its Watch returns nothing a second time.
		first.noteArrival(reservations[len(reservations)-2], func() {})
		time.Sleep(2 * borrowedPageTimeout)
		fillWindow(t, &second, 0)
	})
}

func TestStalledWatchReturnsThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := semaphore.NewWeighted(watchPoolBytes)
		const shardCount = (WatchWindowBytes + watchPoolBytes) / watchBytesPerShard
		stalled, other := newWatchWindow(pool, shardCount), newWatchWindow(pool, shardCount)
		reservations := fillWindow(t, &stalled, WatchWindowBytes+watchPoolBytes)
		var discardedBytes atomic.Int64
		for _, reservation := range reservations {
			stalled.noteArrival(reservation, func() { discardedBytes.Add(command.LargeFeedPageBytes) })
		}
		time.Sleep(2 * borrowedPageTimeout)
		if discardedBytes.Load() != watchPoolBytes {
			t.Errorf("%d bytes were discarded, expected %d", discardedBytes.Load(), watchPoolBytes)
		}
		fillWindow(t, &other, WatchWindowBytes+watchPoolBytes)
		other.releaseAll()
		for _, reservation := range reservations {
			if stalled.claim(reservation) == reservation.isBorrowed {
				t.Fatalf("claim of %+v is wrong, expected only the borrowed pages to be lost", reservation)
			}
		}
		// It borrows again as much as it has taken promptly.
		for _, reservation := range fillWindow(t, &stalled, WatchWindowBytes) {
			stalled.noteArrival(reservation, nil)
			stalled.claim(reservation)
		}
		fillWindow(t, &stalled, 2*WatchWindowBytes)
	})
}
