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
// it, and a host that enforces a CPU quota pauses a saturated VM for up to 100 ms. There pacing follows
// the whole machine's CPU use, in proportion to the round trip, which every hop takes anyway. It delays
// the start of a round, the only step that gains from waiting: peers and flushes are answered at once
// until the machine nears saturation. journal/small-machines.md and journal/round-pacing.md have the measurements.
const (
	maxSmallMachineCPUs     = 4
	maxSmallMachineInterval = 2 * time.Millisecond
	maxFastRoundTrip        = 400 * time.Microsecond
	machineSampleInterval   = 200 * time.Millisecond // the kernel reports units of 10 ms
	machinePacingCores      = 0.45
	saturationPacingShare   = 0.5
)

// pacingIntervals are the minimum times between the starts of two iterations, and of two that admit client requests.
type pacingIntervals struct{ iteration, round time.Duration }

type pacer struct {
	sampledAt, cpuTime time.Duration
	usedCores          float64
	intervals          pacingIntervals

	getRoundTrip func() time.Duration
	machine      machineUsage
}

type machineUsage struct {
	sampledAt                 time.Duration
	busySeconds, totalSeconds float64
	busyShare                 float64
}

// sampleBusyShare returns the smoothed share of the machine's CPU time that is used, or stolen by its host.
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

func (p *pacer) getIntervals(now time.Duration) pacingIntervals {
	if now-p.sampledAt < cpuSampleInterval {
		return p.intervals
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on an invalid argument
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	// Smoothing damps the feedback: a longer interval lowers the CPU use that it follows.
	p.usedCores += (float64(cpuTime-p.cpuTime)/float64(now-p.sampledAt) - p.usedCores) / 4
	p.sampledAt, p.cpuTime = now, cpuTime
	if limit := computeMachineIntervalLimit(p.getRoundTrip(), runtime.NumCPU()); limit > 0 {
		p.intervals = computeMachineIntervals(limit, p.machine.sampleBusyShare(now), runtime.NumCPU())
	} else {
		p.intervals = pacingIntervals{iteration: computeIterationInterval(p.usedCores, runtime.NumCPU())}
	}
	return p.intervals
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

// computeMachineIntervals separates rounds by limit once there is enough traffic to batch. Near
// saturation it separates them by three times that, and iterations by half as much.
func computeMachineIntervals(limit time.Duration, busyShare float64, cpuCount int) pacingIntervals {
	return pacingIntervals{
		iteration: scaleInterval(3*limit/2, busyShare, saturationPacingShare),
		round:     scaleInterval(limit, busyShare*float64(cpuCount), machinePacingCores) + scaleInterval(2*limit, busyShare, saturationPacingShare),
	}
}

// scaleInterval rises from zero at a usage of threshold to limit at fullPacingFactor times that.
func scaleInterval(limit time.Duration, usage, threshold float64) time.Duration {
	share := (usage/threshold - 1) / (fullPacingFactor - 1)
	return time.Duration(min(max(share, 0), 1) * float64(limit))
}
