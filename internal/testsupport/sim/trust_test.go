package sim

import (
	"testing"
	"time"
)

func TestTrustSeeds(t *testing.T) {
	runSeedFamily(t, isTrustSeed, 30, "replaced processes return beside a trusted voter", "verification revoked", "fault: trust of random nodes")
}

// runTrustedStall injects no other fault, and has five nodes, so that the stalled one and the replaced two are a quorum.
func runTrustedStall(t *testing.T, isTrustedFirst bool) {
	runDirectedSeeds(t, 24, func(c *cluster) {
		s := buildProductionScenario(5, 5, 1)
		s.options.RecoveryTimeout, s.hasSeveralOldDisks = shortRecoveryTimeout, true
		s.faults = []fault{{"trusted stall", func(c *cluster) { c.replaceBesideStall(isTrustedFirst) }}}
		s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 4, 1, 60, 30*millisecond
		s.faultDuration, s.faultInterval = 5*time.Second, 100*millisecond
		c.start(s)
		c.runFor(300 * millisecond)
		c.runFaultPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "replaced processes return beside a trusted voter")
}

func TestTrustBeforeReplacementsBesideStalledVoter(t *testing.T) { runTrustedStall(t, true) }

func TestTrustOfStalledVoterAfterReplacements(t *testing.T) { runTrustedStall(t, false) }
