package onset

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func TestCasesSelectTheirSlowNodes(t *testing.T) {
	for _, tested := range ListCases() {
		var nodes []placement.Node
		for index := range tested.NodeCount {
			name := fmt.Sprint("n", index)
			nodes = append(nodes, placement.Node{Name: name, Address: name + ":1", Zone: fmt.Sprint("z", index%ZoneCount)})
		}
		clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test"}, nodes)
		if err != nil {
			t.Fatal(err)
		}
		slowNodes := tested.SelectSlowNodes(clusterMap)
		if len(slowNodes) != tested.SlowCount || !slices.Equal(slowNodes, tested.SelectSlowNodes(clusterMap)) {
			t.Errorf("%s selects %v, expected the same %d nodes each time", tested.Name, slowNodes, tested.SlowCount)
		}
		exposure := MeasureExposure(clusterMap, slowNodes)
		if tested.Draw == 0 && ((exposure.BlockedShare > 0) != (tested.SlowCount >= 3) || (exposure.MoveShare > 0) != (tested.SlowCount >= 4)) {
			t.Errorf("%s has %+v, expected blocked shards from three slow nodes and moves from four", tested.Name, exposure)
		}
	}
}

func TestFloorLeavesOneWriteInAThousandAbove(t *testing.T) {
	for exposure, expected := range map[Exposure]time.Duration{
		{BlockedShare: 0.005}:                 0,
		{BlockedShare: 0.03}:                  1150 * time.Millisecond,
		{BlockedShare: 0.03, MoveShare: 0.03}: 1950 * time.Millisecond,
	} {
		if floor := exposure.ComputeFloor(); (floor - expected).Abs() > time.Millisecond {
			t.Errorf("the floor of %+v is %v, expected %v", exposure, floor, expected)
		}
	}
}

func TestHealthySecondFollowsTheLastSlowOne(t *testing.T) {
	const fast, slow = 10 * time.Millisecond, time.Second
	for expected, p999BySecond := range map[int][]time.Duration{1: {fast, fast}, 3: {slow, slow}, 4: {slow, fast, slow, fast}} {
		if second := FindHealthySecond(p999BySecond, fast); second != expected {
			t.Errorf("%v is healthy from second %d, expected %d", p999BySecond, second, expected)
		}
	}
}
