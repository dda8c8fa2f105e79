package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestMachineLabelsOfSeveralZonesBlockNoRebuild(t *testing.T) {
	t.Parallel()
	nodes := buildNodes(0, 9, 3)
	for index := range nodes {
		nodes[index].Machine = fmt.Sprint("host-", index/3)
	}
	s := startSimulation(t, nodes, shortRebuild, allMechanisms)
	s.Nodes[0].Dead = true
	if s.runFor(25 * time.Second); s.countReplicas(s.Nodes[0].ID) != 0 {
		t.Errorf("the dead node has %d replicas, expected 0", s.countReplicas(s.Nodes[0].ID))
	}
}

func TestTableWithoutItsDeadMemberGetsASubstitute(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 8, 1), placement.Settings{}, allMechanisms)
	shard := s.shards[1]
	s.FindNode(shard.Table.Members[5].Node).Dead = true
	s.runFor(3 * time.Second)
	// An earlier release's reweight could omit the member.
	shard.Table.Members, shard.Table.Epoch = shard.Table.Members[:5], shard.Table.Epoch+1
	if s.runFor(5 * time.Second); len(shard.Table.Members) != 6 {
		t.Errorf("the table is %+v, expected 6 members", shard.Table)
	}
}

func TestDrainNamesSuccessorWithoutRoomAndUsesAnotherNode(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 8, 1), placement.Settings{}, allMechanisms)
	large := s.shards[1]
	large.DataBytes = 300 << 20
	for _, planner := range s.planners {
		planner.SetResources(0, 200<<20)
	}
	s.runFor(2 * time.Second)
	drained := large.Table.Members[1].Node
	s.setMap(s.clusterMap.DrainNode(s.clusterMap.FindNode(drained).Name))
	s.runFor(2 * time.Second)
	blocked := s.planners[large.leader].GetBlockedMoves(large.ID)
	if len(blocked) != 1 || !slices.Contains(s.clusterMap.Shards[1].Members, blocked[0].Node) || !strings.Contains(blocked[0].Reason, "has no room") {
		t.Fatalf("the blocked moves are %+v, expected a successor without room", blocked)
	}
	for id, planner := range s.planners {
		if id != blocked[0].Node {
			planner.SetResources(0, 1<<30)
		}
	}
	if s.runFor(10 * time.Second); s.countReplicas(drained) != 0 {
		t.Errorf("the draining node has %d replicas, expected 0", s.countReplicas(drained))
	}
}

func TestChangeLimitDelaysNoInterruptedReplacement(t *testing.T) {
	for _, restartsPlanners := range []bool{false, true} {
		s := startSimulation(t, buildNodes(0, 8, 1), placement.Settings{RebuildDelay: 3 * time.Second}, allMechanisms)
		s.setMap(s.clusterMap.AddNodes(buildNodes(8, 1, 1)...))
		s.setMap(s.clusterMap.DrainNode("n8"))
		s.runFor(time.Second)
		added := s.Nodes[8]
		added.Dead = true
		s.runFor(8 * time.Second)
		for _, node := range s.Nodes {
			if restartsPlanners {
				s.planners[node.ID] = New(node.ID, s.mechanisms, node.Monitor)
				s.planners[node.ID].SetMap(s.clusterMap)
			}
			// This is the history of a replica that has missed tables.
			for _, shard := range s.shards {
				history := s.planners[node.ID].histories[shard.ID]
				for range damping.MaxPenalty {
					history.table.AddPenalty(s.Now)
				}
				history.replaced = []quorum.NodeID{added.ID}
				s.planners[node.ID].histories[shard.ID] = history
			}
		}
		added.Dead = false
		s.runFor(time.Minute)
		for id, intended := range s.clusterMap.Shards {
			if slices.Contains(intended.Previous, s.Nodes[7].ID) && slices.Contains(intended.Members, added.ID) && s.shards[id].Table.FindMember(added.ID) < 0 {
				t.Fatalf("restartsPlanners is %t: shard %d lacks the new node", restartsPlanners, id)
			}
		}
	}
}

func TestMoveWithoutAFeasibleTableFreesItsJoinSlot(t *testing.T) {
	s := startSimulation(t, buildNodes(0, 7, 1), placement.Settings{}, allMechanisms)
	shard := s.shards[1]
	for _, node := range s.Nodes {
		if shard.Table.FindMember(node.ID) < 0 {
			shard.Table.Members = append(shard.Table.Members, quorum.Member{Node: node.ID})
		}
	}
	shard.Table.Epoch++
	shard.TableAge, shard.Ready, shard.Policy = slowMoveDelay, []bool{true, false, false, false, false, false, true}, s.computePolicy(shard)
	planner := s.planners[shard.leader]
	if action := planner.Plan(&shard.ShardView); action.Kind != None || len(planner.budget.joins) != 0 || len(planner.GetBlockedMoves(shard.ID)) != 1 {
		t.Errorf("got the action %+v, the join slots %+v and the blocked moves %+v, expected only one blocked move", action, planner.budget.joins, planner.GetBlockedMoves(shard.ID))
	}
}

func TestBusyShardIsNotHandedOverAcrossSlowNetwork(t *testing.T) {
	s := startCell(t, 6, 1)
	for _, node := range s.Nodes {
		node.SendDelay = 800 * ms
	}
	s.runFor(5 * time.Second)
	shard := s.shards[1]
	shard.workRate, shard.handoverCount = 100, 0
	s.setLeader(shard, s.clusterMap.Shards[shard.ID].Members[1])
	if s.runFor(time.Minute); shard.handoverCount != 0 {
		t.Fatalf("%d handovers during the delay, expected 0", shard.handoverCount)
	}
	for _, node := range s.Nodes {
		node.SendDelay = 0
	}
	s.runFor(time.Minute)
	s.expectIntendedShard(shard)
}
