package sim

// With a CPU model, an iteration waits for a CPU, takes its inputs, and then occupies the CPU for the cost of
// its work. Its frames, batch and answers leave only at its end, and later inputs wait for the next one.
// The work of a node's other goroutines, such as apply jobs and its router, is charged to its iterations.

import (
	"cmp"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

const (
	// timeSlice is how long an iteration keeps its CPU while others wait, as under Linux.
	timeSlice = 3 * millisecond
	// usageInterval is how often a node tells its engine its CPU use.
	usageInterval = 250 * millisecond
)

// cpuCosts are the times of each unit of work. The zero value turns the CPU model off.
type cpuCosts struct {
	iteration, sentFrame, receivedFrame, message, flush time.Duration
	// request is per attempt that a node starts and per credit that it sends. A refused one costs only receivedRequest.
	receivedRequest, request, appendedEntry, appliedEntry time.Duration
	// The remainder is set only by addLimitCosts. answer is per result, so refusals, redirects and probes pay it too.
	// routerFrame is per frame from a router, and routerTick per operation in flight and tick of the embedded router.
	answer, routerFrame, shardTick, routerTick time.Duration
}

// buildCPUCosts returns the costs of a real server, with those per operation multiplied by scale. One simulated
// operation then stands for scale real ones, and iterations last as long as at scale times the rate.
func buildCPUCosts(scale float64) cpuCosts {
	scaleCost := func(nanoseconds float64) time.Duration { return time.Duration(scale * nanoseconds) }
	return cpuCosts{
		iteration: 10 * time.Microsecond, sentFrame: 5 * time.Microsecond, receivedFrame: 3 * time.Microsecond,
		message: 1500 * time.Nanosecond, flush: 25 * time.Microsecond,
		receivedRequest: scaleCost(300), request: scaleCost(1700), appendedEntry: scaleCost(1200), appliedEntry: scaleCost(1100),
	}
}

// addLimitCosts adds the work that grows with the number of clients, shards and refusals, and not with the goodput.
func (costs *cpuCosts) addLimitCosts(scale float64) {
	costs.answer, costs.routerTick = time.Duration(scale*700), time.Duration(scale*20)
	costs.routerFrame, costs.shardTick = costs.receivedFrame+costs.sentFrame, 500*time.Nanosecond
}

// cpuPool is the CPUs of one machine, which its nodes use in turn.
type cpuPool struct {
	idleCount int
	waiting   []*process
}

type cpuState struct {
	// isScheduled is true while the process waits for a CPU or has one.
	isScheduled bool
	// isIterating is true from the inputs of an iteration until remainingWork is zero.
	isIterating   bool
	remainingWork time.Duration
	// otherWork was done by other goroutines since the latest iteration began, and is charged to the next.
	otherWork time.Duration
	// outputs run at the end of the iteration.
	outputs []func()
	// busyTime is the CPU time since usageReportedAt.
	busyTime, usageReportedAt time.Duration
	// pacing counts from the starts of the latest iteration, and of the latest that read a request.
	pacing               engine.Pacing
	iterationAt, roundAt time.Duration
}

// createCPUPools gives each node a CPU of its own, unless they share sharedCPUCount.
func (c *cluster) createCPUPools() {
	shared := &cpuPool{idleCount: c.sharedCPUCount}
	for _, n := range c.nodes {
		if n.cpus = shared; c.sharedCPUCount == 0 {
			n.cpus = &cpuPool{idleCount: 1}
		}
	}
}

func (p *process) chargeCPU(cost time.Duration, count int) {
	p.remainingWork += cost * time.Duration(count) / time.Duration(p.countCores())
}

// countCores returns the factor by which the node is faster than one CPU.
func (n *node) countCores() int {
	if counts := n.cluster.coreCounts; n.index < len(counts) {
		return counts[n.index]
	}
	return 1
}

// emit runs output at the end of the current iteration, or now if there is none.
func (p *process) emit(output func()) {
	if p.isIterating {
		p.outputs = append(p.outputs, output)
	} else {
		output()
	}
}

// run starts an iteration, or continues the one that was preempted or paused.
func (p *process) run() {
	if p.cluster.costs == (cpuCosts{}) {
		p.runIteration()
		p.finishIteration()
		return
	}
	p.isScheduled, p.cpus.waiting = true, append(p.cpus.waiting, p)
	p.cpus.dispatch()
}

func (pool *cpuPool) dispatch() {
	for pool.idleCount > 0 && len(pool.waiting) > 0 {
		p := pool.waiting[0]
		pool.waiting = pool.waiting[1:]
		if p.isScheduled = p.isAlive() && p.pauseCount == 0; p.isScheduled {
			pool.idleCount--
			p.runTimeSlice()
		}
	}
}

func (p *process) runTimeSlice() {
	c := p.cluster
	if !p.isIterating {
		p.isIterating = true
		p.reportUsage()
		tickCount := p.engine.CountShardTicks()
		p.runIteration()
		p.chargeCPU(c.costs.shardTick, int(p.engine.CountShardTicks()-tickCount))
		p.chargeCPU(p.otherWork, 1)
		p.otherWork = 0
	}
	slice := min(p.remainingWork, timeSlice)
	c.schedule(slice, func() {
		p.remainingWork, p.busyTime, p.isScheduled = p.remainingWork-slice, p.busyTime+slice, false
		if p.remainingWork == 0 && p.isAlive() && p.pauseCount == 0 {
			p.isIterating = false
			p.finishIteration()
		} else {
			p.wakeAt = c.now
		}
		p.cpus.idleCount++
		p.cpus.dispatch()
	})
}

func (p *process) reportUsage() {
	now := p.cluster.now
	if elapsed := now - max(p.usageReportedAt, p.startedAt); elapsed >= usageInterval {
		p.engine.SetResources(uint8(min(100*p.busyTime/elapsed, 100)), 1<<40)
		usedCores := float64(p.busyTime) / float64(elapsed)
		cpuCount := cmp.Or(p.cluster.sharedCPUCount, 1)
		p.pacing = p.engine.ComputePacing(engine.CPUUsage{CPUCount: cpuCount, ProcessCores: usedCores, GetMachineShare: func() float64 { return usedCores }})
		p.busyTime, p.usageReportedAt = 0, now
	}
}

// getPacing returns no pacing during a backlog, as package node does.
func (p *process) getPacing() engine.Pacing {
	if p.engine.HasBacklog() {
		return engine.Pacing{}
	}
	return p.pacing
}
