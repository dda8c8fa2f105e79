package sim

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// With four slow members the shard answers late for over 2 s, in which the key gets several times the reads that a node admits.
func TestPopularKeyOfSlowShardFailsNoOperation(t *testing.T) {
	t.Parallel()
	c := newCluster(0, nil)
	if err := c.catchViolation(func() { c.checkPopularKeyOnset(500, 2, 3000) }); err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) checkPopularKeyOnset(maxPendingRequests, routerCount int, readRate float64) {
	const loadDuration, otherRate = 4 * time.Second, 200
	s := buildProductionScenario(9, 6, 18)
	s.zoneCount, s.isOracleOff, s.options.MaxPendingRequests = 3, true, maxPendingRequests
	c.start(s)
	c.runFor(2 * time.Second)
	popular, other := c.newLoadGroup("popular", OneKey, routerCount, onsetTimeout), c.newWalletLoad(accountsPerGroup)
	for _, client := range popular.routers {
		client.home = &node{cluster: c}
	}
	key := popular.accounts[0]
	popular.startOpenLoop(otherRate, loadDuration)
	c.startPoissonProcess(otherRate, loadDuration, other.startOperation)
	c.startPoissonProcess(readRate, loadDuration, func() {
		startedAt := c.now
		popular.submit(buildGet(key), onsetTimeout, func(result *command.Result) {
			popular.calls = append(popular.calls, call{startedAt, c.now, result.Status})
		})
	})
	c.runFor(time.Second)
	for _, id := range c.clusterMap.Shards[c.clusterMap.FindShard(command.HashKey(key.name))].Members[:4] {
		c.delayNode(c.findNode(id), false)
	}
	c.runFor(loadDuration - time.Second)
	for _, n := range c.nodes {
		n.sendDelay = 0
	}
	popular.verifyBalances()
	other.verifyBalances()
	if popularCount, otherCount := countFailures(popular.calls), countFailures(other.reads)+countFailures(other.writes); popularCount+otherCount > 0 {
		failf("%d calls for the popular key and %d others failed, expected none", popularCount, otherCount)
	}
}

func countFailures(calls []call) (count int) {
	for _, finished := range calls {
		if finished.status != command.StatusOK {
			count++
		}
	}
	return count
}

// The random seeds read a key too rarely for a router to share requests. Here the oracle checks every shared answer.
func TestSharedReadsAreCurrentUnderFaults(t *testing.T) {
	const readRate = 1000
	names := []string{"slow sender", "partition", "partial partition", "pause", "crash of one node", "disk stall", "client connections reset"}
	runDirectedSeeds(t, 24, func(c *cluster) {
		s := drawScenario(c.random)
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(names, f.name) })
		s.readPercent, s.requestInterval, s.faultDuration, s.faultInterval = 30, 10*millisecond, 2*time.Second, 100*millisecond
		c.start(s)
		distant := c.newRouter(&node{cluster: c}, nil, time.Minute)
		distant.home.sendDelay = 150 * millisecond // so that all its reads are late
		c.startPoissonProcess(readRate, s.faultDuration, func() {
			c.callWithResends(distant, c.newOperation(c.keys[0], command.Command{Kind: command.Get}))
		})
		c.runFaultPhase()
		c.runConvergencePhase()
	})
}
