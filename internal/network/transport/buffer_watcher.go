package transport

import (
	"context"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/base/timeutil"
)

const (
	// bufferSampleInterval bounds what connections can buffer beyond the limit. Sampling keeps the budget off the path of a frame.
	bufferSampleInterval = 50 * time.Millisecond
	// maxIncompleteSamples gives a frame 30 s to arrive.
	maxIncompleteSamples = int64(30 * time.Second / bufferSampleInterval)
)

// BufferWatcher bounds the memory of the connections that clients have opened. It closes the largest
// while their sum exceeds a limit, and any that stops in the middle of a frame.
type BufferWatcher struct {
	budget *bufferlimit.Budget
	mutex  sync.Mutex
	meters map[*Conn]*bufferlimit.Meter
	// stopSampling is set while there are connections.
	stopSampling context.CancelFunc
}

// NewBufferWatcher raises limitBytes to what one connection may queue.
func NewBufferWatcher(limitBytes int) *BufferWatcher {
	return &BufferWatcher{budget: bufferlimit.NewBudget(max(limitBytes, MaxQueuedBytes)), meters: map[*Conn]*bufferlimit.Meter{}}
}

// Watch applies the bounds to conn until release is called. Call it after Attach.
func (w *BufferWatcher) Watch(conn *Conn) (release func()) {
	meter := &bufferlimit.Meter{Account: w.budget.NewAccount(func() { conn.Close() })}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.meters[conn] = meter; len(w.meters) == 1 {
		var ctx context.Context
		ctx, w.stopSampling = context.WithCancel(context.Background())
		go func() {
			for timeutil.Sleep(ctx, bufferSampleInterval) {
				w.sampleBuffers()
			}
		}()
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		meter.Clear()
		if delete(w.meters, conn); len(w.meters) == 0 {
			w.stopSampling()
		}
	}
}

func (w *BufferWatcher) sampleBuffers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for conn, meter := range w.meters {
		meter.Add(int(conn.reader.bufferBytes.Load()) + conn.CountQueuedBytes() - meter.GetBytes())
		if age := &conn.reader.incompleteAge; age.Load() > 0 && age.Add(1) > maxIncompleteSamples {
			conn.Close()
		}
	}
}
