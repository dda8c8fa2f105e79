// Package logqueue decouples a process from its log output, which may block or fail at any time.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
)

const maxQueuedBytes = 4 << 20

// Writer passes each Write, in order, to its output on another goroutine. It is safe for concurrent use.
type Writer struct {
	output       io.Writer
	droppedCount atomic.Uint64

	mutex       sync.Mutex
	lines       deque.Deque[[]byte]
	queuedBytes int
	// drained is nil unless writeLines runs, which closes it.
	drained chan struct{}
}

// NewWriter returns a Writer, which has a goroutine only while lines are queued.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write never blocks or fails. It drops line if the queue is full.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(line) > maxQueuedBytes {
		w.droppedCount.Add(1)
		return len(line), nil
	}
	w.lines.PushBack(bytes.Clone(line))
	w.queuedBytes += len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.lines.Len() > 0 {
		line := w.lines.PopFront()
		w.mutex.Unlock()
		if _, err := w.output.Write(line); err != nil {
			w.droppedCount.Add(1)
		}
		w.mutex.Lock()
		w.queuedBytes -= len(line)
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

// GetDroppedCount returns the number of lines lost to a full queue or a failed write. It is 0 for a nil Writer.
func (w *Writer) GetDroppedCount() uint64 {
	if w == nil {
		return 0
	}
	return w.droppedCount.Load()
}
