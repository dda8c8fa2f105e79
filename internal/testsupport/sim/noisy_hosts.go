package sim

// Virtual machines on busy hosts pause often and briefly, and now and then for hundreds of milliseconds.
// journal/k334-elections-on-noisy-hosts.md compares this model with 300 real ones.

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/onset"
)

const (
	// A machine's pauses follow a Lomax distribution. At referenceSteal, its scale is referencePauseScale.
	pauseShape          = 3
	referenceSteal      = 0.1
	referencePauseScale = 25 * millisecond
	// meanStealLifetime is the mean time for which a machine keeps its share of stolen time.
	meanStealLifetime = 3 * time.Minute
	stealInterval     = 250 * millisecond
	noisyWarmUp       = 15 * time.Second
	// noisyFaultDuration outlasts the masking of every NoisyFault.
	noisyFaultDuration = 3 * time.Second
)

// stealFactors are a machine's steal over the mean, for each tenth of the machines.
var stealFactors = []float64{0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1.2, 1.9, 4}

// NoisyFault strikes the node with the most leaders, after the healthy period.
type NoisyFault string

// The faults. NoisyDelay delays that node's frames, and NoisyOnset those of the worst three nodes of a small cluster.
const (
	NoisyPause NoisyFault = "pause"
	NoisyKill  NoisyFault = "kill"
	NoisyDelay NoisyFault = "delay"
	NoisyOnset NoisyFault = "onset"
)

// NoisyHostsConfig describes one run on machines of 1, 2 and 4 cores. The same config always gives the same report.
type NoisyHostsConfig struct {
	Seed      uint64
	NodeCount int
	// MeanSteal is the share of the time for which the average machine is paused.
	MeanSteal float64
	// RatePerNode is in operations per second.
	RatePerNode float64
	// Duration is the healthy period, which follows a warm-up.
	Duration time.Duration
	// Fault is empty for none.
	Fault NoisyFault
}

// NoisyHostsReport is the result of RunNoisyHosts. All but FaultWriteP99, FaultWriteP999 and FailedCount cover the healthy period.
type NoisyHostsReport struct {
	Changes
	// Reasons sums the nodes' counters of faults by cause, and of actions by trigger.
	Reasons map[string]int
	// EchoP99 and EchoP999 are the time that a round trip between two machines waits for their pauses.
	EchoP99, EchoP999             time.Duration
	WriteP50, WriteP99, WriteP999 time.Duration
	// FaultWriteP99 and FaultWriteP999 cover the calls that started in the first second of the fault.
	FaultWriteP99, FaultWriteP999 time.Duration
	FailedCount                   int
}

// noisyHost pauses one node.
type noisyHost struct {
	*node
	meanSteal, steal float64
	pauseEndAt       time.Duration
	// random is the host's own, so that two builds meet the same pauses.
	random *rand.Rand
}

// RunNoisyHosts returns an error for a wrong answer, or if the cluster does not answer after the load.
func RunNoisyHosts(config NoisyHostsConfig) (report NoisyHostsReport, err error) {
	c := newCluster(config.Seed, nil)
	s := buildProductionScenario(config.NodeCount, 6, 8*config.NodeCount)
	s.zoneCount = onset.ZoneCount
	s.isOracleOff = true
	s.networkLatency = 2 * millisecond
	for index := range config.NodeCount {
		s.coreCounts = append(s.coreCounts, 1<<(index/onset.ZoneCount%3))
	}
	err = c.catchViolation(func() {
		c.start(s)
		c.runFor(2 * time.Second)
		wallet := c.newWalletLoad(onsetAccountsPerNode * config.NodeCount)
		hosts := c.startNoisyHosts(config.MeanSteal, config.Seed)
		c.startPoissonProcess(config.RatePerNode*float64(config.NodeCount), noisyWarmUp+config.Duration+noisyFaultDuration, wallet.startOperation)
		watcher := changeWatcher{cluster: c, faultStarts: map[[2]int]time.Duration{}}
		watcher.runFor(noisyWarmUp)

		startedAt := c.now
		initialReasons := c.sumReasons()
		var echoes []call
		c.startPoissonProcess(1000, config.Duration, func() {
			echoes = append(echoes, call{c.now, max(c.now, pick(c.random, hosts...).pauseEndAt, pick(c.random, hosts...).pauseEndAt), command.StatusOK})
		})
		report.Changes = watcher.runFor(config.Duration)
		report.Reasons = c.sumReasons()
		for name, count := range initialReasons {
			report.Reasons[name] -= count
		}
		maps.DeleteFunc(report.Reasons, func(_ string, count int) bool { return count == 0 })

		faultAt := c.now
		c.injectNoisyFault(config.Fault)
		c.runFor(noisyFaultDuration)
		for wallet.inFlightCount > 0 {
			c.runFor(pollInterval)
		}
		for _, n := range c.nodes {
			n.sendDelay = 0
		}
		wallet.verifyBalances()
		report.EchoP99 = findLatencyQuantile(echoes, startedAt, faultAt, 0.99)
		report.EchoP999 = findLatencyQuantile(echoes, startedAt, faultAt, 0.999)
		report.summarizeCalls(wallet, startedAt, faultAt)
	})
	return report, err
}

