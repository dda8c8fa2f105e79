package engine

import "time"

// A frame, a flush or a wake-up costs far more CPU than an operation, so a busy node
// starts its iterations at intervals and lets more operations share each of them. The
// interval follows the process's CPU use, which makes it zero at low load on any
// hardware. journal/event-loop.md has the measurements.
const (
	maxIterationInterval = 200 * time.Microsecond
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
	machinePacingCores      = 0.45
	saturationPacingShare   = 0.5
)

// Pacing has the minimum times between the starts of two iterations, and of two that admit client requests.
// A driver ignores it while the engine has a backlog.
type Pacing struct{ Iteration, Round time.Duration }

// CPUUsage is a driver's smoothed measurement.
type CPUUsage struct {
	CPUCount     int
	ProcessCores float64
	// GetMachineShare returns the busy share of all CPUs. It is called only if the pacing depends on it.
	GetMachineShare func() float64
}

// ComputePacing returns the pacing for usage on this node's network.
func (e *Engine) ComputePacing(usage CPUUsage) Pacing {
	if limit := computeMachineIntervalLimit(e.monitor.GetNetworkRoundTrip(), usage.CPUCount); limit > 0 {
		return computeMachineIntervals(limit, usage.GetMachineShare(), usage.CPUCount)
	}
	return Pacing{Iteration: computeIterationInterval(usage.ProcessCores, usage.CPUCount)}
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
func computeMachineIntervals(limit time.Duration, busyShare float64, cpuCount int) Pacing {
	return Pacing{
		Iteration: scaleInterval(3*limit/2, busyShare, saturationPacingShare),
		Round:     scaleInterval(limit, busyShare*float64(cpuCount), machinePacingCores) + scaleInterval(2*limit, busyShare, saturationPacingShare),
	}
}

// scaleInterval rises from zero at a usage of threshold to limit at fullPacingFactor times that.
func scaleInterval(limit time.Duration, usage, threshold float64) time.Duration {
	share := (usage/threshold - 1) / (fullPacingFactor - 1)
	return time.Duration(min(max(share, 0), 1) * float64(limit))
}
