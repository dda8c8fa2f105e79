package sim

import "testing"

func TestHealthyQuorumServesDuringOutages(t *testing.T) {
	var expected []string
	for _, injected := range outages {
		expected = append(expected, "progress: "+injected.name)
	}
	requireReachedStates(t, RunOutage, 1, 1, 100, expected...)
}
