package core

import (
	"unsafe"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// prefetchDistance is the number of responses whose handling covers a cache miss.
	prefetchDistance = 2
	// A shorter frame has few responses, so their router has few operations, which are in the cache.
	minPrefetchedFrameBytes = 256
	// usedOperationBytes ends with the first attempt, which is the only one of most operations.
	usedOperationBytes = unsafe.Offsetof(operation{}.attempts) + unsafe.Sizeof(attempt{})
)

// responsePrefetcher loads the operations of a frame's next responses. Thousands of operations in flight exceed a core's cache.
type responsePrefetcher struct {
	core   *Core
	reader codec.Reader
}

func newResponsePrefetcher(core *Core, frame []byte) responsePrefetcher {
	if len(frame) < minPrefetchedFrameBytes {
		frame = nil
	}
	prefetcher := responsePrefetcher{core, codec.NewReader(frame)}
	for range prefetchDistance {
		prefetcher.prefetchNext()
	}
	return prefetcher
}

func (f *responsePrefetcher) prefetchNext() {
	var response command.SessionResponse
	if f.reader.Len() == 0 || response.Decode(&f.reader) != nil {
		return
	}
	id := attemptID(response.ID)
	p := &f.core.partitions[id.getPartition()]
	p.mutex.Lock()
	if id.getSlot() < uint64(len(p.slots)) {
		prefetch.Prefix(p.slots[id.getSlot()], usedOperationBytes)
	}
	p.mutex.Unlock()
}
