package node

import "sync"

// resultBuffer is a double buffer between the router's goroutines and the event loop, which is woken once per batch.
type resultBuffer[Result any] struct {
	mutex            sync.Mutex
	filling, drained []Result
}

func (b *resultBuffer[Result]) addResult(result Result) (isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.filling = append(b.filling, result)
	return len(b.filling) == 1
}

func (b *resultBuffer[Result]) drainResults(complete func(Result)) {
	b.mutex.Lock()
	b.filling, b.drained = b.drained[:0], b.filling
	b.mutex.Unlock()
	for _, result := range b.drained {
		complete(result)
	}
}
