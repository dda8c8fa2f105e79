package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// With a spare node, the tables of the move have an extra member.
func TestSlowMemberIsMaskedAndNoMinorityReads(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for spareCount := range 2 {
			t.Run(fmt.Sprintf("%d replicas, %d spare nodes", replicaCount, spareCount), func(t *testing.T) {
				settings := shortRebuild
				settings.ReplicaCount = replicaCount
				s := startSimulation(t, buildNodes(0, replicaCount+spareCount, 1), settings, allMechanisms)
				slow := s.Nodes[1]
				slow.SendDelay = 800 * ms
				s.runFor(settings.RebuildDelay + 10*time.Second)
				s.expectNothingOn(slow.ID)
				for _, action := range s.actions {
					table := action.Table
					if action.Kind == Reweight && (hasMinorityReadQuorum(table, replicaCount) || table.ReadThreshold > table.WriteThreshold) {
						t.Errorf("planned %s, expected an R above the votes of any minority and at most W", formatTable(table))
					}
				}
			})
		}
	}
}

func TestStoredReadThresholdIsRaised(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		t.Run(fmt.Sprint("manual ", isManual), func(t *testing.T) {
			s := startSimulation(t, buildNodes(0, 5, 1), placement.Settings{ReplicaCount: 5}, allMechanisms)
			s.Nodes[1].SendDelay = 800 * ms
			s.runFor(10 * time.Second)
			for _, shard := range s.shards {
				shard.Table = quorum.Table{Epoch: shard.Table.Epoch + 1, Members: slices.Clone(shard.Table.Members), ReadThreshold: 2, WriteThreshold: 3}
				shard.Manual = isManual
				shard.changedAt = s.Now
			}
			s.runFor(2 * time.Second)
			s.expectAtMost("minority read quorums", 0, func(shard *modelShard) int { return countIf(hasMinorityReadQuorum(shard.Table, 5)) })
			s.expectNothingOn(s.Nodes[1].ID)
		})
	}
}

func TestLoweredLimitsAllowNoMinorityReadQuorum(t *testing.T) {
	clusterMap := buildShardMap("aaaaaaa", placement.Settings{MinWriteCopies: 2, FailureMargin: 1})
	if table, err := BuildTable(parseVotes("1110000"), clusterMap, nil); err == nil {
		t.Errorf("BuildTable returned %s, expected an error since a minority has all votes", formatTable(table))
	}
	search := tableSearch{settings: clusterMap.Settings, weighted: true}
	for index, entry := range parseVotes("1111111") {
		described := member{id: entry.Node, node: &clusterMap.Nodes[index], votes: 1, ready: true}
		if index >= 3 {
			described.class = classSlow
		}
		search.members = append(search.members, described)
	}
	if table, _, found := search.findBestTable(); !found || hasMinorityReadQuorum(table, 7) {
		t.Errorf("the search returned %s and found=%t, expected a table without a minority read quorum", formatTable(table), found)
	}
}
