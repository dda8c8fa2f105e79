// Package onset defines the cases in which several nodes turn slow at once, for both bench/scenario and the simulator.
// A case's slow nodes follow from the cluster map alone, so two builds face the same shards.
package onset

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// Delay applies to all that a slow node sends, or to each of its flushes.
	Delay = 800 * time.Millisecond
	// ZoneCount is that of every case.
	ZoneCount = 3
	// WindowSeconds is the time from the onset over which a case is measured.
	WindowSeconds = 15
	drawCount     = 10
)

// Case is one onset.
type Case struct {
	Name, Description    string
	NodeCount, SlowCount int
	DelaysDisks          bool
	// Draw seeds a random set of slow nodes. Zero selects the worst set that is spread evenly over the zones.
	Draw uint64
	// MaxWriteP999 limits the first second's writes, and MaxHealthySecond the result of FindHealthySecond. Zero is no limit.
	MaxWriteP999     time.Duration
	MaxHealthySecond int
}

// ListCases returns all cases.
func ListCases() []Case {
	cases := []Case{
		{Name: "onset-0-of-9", Description: "no slow node, as a control", NodeCount: 9, MaxHealthySecond: 1},
		{Name: "onset-1-of-9", Description: "one of nine nodes at 800 ms", NodeCount: 9, SlowCount: 1, MaxHealthySecond: 2},
		{
			Name: "onset-3-of-9", Description: "one node per zone at 800 ms, at once", NodeCount: 9, SlowCount: 3,
			MaxWriteP999: 1900 * time.Millisecond, MaxHealthySecond: 4,
		},
		{
			Name: "onset-3-disks", Description: "the disks of those three instead", NodeCount: 9, SlowCount: 3, DelaysDisks: true,
			MaxWriteP999: 2700 * time.Millisecond,
		},
		{
			Name: "onset-4-of-9", Description: "four of nine nodes at 800 ms, so that replicas must move", NodeCount: 9, SlowCount: 4,
			MaxWriteP999: 2700 * time.Millisecond,
		},
		{
			Name: "onset-4-disks", Description: "the disks of those four instead", NodeCount: 9, SlowCount: 4, DelaysDisks: true,
			MaxWriteP999: 2700 * time.Millisecond,
		},
	}
	for slowCount := 5; slowCount <= 9; slowCount++ {
		cases = append(cases, Case{
			Name: fmt.Sprintf("onset-%d-of-9", slowCount), Description: fmt.Sprintf("%d of nine nodes at 800 ms, at once", slowCount),
			NodeCount: 9, SlowCount: slowCount,
		})
	}
	for draw := range uint64(drawCount) {
		cases = append(cases, Case{
			Name: fmt.Sprint("onset-seventh-", draw), Description: "a fixed random draw of 9 of 63 nodes at 800 ms",
			NodeCount: 63, SlowCount: 9, Draw: draw + 1,
		})
	}
	return cases
}

// SelectSlowNodes returns the same nodes for every map with the same placement.
func (c *Case) SelectSlowNodes(clusterMap *placement.Map) []quorum.NodeID {
	if c.Draw == 0 && c.SlowCount > 0 {
		return selectWorstNodes(clusterMap, c.SlowCount)
	}
	var selected []quorum.NodeID
	for _, index := range rand.New(rand.NewPCG(c.Draw, 0)).Perm(len(clusterMap.Nodes))[:c.SlowCount] {
		selected = append(selected, clusterMap.Nodes[index].ID)
	}
	return selected
}

// selectWorstNodes tries every set, so it suits only small clusters.
func selectWorstNodes(clusterMap *placement.Map, slowCount int) (worst []quorum.NodeID) {
	var worstExposure Exposure
	for set := range uint64(1) << len(clusterMap.Nodes) {
		if bits.OnesCount64(set) != slowCount {
			continue
		}
		var candidates []quorum.NodeID
		countsByZone := map[string]int{}
		isSpreadEvenly := true
		for index, node := range clusterMap.Nodes {
			if set&(1<<index) != 0 {
				candidates = append(candidates, node.ID)
				countsByZone[node.Zone]++
				isSpreadEvenly = isSpreadEvenly && countsByZone[node.Zone] <= (slowCount+ZoneCount-1)/ZoneCount
			}
		}
		if !isSpreadEvenly || len(countsByZone) < min(slowCount, ZoneCount) {
			continue
		}
		exposure := MeasureExposure(clusterMap, candidates)
		if worst == nil || exposure.BlockedShare+exposure.MoveShare > worstExposure.BlockedShare+worstExposure.MoveShare {
			worst = candidates
			worstExposure = exposure
		}
	}
	return worst
}

// FindHealthySecond returns the second, counted from 1 at the onset, from which every second's write p99.9 is near healthyP999.
// It returns len(p999BySecond)+1 if the last one is not.
func FindHealthySecond(p999BySecond []time.Duration, healthyP999 time.Duration) int {
	// The allowance is far below Delay, and above the cost of one handover.
	limit := 2*healthyP999 + 50*time.Millisecond
	for index, p999 := range slices.Backward(p999BySecond) {
		if p999 > limit {
			return index + 2
		}
	}
	return 1
}
