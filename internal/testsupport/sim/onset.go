package sim

import (
	"io"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/onset"
)

const (
	onsetTimeout = 5 * time.Second
	// onsetHealthyDuration of load precedes the onset. Its last second is not part of the healthy reference.
	onsetHealthyDuration = 3 * time.Second
	onsetAccountsPerNode = 200
)

// EarlierFault affects one node that does not turn slow, from the start of the load.
type EarlierFault string

// The earlier faults. The pause ends just before the onset, so that its node is on probation.
const (
	EarlierPause     EarlierFault = "pause"
	EarlierMildDelay EarlierFault = "delay"
)

// OnsetConfig describes one run of an onset.Case. The same config always gives the same report.
type OnsetConfig struct {
	onset.Case
	Seed uint64
	// Seconds of load follow the onset.
	Seconds int
	// ShardsPerNode and RatePerNode, in operations per second, scale with the case.
	ShardsPerNode int
	RatePerNode   float64
	// Spread bounds the random time between the onset and that of each slow node.
	Spread time.Duration
	// Noise bounds the random pauses of every node, which take a quarter of its time, as on a busy machine.
	Noise time.Duration
	// StallRate is the number of long pauses per second in the whole cluster, from the onset on.
	StallRate float64
	// EarlierFault is empty for none.
	EarlierFault EarlierFault
	// ProtocolVersion is zero for the latest.
	ProtocolVersion protocol.Version
	// HasArchive gives every write an idempotency key, and the shards tiny files that a new member copies slowly.
	HasArchive bool
	// HasFixedVotes turns reweighting off.
	HasFixedVotes bool
	// Trace, if set, receives the events from the onset on.
	Trace io.Writer
}

// NewOnsetConfig returns a run with the default timeout and the operations of the wallet workload.
func NewOnsetConfig(selected onset.Case, seed uint64) OnsetConfig {
	return OnsetConfig{Case: selected, Seed: seed, Seconds: onset.WindowSeconds, ShardsPerNode: 8, RatePerNode: 400, Spread: 2 * millisecond}
}

// OnsetReport is the result of RunOnset. A failed call counts with its duration.
type OnsetReport struct {
	onset.Exposure
	HealthyWriteP99, HealthyWriteP999 time.Duration
	// WriteP99, WriteP999 and ReadP999 cover the calls that started after the onset.
	WriteP99, WriteP999, ReadP999 time.Duration
	WriteP999BySecond             []time.Duration
	LongestCall                   time.Duration
	HealthySecond, FailedCount    int
	Healthy, Faulty               Changes
}

// RunOnset returns an error for a wrong answer, or if the cluster does not answer after the load.
func RunOnset(config OnsetConfig) (report OnsetReport, err error) {
	c := newCluster(config.Seed, nil)
	s := buildProductionScenario(config.NodeCount, 6, config.ShardsPerNode*config.NodeCount)
	s.zoneCount = onset.ZoneCount
	s.isOracleOff = true
	s.protocolVersion = config.ProtocolVersion
	s.options.Mechanisms.MoveVotes = !config.HasFixedVotes
	if config.HasArchive {
		s.options.Archive.TailBytes = 512
		s.options.Archive.CopyBytesPerSecond = 100
	}
	err = c.catchViolation(func() {
		c.start(s)
		for _, n := range c.nodes {
			c.scheduleNoise(n, config.Noise)
		}
		c.runFor(2 * time.Second)
		wallet := c.newWalletLoad(onsetAccountsPerNode * config.NodeCount)
		wallet.hasIdempotencyKeys = config.HasArchive
		faultDuration := time.Duration(config.Seconds) * time.Second
		c.startPoissonProcess(config.RatePerNode*float64(config.NodeCount), onsetHealthyDuration+faultDuration, wallet.startOperation)
		watcher := changeWatcher{cluster: c, faultStarts: map[[2]int]time.Duration{}}
		slowNodes := config.SelectSlowNodes(c.clusterMap)
		c.injectEarlierFault(config.EarlierFault, slowNodes)
		report.Healthy = watcher.runFor(onsetHealthyDuration)

		onsetAt := c.now
		c.trace = config.Trace
		report.Exposure = onset.MeasureExposure(c.clusterMap, slowNodes)
		for _, id := range slowNodes {
			c.schedule(c.drawDuration(config.Spread), func() { c.delayNode(c.findNode(id), config.DelaysDisks) })
		}
		if config.StallRate > 0 {
			c.startPoissonProcess(config.StallRate, faultDuration, c.stallRandomNode)
		}
		report.Faulty = watcher.runFor(faultDuration)
		for wallet.inFlightCount > 0 {
			c.runFor(pollInterval)
		}
		// Reading every account through slow nodes would take longer than the load.
		for _, n := range c.nodes {
			n.sendDelay = 0
		}
		wallet.verifyBalances()
		report.summarizeCalls(wallet, onsetAt, config.Seconds)
	})
	return report, err
}

