package sim

import "testing"

func TestScanSeeds(t *testing.T) {
	requireReachedStates(t, Run, firstExtendedSeed+scanSeedOffset, scanSeedInterval, 16, "scan: row", "scan: further page")
}
