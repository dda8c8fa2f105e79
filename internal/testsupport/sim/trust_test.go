package sim

import "testing"

func TestTrustSeeds(t *testing.T) {
	runSeedFamily(t, isTrustSeed, 30, "replaced processes return beside a trusted voter", "verification revoked", "fault: trust of random nodes")
}

// Only about one trust seed in a hundred gives a wrong answer if a trusted voter counts as observed. After a change
// of the schedules, find these again with the overlay of the mutant trusted_voter_is_observed_in_simulator.
func TestTrustSeedsThatDependOnObservation(t *testing.T) {
	for _, seed := range []uint64{12891, 15971, 16411} {
		if _, err := Run(seed, nil); err != nil {
			t.Error(err)
		}
	}
}