func (c *cluster) injectEarlierFault(fault EarlierFault, slowNodes []quorum.NodeID) {
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(slowNodes, n.id) })
	switch {
	case index < 0:
	case fault == EarlierPause:
		c.nodes[index].pauseFor(onsetHealthyDuration - 500*millisecond)
	case fault == EarlierMildDelay:
		c.nodes[index].sendDelay = 25 * millisecond
	}
}

func (c *cluster) scheduleNoise(paused *node, maxPause time.Duration) {
	if maxPause == 0 {
		return
	}
	c.schedule(c.drawDuration(3*maxPause), func() {
		paused.pauseCount++
		c.schedule(c.drawDuration(maxPause), func() {
			paused.pauseCount--
			c.scheduleNoise(paused, maxPause)
		})
	})
}

// stallRandomNode pauses a node for 50 to 800 ms, and as often for 50 to 100 as for 400 to 800.
func (c *cluster) stallRandomNode() {
	stalled := pick(c.random, c.nodes...)
	minPause := 50 * millisecond << c.random.IntN(4)
	stalled.pauseCount++
	c.schedule(minPause+c.drawDuration(minPause), func() { stalled.pauseCount-- })
}

func (c *cluster) delayNode(delayed *node, delaysDisk bool) {
	c.tracef("%s turns slow", delayed.name)
	if delaysDisk {
		delayed.diskDelay = onset.Delay
	} else {
		delayed.sendDelay = onset.Delay
	}
}

func (r *OnsetReport) summarizeCalls(wallet *walletLoad, onsetAt time.Duration, seconds int) {
	endAt := onsetAt + time.Duration(seconds)*time.Second
	r.HealthyWriteP99 = findLatencyQuantile(wallet.writes, 0, onsetAt-time.Second, 0.99)
	r.HealthyWriteP999 = findLatencyQuantile(wallet.writes, 0, onsetAt-time.Second, 0.999)
	r.WriteP99 = findLatencyQuantile(wallet.writes, onsetAt, endAt, 0.99)
	r.WriteP999 = findLatencyQuantile(wallet.writes, onsetAt, endAt, 0.999)
	r.ReadP999 = findLatencyQuantile(wallet.reads, onsetAt, endAt, 0.999)
	for from := onsetAt; from < endAt; from += time.Second {
		r.WriteP999BySecond = append(r.WriteP999BySecond, findLatencyQuantile(wallet.writes, from, from+time.Second, 0.999))
	}
	r.LongestCall = wallet.longestCall
	r.HealthySecond = onset.FindHealthySecond(r.WriteP999BySecond, r.HealthyWriteP999)
	for _, finished := range slices.Concat(wallet.reads, wallet.writes) {
		if finished.status != command.StatusOK {
			r.FailedCount++
		}
	}
}

// findLatencyQuantile covers the calls that started in [from, to).
func findLatencyQuantile(calls []call, from, to time.Duration, quantile float64) time.Duration {
	var latencies []time.Duration
	for _, finished := range calls {
		if finished.startedAt >= from && finished.startedAt < to {
			latencies = append(latencies, finished.endedAt-finished.startedAt)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)))]
}
