package planner

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// countBlockingReboots returns the number of running members after whose reboot the shard would wait for a voter that is down.
func (s *simulation) countBlockingReboots(shard *modelShard) (count int) {
	voters := quorum.NewVoters(shard.Table)
	for _, rebooted := range voters.Nodes {
		replies := quorum.Replies{Silent: ^quorum.Set(0)}
		for index, node := range voters.Nodes {
			if s.isRunning(node) {
				replies.Add(index, quorum.Recovering*quorum.Flags(countIf(node == rebooted)))
			}
		}
		count += countIf(!voters.HasQuorum(quorum.Write, replies))
	}
	return count
}

func TestRebootBesideDeadMinorityNeedsNoOperator(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for _, zoneCount := range []int{1, 3} {
			for _, interval := range []time.Duration{0, 20 * time.Second} {
				t.Run(fmt.Sprintf("%d replicas, %d zones, deaths %v apart", replicaCount, zoneCount, interval), func(t *testing.T) {
					t.Parallel()
					nodeCount, deadCount := 9, 3
					if zoneCount == 1 {
						nodeCount, deadCount = replicaCount, (replicaCount-1)/2
					}
					s := startSimulation(t, buildNodes(0, nodeCount, zoneCount), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
					for index := range deadCount {
						s.Nodes[zoneCount*index].Paused = true
						s.runFor(interval)
					}
					s.runFor(8 * time.Second)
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
