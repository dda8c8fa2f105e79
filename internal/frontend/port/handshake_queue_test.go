package port

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewestWaitingHandshakeGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &handshakeQueue{freeSlotCount: 1}
		var isAbandoned [5]atomic.Bool
		var admitted, refused []int
		for index := range isAbandoned {
			go func() {
				if queue.acquire(isAbandoned[index].Load) {
					admitted = append(admitted, index)
				} else {
					refused = append(refused, index)
				}
			}()
			synctest.Wait()
		}
		isAbandoned[2].Store(true)
		time.Sleep(queuedHandshakeCheckInterval)
		synctest.Wait()
		if !slices.Equal(admitted, []int{0}) || !slices.Equal(refused, []int{2}) {
			t.Fatalf("while the slot is held, %v are admitted and %v refused, expected [0] and [2]", admitted, refused)
		}
		isAbandoned[4].Store(true)
		for range 3 {
			queue.release()
			synctest.Wait()
		}
		if !slices.Equal(admitted, []int{0, 3, 1}) || !slices.Equal(refused, []int{2, 4}) || queue.freeSlotCount != 1 {
			t.Errorf("%v are admitted and %v refused with %d free slots, expected [0 3 1], [2 4] and 1", admitted, refused, queue.freeSlotCount)
		}
	})
}
