package sim

import "testing"

func TestTrustSeeds(t *testing.T) {
	runSeedFamily(t, isTrustSeed, 30, "replaced processes return beside a trusted voter", "verification revoked", "fault: trust of random nodes")
}
