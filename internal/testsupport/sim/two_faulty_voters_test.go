package sim

import (
	"testing"

	"bunting.example/wqkv/internal/core/planner"
)

func TestTwoFaultyVotersSeeds(t *testing.T) {
	runSeedFamily(t, isTwoFaultyVotersSeed, 8, "recovery beside two faulty voters")
}

func TestReplacedProcessBesideTwoFaultyVotersHidesNoWrite(t *testing.T) {
	runDirectedSeeds(t, 32, func(c *cluster) {
		s := buildProductionScenario(5, 5, 1)
		s.options.Mechanisms = planner.Mechanisms{MoveLeaders: true}
		s.faults = []fault{{}}
		configureTwoFaultyVoters(&s)
		s.faults = s.faults[1:]
		s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 4, 1, 60, 30*millisecond
		c.start(s)
		c.runFor(300 * millisecond)
		c.runFaultPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "recovery beside two faulty voters")
}
