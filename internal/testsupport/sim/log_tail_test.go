package sim

import "testing"

func TestCorruptLogTailsAreReported(t *testing.T) {
	runProductionCluster(t, "a corrupt tail is damage, which peers repair", 5, func(c *cluster) {
		c.isInjecting = true
		for range 5 {
			c.corruptLogTails()
			c.runFor(5 * shortRecoveryTimeout)
			c.releaseRecoveredNodes()
		}
		c.isInjecting = false
		if c.counts["log tails corrupted"] == 0 {
			failf("no node lost a batch")
		}
	})
}
