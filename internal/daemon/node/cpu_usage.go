package node

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"bunting.example/wqkv/internal/core/engine"
)

const (
	processSampleInterval = 50 * time.Millisecond
	machineSampleInterval = 200 * time.Millisecond // the kernel reports units of 10 ms
	stealSampleInterval   = time.Second
	// usageReportInterval is half the interval in which the planner measures load.
	usageReportInterval = 250 * time.Millisecond
)

// processUsage measures the CPU use of the process.
type processUsage struct {
	sampledAt, cpuTime time.Duration
	usedCores          float64
}

func (l *eventLoop) updatePacing() {
	usage, now := &l.processUsage, l.iterationTime
	if now-usage.sampledAt < processSampleInterval {
		return
	}
	var reading unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &reading) // fails only on an invalid argument
	cpuTime := time.Duration(reading.Utime.Nano() + reading.Stime.Nano())
	// Smoothing damps the feedback: a longer interval lowers the CPU use that it follows.
	usage.usedCores += (float64(cpuTime-usage.cpuTime)/float64(now-usage.sampledAt) - usage.usedCores) / 4
	usage.sampledAt, usage.cpuTime = now, cpuTime
	l.pacing = l.engine.ComputePacing(engine.CPUUsage{
		CPUCount: runtime.NumCPU(), ProcessCores: usage.usedCores, GetMachineShare: func() float64 { return l.machineUsage.sampleBusyShare(now) },
	})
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
	cpu := readMachineCPU()
	busySeconds := sumDemandSeconds(&cpu)
	if totalSeconds := busySeconds + cpu.Idle + cpu.Iowait; totalSeconds > u.totalSeconds {
		u.busyShare += ((busySeconds-u.busySeconds)/(totalSeconds-u.totalSeconds) - u.busyShare) / 4
		u.busySeconds, u.totalSeconds = busySeconds, totalSeconds
	}
	return u.busyShare
}

// readMachineCPU returns zero, which adds no sample, on an error or outside Linux.
func readMachineCPU() procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal
}

func sumDemandSeconds(cpu *procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}

// stealSample is the machine's CPU time at sampledAt.
type stealSample struct {
	sampledAt time.Duration
	cpu       procfs.CPUStat
}

// computeStealShare returns the part of the demand since previous that the host withheld.
func (s *stealSample) computeStealShare(previous *stealSample) float64 {
	// The wake-ups of an idle machine count as steal time too, which this demand outweighs.
	const idleCores = 0.1
	demandSeconds := sumDemandSeconds(&s.cpu) - sumDemandSeconds(&previous.cpu)
	stealSeconds := s.cpu.Steal - previous.cpu.Steal
	if previous.cpu == (procfs.CPUStat{}) || stealSeconds <= 0 || stealSeconds > demandSeconds {
		return 0 // a live migration can reset the counter
	}
	return stealSeconds / (demandSeconds + idleCores*(s.sampledAt-previous.sampledAt).Seconds())
}

func (l *eventLoop) reportSteal() {
	previous := &l.usage.steal
	if l.iterationTime-previous.sampledAt >= stealSampleInterval {
		next := stealSample{l.iterationTime, readMachineCPU()}
		l.engine.RecordSteal(next.computeStealShare(previous), stealSampleInterval)
		*previous = next
	}
}

// loopUsage measures the CPU use of the event loop's thread.
type loopUsage struct {
	sampledAt, threadTime time.Duration
	busyShare             float64
	steal                 stealSample
}

// reportUsage tells the engine how busy the scarcest processor is: the event loop's, the process's or a small machine's.
// It uses CPU time, so a stalled node does not look busy.
func (l *eventLoop) reportUsage() {
	usage, elapsed := &l.usage, l.iterationTime-l.usage.sampledAt
	if elapsed < usageReportInterval {
		return
	}
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // fails only on an invalid argument
	threadTime := time.Duration(reading.Nano())
	usage.busyShare += (float64(threadTime-usage.threadTime)/float64(elapsed) - usage.busyShare) / 2
	usage.sampledAt, usage.threadTime = l.iterationTime, threadTime
	busyShare := max(usage.busyShare, l.processUsage.usedCores/float64(runtime.GOMAXPROCS(0)), l.machineUsage.busyShare)
	l.engine.SetResources(uint8(100*min(busyShare, 1)), uint64(l.node.getFreeBytes()))
	l.reportSteal()
	space := l.node.freeSpace.Load()
	if space != nil {
		l.engine.SetFreeSpace(*space)
	}
}
