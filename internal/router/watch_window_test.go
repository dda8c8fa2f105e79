package router

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/command"
)

func TestWatchesOfManyShardsShareOnePool(t *testing.T) {
	pool := semaphore.NewWeighted(watchPoolBytes)
	requireFreeBytes := func(window *watchWindow, expectedBytes int) {
		t.Helper()
		freeBytes := 0
		for window.tryReserve(command.LargeFeedPageBytes) {
			freeBytes += command.LargeFeedPageBytes
		}
		if freeBytes != expectedBytes {
			t.Fatalf("the window had room for %d bytes, expected %d", freeBytes, expectedBytes)
		}
	}
	small, first, second := newWatchWindow(pool, 128), newWatchWindow(pool, 4096), newWatchWindow(pool, 4096)
	requireFreeBytes(&small, WatchWindowBytes)
	requireFreeBytes(&first, WatchWindowBytes+watchPoolBytes)
	requireFreeBytes(&second, WatchWindowBytes)
	first.release(command.LargeFeedPageBytes)
	requireFreeBytes(&second, command.LargeFeedPageBytes)
	first.releaseAll()
	requireFreeBytes(&second, watchPoolBytes-command.LargeFeedPageBytes)
}
