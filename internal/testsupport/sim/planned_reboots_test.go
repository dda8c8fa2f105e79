package sim

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

func TestPlannedRebootSeeds(t *testing.T) {
	runSeedFamily(t, isPlannedRebootSeed, 10, "shutdown records written", "image with a shutdown record restored")
}

// The votes do not move, as when the zone rule forbids it.
func buildPlannedRebootScenario() scenario {
	s := buildProductionScenario(5, 5, 1)
	s.options.Mechanisms = planner.Mechanisms{MoveLeaders: true}
	s.faults = []fault{{}}
	configurePlannedReboots(&s)
	s.faults = s.faults[1:]
	s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 4, 1, 60, 30*millisecond
	return s
}

func TestImagesOfShutdownRecordsHideNoWrite(t *testing.T) {
	runDirectedSeeds(t, 96, func(c *cluster) {
		c.start(buildPlannedRebootScenario())
		c.runFor(300 * millisecond)
		c.runFaultPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "shutdown records written", "image with a shutdown record restored", "image between a recovery and the end of its shutdown record")
}

func TestShardServesAfterPlannedRebootsBesideDeadMinority(t *testing.T) {
	runDirectedSeeds(t, 8, func(c *cluster) {
		s := buildPlannedRebootScenario()
		s.options.RecoveryTimeout = 2 * time.Second // longer than a new process takes to find a peer down
		c.start(s)
		c.runFor(300 * millisecond)
		c.isInjecting = true
		absent := c.drawHalf()
		c.isolateNodes(absent, 4*progressTimeout)
		c.runFor(downDuration)
		for range 2 {
			reboot := &plannedReboot{cluster: c, victims: ^absent & pick(c.random, ^nodeSet(0), ^c.drawHalf()), images: make([][]machineState, len(c.nodes))}
			reboot.shutDownVictims(func() {})
			c.runFor(2 * shutdownDuration)
			for _, n := range reboot.listVictims() {
				n.marker = new(storage.FlushMarker)
				n.boot()
			}
			isDone := c.startLivenessCheck(c.addKey(c.shards[1]), quorum.Write, ^absent)
			c.runUntil(progressTimeout, func() string {
				if !*isDone {
					return "the shard completes no write after a planned reboot"
				}
				return ""
			})
			c.runFor(pick(c.random, 0, 2*downDuration))
		}
	}, "shutdown records written")
}
