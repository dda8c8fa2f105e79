package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A frame, a flush or a wake-up costs far more CPU than an operation, so a busy node
// starts its iterations at intervals and lets more operations share each of them. The
// interval follows the process's CPU use, which makes it zero at low load on any
// hardware. journal/event-loop.md has the measurements.
const (
	maxIterationInterval = 200 * time.Microsecond
	cpuSampleInterval    = 50 * time.Millisecond
	// Pacing starts at a CPU use of pacingCores, or of pacingMachineShare on a machine
	// so small that this is less, and reaches its maximum at fullPacingFactor times that.
	pacingCores        = 0.35
	pacingMachineShare = 0.2
	fullPacingFactor   = 1.75
)

// On a small VM with a slow network, a frame costs several times more CPU outside the process than in
// it, and a host that enforces a CPU quota pauses a saturated VM for up to 100 ms. There the interval
// also follows the whole machine's CPU use, in proportion to the round trip, which
// every hop takes anyway. journal/small-machines.md has the measurements.
const (
	maxSmallMachineCPUs     = 4
	maxSmallMachineInterval = 2 * time.Millisecond
	maxFastRoundTrip        = 400 * time.Microsecond
	machineSampleInterval   = 200 * time.Millisecond // the kernel reports units of 10 ms
	machinePacingCores      = 0.45
	saturationPacingShare   = 0.5
)

type pacer struct {
	sampledAt, cpuTime time.Duration
	usedCores          float64
	interval           time.Duration

	getRoundTrip func() time.Duration
	machine      machineUsage
}

type machineUsage struct {
	sampledAt                 time.Duration
	busySeconds, totalSeconds float64
	busyShare                 float64
}

// sampleBusyShare returns the smoothed share of the machine's CPU time that is used, or withheld by its host.
func (u *machineUsage) sampleBusyShare(now time.Duration) float64 {
	if now-u.sampledAt < machineSampleInterval {
		return u.busyShare
	}
	u.sampledAt = now
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0 // not Linux
	}
	stat, _ := proc.Stat() // zero on an error, which adds no sample
	cpu := &stat.CPUTotal
	busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	if totalSeconds := busySeconds + cpu.Idle + cpu.Iowait; totalSeconds > u.totalSeconds {
		u.busyShare += ((busySeconds-u.busySeconds)/(totalSeconds-u.totalSeconds) - u.busyShare) / 4
		u.busySeconds, u.totalSeconds = busySeconds, totalSeconds
	}
	return u.busyShare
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
	if limit := computeMachineIntervalLimit(p.getRoundTrip(), runtime.NumCPU()); limit > 0 {
		p.interval = max(p.interval, computeMachineInterval(limit, p.machine.sampleBusyShare(now), runtime.NumCPU()))
	}
	return p.interval
}

func computeIterationInterval(usedCores float64, cpuCount int) time.Duration {
	return scaleInterval(maxIterationInterval, usedCores, min(pacingCores, pacingMachineShare*float64(cpuCount)))
}

// computeMachineIntervalLimit returns zero on a large machine or a fast network.
func computeMachineIntervalLimit(roundTrip time.Duration, cpuCount int) time.Duration {
	if cpuCount > maxSmallMachineCPUs || roundTrip <= maxFastRoundTrip {
		return 0
	}
	return min(2*roundTrip, maxSmallMachineInterval)
}

// computeMachineInterval reaches limit once there is enough traffic to batch, and three times that near saturation.
func computeMachineInterval(limit time.Duration, busyShare float64, cpuCount int) time.Duration {
	return scaleInterval(limit, busyShare*float64(cpuCount), machinePacingCores) + scaleInterval(2*limit, busyShare, saturationPacingShare)
}

// scaleInterval rises from zero at a usage of threshold to limit at fullPacingFactor times that.
func scaleInterval(limit time.Duration, usage, threshold float64) time.Duration {
	share := (usage/threshold - 1) / (fullPacingFactor - 1)
	return time.Duration(min(max(share, 0), 1) * float64(limit))
}