func (r *NoisyHostsReport) summarizeCalls(wallet *walletLoad, startedAt, faultAt time.Duration) {
	healthyEndAt := faultAt - time.Second // a later call can meet the fault
	r.WriteP50 = findLatencyQuantile(wallet.writes, startedAt, healthyEndAt, 0.5)
	r.WriteP99 = findLatencyQuantile(wallet.writes, startedAt, healthyEndAt, 0.99)
	r.WriteP999 = findLatencyQuantile(wallet.writes, startedAt, healthyEndAt, 0.999)
	r.FaultWriteP99 = findLatencyQuantile(wallet.writes, faultAt, faultAt+time.Second, 0.99)
	r.FaultWriteP999 = findLatencyQuantile(wallet.writes, faultAt, faultAt+time.Second, 0.999)
	for _, finished := range slices.Concat(wallet.reads, wallet.writes) {
		if finished.status != command.StatusOK {
			r.FailedCount++
		}
	}
}

func (c *cluster) sumReasons() map[string]int {
	sums := map[string]int{}
	for _, n := range c.nodes {
		for name, count := range n.process.engine.GetStatus().ReasonCounters {
			sums[name] += int(count)
		}
	}
	return sums
}

func (c *cluster) countLedShards(n *node) (count int) {
	for _, shard := range c.shards {
		if leader := c.findLeader(shard); leader != nil && leader.node == n {
			count++
		}
	}
	return count
}

func (c *cluster) injectNoisyFault(fault NoisyFault) {
	victim := slices.MaxFunc(c.nodes, func(a, b *node) int { return c.countLedShards(a) - c.countLedShards(b) })
	switch fault {
	case NoisyPause:
		victim.pauseFor(2 * time.Second)
	case NoisyKill:
		c.killAndDisconnect(victim)
	case NoisyDelay:
		victim.sendDelay = onset.Delay
	case NoisyOnset:
		selected := onset.Case{NodeCount: len(c.nodes), SlowCount: 3}
		for _, id := range selected.SelectSlowNodes(c.clusterMap) {
			c.findNode(id).sendDelay = onset.Delay
		}
	}
}

// killAndDisconnect ends a process whose kernel then closes its connections.
func (c *cluster) killAndDisconnect(victim *node) {
	victim.stop(processKill)
	for _, n := range c.nodes {
		if p := n.process; p != nil {
			p.postAfter(c.networkLatency, func() { p.engine.NoteDisconnection(victim.id) })
		}
	}
}

func (c *cluster) startNoisyHosts(meanSteal float64, seed uint64) (hosts []*noisyHost) {
	for _, n := range c.nodes {
		host := &noisyHost{node: n, meanSteal: meanSteal, random: rand.New(rand.NewPCG(seed, uint64(n.index)))}
		hosts = append(hosts, host)
		if meanSteal > 0 {
			host.drawSteal()
			host.schedulePause()
			host.reportSteal()
		}
	}
	return hosts
}

func (h *noisyHost) drawSteal() {
	c := h.cluster
	h.steal = h.meanSteal * pick(h.random, stealFactors...)
	c.schedule(time.Duration(h.random.ExpFloat64()*float64(meanStealLifetime)), h.drawSteal)
}

// schedulePause gives a busier host both longer and more frequent pauses.
func (h *noisyHost) schedulePause() {
	c := h.cluster
	scale := float64(referencePauseScale) * math.Sqrt(h.steal/referenceSteal)
	meanRunTime := scale / (pauseShape - 1) * (1 - h.steal) / h.steal
	c.schedule(time.Duration(h.random.ExpFloat64()*meanRunTime), func() {
		duration := time.Duration(scale * math.Expm1(h.random.ExpFloat64()/pauseShape))
		h.pauseEndAt = c.now + duration
		h.pauseCount++
		c.schedule(duration, func() {
			h.pauseCount--
			h.schedulePause()
		})
	})
}

// reportSteal assumes that the node needs its CPU for two thirds of the time.
func (h *noisyHost) reportSteal() {
	if p := h.process; p != nil {
		p.post(func() { p.engine.RecordSteal(min(1.5*h.steal, 1), stealInterval) })
	}
	h.cluster.schedule(stealInterval, h.reportSteal)
}
