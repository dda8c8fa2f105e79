package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

// latencyProbe is a router under an open-loop load, and the longest call of each kind that it has seen.
type latencyProbe struct {
	cluster                   *cluster
	router                    *routerHost
	longestRead, longestWrite time.Duration
}

func (p *latencyProbe) scheduleCall() {
	const meanInterval = 250 * time.Microsecond
	c := p.cluster
	c.schedule(c.drawDuration(2*meanInterval), func() {
		// Half the calls go to four keys, so that reads meet unsettled writes.
		target := c.keys[c.random.IntN(pick(c.random, 4, len(c.keys)))]
		called, startedAt := c.newOperation(target, c.drawCommand(target)), c.now
		c.callRouter(p.router, called, time.Second, func(result *command.Result) {
			if !result.Status.IsDefinite() {
				failf("a %v ended as %v: %s", called.command.Kind, result.Status, result.Message)
			}
			longest := &p.longestWrite
			if called.command.Kind.IsRead() {
				longest = &p.longestRead
			}
			*longest = max(*longest, c.now-startedAt)
			c.tracef("call #%d, a %v in shard %d, took %v", called.invokedAt, called.command.Kind, target.shard.id, c.now-startedAt)
		})
		p.scheduleCall()
	})
}

// measure returns the longest read and write that ended within duration.
func (p *latencyProbe) measure(duration time.Duration) (read, write time.Duration) {
	p.longestRead, p.longestWrite = 0, 0
	p.cluster.runFor(duration)
	return p.longestRead, p.longestWrite
}

var onsetFaults = []struct {
	name   string
	inject func(*node)
}{
	{"pause", func(n *node) { n.pauseFor(300 * millisecond) }},
	{"short pause", func(n *node) { n.pauseFor(10 * millisecond) }},
	{"kill", func(n *node) { n.stop(processKill) }},
	{"20 ms delay", func(n *node) { n.sendDelay = 20 * millisecond }},
	{"800 ms delay", func(n *node) { n.sendDelay = 800 * millisecond }},
}

// The times are virtual, so the limit bounds the number of timeouts, round trips and flushes on the longest path.
func TestOnsetOfAFaultDelaysNoCallByMoreThanATakeover(t *testing.T) {
	const maxAddedDelay = 10 * millisecond
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for index, onset := range onsetFaults {
			t.Run(fmt.Sprint(onset.name, " at ", replicaCount), func(t *testing.T) {
				t.Parallel()
				c := newCluster(uint64(replicaCount*len(onsetFaults)+index), nil)
				err := c.catchViolation(func() {
					s := buildProductionScenario(7, replicaCount, 21)
					s.networkLatency, s.diskLatency, s.wakeLatency = millisecond/5, millisecond/2, millisecond/10
					s.keyCount, s.readPercent = 200, 70
					c.start(s)
					c.runFor(time.Second)
					victim := c.findLeader(c.keys[0].shard).node
					probe := &latencyProbe{cluster: c, router: c.newRouter(c.nodes[(victim.index+1)%len(c.nodes)], nil, time.Minute)}
					probe.scheduleCall()
					probe.measure(300 * millisecond)
					_, healthy := probe.measure(200 * millisecond)
					onset.inject(victim)
					read, write := probe.measure(time.Second)
					t.Logf("longest healthy write %v; after the onset, read %v and write %v", healthy, read, write)
					if max(read, write) > healthy+maxAddedDelay {
						t.Errorf("expected no call above %v", healthy+maxAddedDelay)
					}
				})
				if err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestEqualStallsOfAllNodesStartNoTakeover(t *testing.T) {
	runLoadedCluster(t, "5 to 15 ms", buildLoadedScenario(7, 6), func(c *cluster) {
		countTakeovers := func() (count uint64) {
			for _, n := range c.nodes {
				count += n.process.engine.GetStatus().Counters.Takeovers
			}
			return count
		}
		for _, n := range c.nodes {
			n.startStalls(injection.StallPattern{Percent: 5, Duration: injection.DurationRange{Min: 5 * millisecond, Max: 15 * millisecond}})
		}
		c.runFor(2 * time.Second)
		initialCount := countTakeovers()
		if c.runFor(20 * time.Second); countTakeovers() > initialCount {
			failf("%d takeovers in the first 2 s and %d after that, expected none after that", initialCount, countTakeovers()-initialCount)
		}
	})
}
