package planner

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// zoneRestoreTimeout is the time in which a member that has returned must regain the vote that the zone rule needs.
const zoneRestoreTimeout = 5 * time.Second

func (s *simulation) violatesZoneRule(table quorum.Table) bool {
	var zones []string
	for _, entry := range table.Members {
		zones = append(zones, s.clusterMap.FindNode(entry.Node).Zone)
	}
	return findCriticalZone(table, zones) >= 0
}

// checkPolicy is CheckTable. A table may lack the vote of one stopped member, if it passes with that vote and the same W,
// and the vote was taken while only a bare majority was running. The other rules apply to the table itself too.
func (s *simulation) checkPolicy(shard *modelShard, table quorum.Table, unhealthy func(quorum.NodeID) bool) error {
	err := CheckTable(table, s.clusterMap, unhealthy)
	stoppedIndex := slices.IndexFunc(table.Members, func(entry quorum.Member) bool { return entry.Votes == 0 && !s.isRunning(entry.Node) })
	if !errors.Is(err, errZoneRule) || stoppedIndex < 0 {
		shard.demotedMember = 0
		return err
	}
	runningCount := 0
	for _, entry := range table.Members {
		runningCount += countIf(entry.Votes > 0 && s.isRunning(entry.Node))
	}
	if stopped := table.Members[stoppedIndex].Node; stopped != shard.demotedMember {
		if 2*runningCount != s.clusterMap.ReplicaCount+1 {
			return err
		}
		shard.demotedMember = stopped
	}
	table.Members = slices.Clone(table.Members)
	table.Members[stoppedIndex].Votes++
	table.ReadThreshold++
	return CheckTable(table, s.clusterMap, unhealthy)
}

// checkZoneRuleIsRestored requires the zone rule without exception once the demoted member runs again.
func (s *simulation) checkZoneRuleIsRestored(shard *modelShard) {
	if shard.demotedMember == 0 || !s.isRunning(shard.demotedMember) {
		shard.demotedStoppedAt = s.Now
	} else if s.Now-shard.demotedStoppedAt > zoneRestoreTimeout {
		s.t.Fatalf("shard %d: %+v violates the zone rule %v after member %d has returned", shard.ID, shard.Table, zoneRestoreTimeout, shard.demotedMember)
	}
}

func TestRebootBesideDeadZoneNeedsNoOperator(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for _, interval := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d replicas, deaths %v apart", replicaCount, interval), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, 9, 3), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
				// Repeated outages show that damping delays no return of a vote.
				for round := range 4 {
					for _, isPaused := range []bool{true, false} {
						for index := range 3 {
							s.Nodes[3*index].Paused = isPaused
							s.runFor(interval)
						}
						if s.runFor(8 * time.Second); isPaused && round == 0 {
							s.expectAtMost("reboots that block the shard", 0, s.countBlockingReboots)
						}
					}
					s.expectAtMost("violations of the zone rule", 0, func(shard *modelShard) int { return countIf(s.violatesZoneRule(shard.Table)) })
				}
			})
		}
	}
}

func TestDeadMinorityWithoutVotesIsRebuilt(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 12, 3), placement.Settings{ReplicaCount: 5, RebuildDelay: 10 * time.Second}, allMechanisms)
	dead := s.shards[1].Table.Members[:2]
	for _, entry := range dead {
		s.FindNode(entry.Node).Paused = true
	}
	s.runFor(time.Minute)
	s.expectAtMost("dead members or broken rules", 0, func(shard *modelShard) int {
		return countIf(shard.Table.FindMember(dead[0].Node) >= 0 || shard.Table.FindMember(dead[1].Node) >= 0 || CheckTable(shard.Table, s.clusterMap, nil) != nil)
	})
}
