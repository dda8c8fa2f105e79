package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestSlotsOfABurstAreFreedAndTheirIDsNeverRepeat(t *testing.T) {
	const burstCount = 4000
	f, seenHandles := newFixture(t), map[Handle]bool{}
	p := &f.core.partitions[testShard]
	for range 3 {
		for caller := range CallerID(burstCount) {
			request := command.Command{Kind: command.Get, Key: []byte("key")}
			handle := f.core.Submit(testShard, &request, Options{Caller: caller, Timeout: 10 * time.Second}, f.now, func(*command.Result) {})
			if seenHandles[handle] {
				t.Fatalf("handle %#x is not unique", handle)
			}
			seenHandles[handle] = true
		}
		for end := f.now + time.Second; f.now < end; {
			f.expectNotFound()
		}
		if count := max(len(p.slots), cap(p.freeSlots), cap(p.surplusSlots), cap(p.active)); count > burstCount/10 {
			t.Fatalf("%d slots remain 1 s after a burst of %d reads", count, burstCount)
		}
	}
}
