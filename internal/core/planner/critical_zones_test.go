package planner

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/placement"
)

func computeExposure(t *testing.T, nodes []placement.Node, settings placement.Settings) ZoneExposure {
	t.Helper()
	clusterMap, err := placement.NewMap(placement.Config{ShardCount: len(nodes), Settings: settings}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	return ComputeZoneExposure(clusterMap)
}

func TestExposureNamesCriticalZones(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zones        string
		replicaCount int
		expected     []string
	}{
		{"aaaabbc", 7, []string{"a"}},
		{"aaaabbc", 6, nil}, // the extra vote is outside zone a
		{"aaaabbc", 5, nil},
		{"aaaaabc", 5, []string{"a"}},
		{"aaabbbc", 7, nil},
		{"aaaabcd", 7, []string{"a"}},
		{"aaabbb", 6, []string{"a", "b"}},
	} {
		exposure := computeExposure(t, buildZonedNodes(test.zones), placement.Settings{ReplicaCount: test.replicaCount})
		if !slices.Equal(exposure.CriticalZones, test.expected) || (exposure.ShardCount == 0) != (test.expected == nil) {
			t.Errorf("zones %s with %d replicas have the exposure %+v, expected the critical zones %q", test.zones, test.replicaCount, exposure, test.expected)
		}
	}
}

// `wqkv dev`, the manifests and the benchmarks assign zones in turn, and init must accept that.
func TestEvenZonesHaveNoExposure(t *testing.T) {
	t.Parallel()
	for _, cellSize := range []int{placement.SmallNodeCellSize, placement.DefaultCellSize} {
		for replicaCount := 5; replicaCount <= 7; replicaCount++ {
			for zoneCount := minZoneCount; zoneCount <= 5; zoneCount++ {
				for nodeCount := replicaCount; nodeCount <= 64; nodeCount++ {
					settings := placement.Settings{ReplicaCount: replicaCount, CellSize: cellSize}
					exposure := computeExposure(t, buildNodes(0, nodeCount, zoneCount), settings)
					if exposure.ShardCount > 0 || !exposure.HasEnoughZones {
						t.Errorf("%d nodes in %d zones with %+v have the exposure %+v, expected none", nodeCount, zoneCount, settings, exposure)
					}
				}
			}
		}
	}
}
