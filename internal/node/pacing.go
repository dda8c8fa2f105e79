package node

import (
	"runtime"
	"syscall"
	"time"
)

// A frame, a flush or a wake-up costs far more CPU than an operation, so a busy node
// starts its iterations at intervals and lets more operations share each of them. The
// interval follows the process's CPU use, which makes it zero at low load on any
// hardware. journal/event-loop.md has the measurements.
const (
	maxIterationInterval = 400 * time.Microsecond
	cpuSampleInterval    = 50 * time.Millisecond
	// Pacing starts at a CPU use of pacingCores, or of pacingMachineShare on a machine
	// so small that this is less, and reaches its maximum at fullPacingFactor times that.
	pacingCores        = 0.35
	pacingMachineShare = 0.2
	fullPacingFactor   = 1.75
	// iterationIntervalLimit bounds Config.MinIterationInterval well below the heartbeat interval.
	iterationIntervalLimit = 10 * time.Millisecond
)

type pacer struct {
	sampledAt, cpuTime time.Duration
	usedCores          float64
	interval           time.Duration
}

// getInterval returns the minimum time between the starts of two iterations.
func (p *pacer) getInterval(now time.Duration) time.Duration {
	if now-p.sampledAt < cpuSampleInterval {
		return p.interval
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on an invalid argument
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	// Smoothing damps the feedback: a longer interval lowers the CPU use that it follows.
	p.usedCores += (float64(cpuTime-p.cpuTime)/float64(now-p.sampledAt) - p.usedCores) / 4
	p.sampledAt, p.cpuTime = now, cpuTime
	p.interval = computeIterationInterval(p.usedCores, runtime.NumCPU())
	return p.interval
}

func computeIterationInterval(usedCores float64, cpuCount int) time.Duration {
	threshold := min(pacingCores, pacingMachineShare*float64(cpuCount))
	share := (usedCores/threshold - 1) / (fullPacingFactor - 1)
	return time.Duration(min(max(share, 0), 1) * float64(maxIterationInterval))
}
