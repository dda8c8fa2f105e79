package planner

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *simulation) countZoneMembers(table quorum.Table) map[string]int {
	counts := map[string]int{}
	for _, entry := range table.Members {
		counts[s.clusterMap.FindNode(entry.Node).Zone]++
	}
	return counts
}

func buildZonedNodes(zones string) []placement.Node {
	nodes := buildNodes(0, len(zones), 1)
	for index := range nodes {
		nodes[index].Zone = zones[index : index+1]
	}
	return nodes
}

// K343: a surplus member has joined a full zone, and the ready members lack a write quorum without it.
func TestOnlyMemberOfThirdZoneDoesNotLeave(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildZonedNodes("aaabbc"), placement.Settings{ReplicaCount: 5}, allMechanisms)
	only := s.Nodes[5]
	shard := s.shards[slices.IndexFunc(s.shards, func(shard *modelShard) bool { return s.clusterMap.FindNode(shard.leader).Zone == "a" })]
	only.Dead = true
	s.runFor(time.Second)
	for _, node := range s.Nodes {
		if shard.Table.FindMember(node.ID) < 0 {
			shard.Table.Members = append(shard.Table.Members, quorum.Member{Node: node.ID})
		}
	}
	shard.Table.Epoch++
	shard.TableAge, shard.Ready, shard.Policy = 0, nil, s.computePolicy(shard)
	for _, entry := range shard.Table.Members {
		shard.Ready = append(shard.Ready, s.clusterMap.FindNode(entry.Node).Zone == "a")
	}
	action := s.planners[shard.leader].Plan(&shard.ShardView)
	if action.Kind == Reweight && !survivesZoneLoss(action.Table, s.clusterMap) {
		t.Errorf("the action %+v leaves the zones %v, expected a write quorum without any one zone", action, s.countZoneMembers(action.Table))
	}
	only.Dead = false
	s.runFor(time.Minute)
	s.expectIntendedState()
}

// With three replicas in the first zone, a third in the second exceeds no limit per zone.
func TestSlowMemberOfThirdZoneGetsNoSubstituteInSecond(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildZonedNodes("aaabbbc"), shortRebuild, allMechanisms)
	s.Nodes[6].SendDelay = 800 * ms
	s.runFor(20 * time.Second)
	s.expectAtMost("joins", 0, getJoinCount)
}

// K470: equal votes cannot keep the zone rule in zones of 3, 2 and 1 replicas, so no step of a move was allowed.
func TestReplicasMoveInUnevenZonesWithoutReweighting(t *testing.T) {
	t.Parallel()
	nodes := buildZonedNodes("aaabbcac")
	s := startSimulation(t, nodes[:6], placement.Settings{ReplicaCount: 6}, Mechanisms{})
	s.setMap(s.clusterMap.AddNodes(nodes[6]))
	s.runFor(time.Minute)
	s.expectIntendedState()
	s.Nodes[5].Dead = true
	s.setMap(s.clusterMap.ReplaceNode(nodes[5].Name, nodes[7]))
	s.runFor(time.Minute)
	s.expectIntendedState()
}

// K471: five equal votes kept the zone rule, so the search never tried the extra vote outside the leader's zone.
func TestJoinerGainsVoteInLeaderZoneWithHalfTheMembers(t *testing.T) {
	t.Parallel()
	nodes := buildZonedNodes("aaabbca")
	s := startSimulation(t, nodes[:6], placement.Settings{ReplicaCount: 6}, allMechanisms)
	s.Nodes[0].Dead = true
	s.setMap(s.clusterMap.ReplaceNode(nodes[0].Name, nodes[6]))
	s.runFor(time.Minute)
	s.expectAtMost("members without a vote", 0, func(shard *modelShard) (count int) {
		for _, id := range s.clusterMap.Shards[shard.ID].Members {
			count += countIf(shard.Table.GetVotes(id) == 0)
		}
		return count
	})
}
