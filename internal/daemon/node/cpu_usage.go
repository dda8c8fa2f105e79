package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// usageReportInterval is half the interval in which the planner measures load.
const usageReportInterval = 250 * time.Millisecond

// loopUsage measures the CPU use of the event loop's thread.
type loopUsage struct {
	sampledAt, threadTime time.Duration
	busyShare             float64
}

// reportUsage tells the engine how busy the scarcest processor is: the event loop's, the process's or a small machine's.
// It uses CPU time, so a stalled node does not look busy.
func (l *eventLoop) reportUsage(pacing *pacer) {
	usage, elapsed := &l.usage, l.iterationTime-l.usage.sampledAt
	if elapsed < usageReportInterval {
		return
	}
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // fails only on an invalid argument
	threadTime := time.Duration(reading.Nano())
	usage.busyShare += (float64(threadTime-usage.threadTime)/float64(elapsed) - usage.busyShare) / 2
	usage.sampledAt, usage.threadTime = l.iterationTime, threadTime
	busyShare := max(usage.busyShare, pacing.usedCores/float64(runtime.GOMAXPROCS(0)), pacing.machine.busyShare)
	l.engine.SetResources(uint8(100*min(busyShare, 1)), uint64(max(l.node.snapshots.freeBytes.Load(), 0)))
}
