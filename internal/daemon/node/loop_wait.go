package node

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"bunting.example/wqkv/internal/core/admission"
)

const loopSampleInterval = 50 * time.Millisecond

// loopWait reads the scheduler statistics of the event loop's thread. Without them, as outside Linux, it reports no wait.
type loopWait struct {
	file      *os.File
	sampledAt time.Duration
	// totals has the counters at sampledAt.
	totals admission.LoopSample
}

// open must run on the loop's thread.
func (w *loopWait) open() {
	w.file, _ = os.Open("/proc/thread-self/schedstat") // the methods of a nil file return an error
}

func (w *loopWait) close() { _ = w.file.Close() }

func (w *loopWait) takeSample(now time.Duration) admission.LoopSample {
	previous := w.totals
	var buffer [64]byte
	count, _ := w.file.ReadAt(buffer[:], 0) // the error is io.EOF, or leaves nothing to scan
	_, _ = fmt.Sscan(string(buffer[:count]), &w.totals.RunTime, &w.totals.WaitTime, &w.totals.WakeUpCount)
	sample := admission.LoopSample{
		Duration: now - w.sampledAt, RunTime: w.totals.RunTime - previous.RunTime, WaitTime: w.totals.WaitTime - previous.WaitTime,
		WakeUpCount: w.totals.WakeUpCount - previous.WakeUpCount,
		// The pollers of the loop and of the flusher each keep one.
		ThreadCount: max(runtime.GOMAXPROCS(0)-2, 1),
	}
	w.sampledAt = now
	return sample
}

func (l *eventLoop) reportLoopWait() {
	if l.iterationTime-l.loopWait.sampledAt >= loopSampleInterval {
		l.engine.AddLoopSample(l.loopWait.takeSample(l.iterationTime))
	}
}
