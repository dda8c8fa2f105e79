package planner

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func TestReasonsNameTheFaultyNodeFirst(t *testing.T) {
	for _, replicaCount := range []int{5, 6, 7} {
		s := startSimulation(t, buildNodes(0, 9, 3), placement.Settings{ReplicaCount: replicaCount, RebuildDelay: 5 * time.Second}, allMechanisms)
		faulty := s.clusterMap.Nodes[2]
		s.actions, s.FindNode(faulty.ID).Dead = nil, true
		s.runFor(15 * time.Second)
		if len(s.actions) == 0 {
			t.Fatalf("%d replicas: the fault caused no action", replicaCount)
		}
		for _, action := range s.actions {
			if action.CauseNode != faulty.ID || !strings.HasPrefix(action.Cause, faulty.Name+" is down") || !strings.HasPrefix(action.Reason, action.Cause) {
				t.Errorf("%d replicas: action %+v does not name %s as its cause", replicaCount, action, faulty.Name)
			}
		}
	}
}
