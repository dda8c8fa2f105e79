package planner

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

// At five replicas, the zone rule keeps the dead zone's votes, so a reboot must wait.
func TestRebootBesideDeadZoneBlocksNoShard(t *testing.T) {
	for _, replicaCount := range []int{6, 7} {
		for _, interval := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d replicas, deaths %v apart", replicaCount, interval), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, 9, 3), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
				for index := range 3 {
					s.Nodes[3*index].Paused = true
					s.runFor(interval)
				}
				s.runFor(8 * time.Second)
				s.expectAtMost("planned reboots that block the shard", 0, s.countBlockingPlannedReboots)
				s.expectAtMost("reboots that block the shard", 0, s.countBlockingReboots)
				for _, node := range s.Nodes {
					node.Paused = false
				}
				s.runFor(6 * time.Minute)
				s.expectIntendedState()
			})
		}
	}
}
