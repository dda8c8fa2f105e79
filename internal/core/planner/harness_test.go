package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	ms            = time.Millisecond
	roundInterval = 50 * ms
	catchUpTime   = 300 * ms
)

var allMechanisms = Mechanisms{MoveVotes: true, MoveLeaders: true, MoveReplicas: true}

// modelShard replaces the replication protocol: actions take effect at once.
type modelShard struct {
	ShardView
	leader                       quorum.NodeID
	changedAt                    time.Duration
	joinedAt                     map[quorum.NodeID]time.Duration
	reweightCount, handoverCount int
	joinCount                    int
	// changeTimes lists the table changes, without the join that begins a replacement.
	changeTimes  []time.Duration
	seenTables   map[quorum.NodeID]quorum.Table
	plannedEpoch uint64
	workRate     int
}

// simulation runs real monitors and planners over modelShards.
type simulation struct {
	*healthtest.Cluster
	t                     testing.TB
	clusterMap            *placement.Map
	mechanisms            Mechanisms
	planners              map[quorum.NodeID]*Planner
	shards                []*modelShard
	maxJoining, planCount int
	lastAction            time.Duration
	actions               []Action
}

func buildNodes(first, count, zoneCount int) (nodes []placement.Node) {
	for index := first; index < first+count; index++ {
		nodes = append(nodes, placement.Node{
			Name: fmt.Sprint("n", index+1), Address: fmt.Sprintf("127.0.0.1:%d", 7400+index), Zone: fmt.Sprint("z", index%zoneCount),
		})
	}
	return nodes
}

func startSimulation(t testing.TB, nodes []placement.Node, settings placement.Settings, mechanisms Mechanisms, editMap ...func(*placement.Map)) *simulation {
	s := &simulation{Cluster: healthtest.NewCluster(nil, 1), t: t, mechanisms: mechanisms, planners: map[quorum.NodeID]*Planner{}}
	clusterMap, err := placement.NewMap(placement.Config{ClusterName: "test", ShardCount: 4 * len(nodes), Settings: settings}, nodes)
	for _, edit := range editMap {
		edit(clusterMap)
	}
	s.setMap(clusterMap, err)
	for id, shard := range s.clusterMap.Shards {
		view := ShardView{ID: quorum.ShardID(id), Table: BuildInitialTable(s.clusterMap, quorum.ShardID(id))}
		s.shards = append(s.shards, &modelShard{ShardView: view, leader: shard.Members[0], joinedAt: map[quorum.NodeID]time.Duration{}, seenTables: map[quorum.NodeID]quorum.Table{}})
	}
	s.runFor(2 * time.Second)
	return s
}

func (s *simulation) setMap(clusterMap *placement.Map, err error) {
	if err != nil {
		s.t.Fatal(err)
	}
	s.clusterMap = clusterMap
	for _, node := range clusterMap.Nodes {
		if s.planners[node.ID] == nil {
			s.AddNode(node.ID)
			s.FindNode(node.ID).Zone = node.Zone
			s.planners[node.ID] = New(node.ID, s.mechanisms, s.FindNode(node.ID).Monitor)
		}
		s.planners[node.ID].SetMap(clusterMap)
	}
	for _, node := range clusterMap.Nodes {
		for _, peer := range clusterMap.ListPeers(node.ID) {
			s.ConnectNodes(node.ID, peer)
		}
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.Now + duration; s.Now < end; {
		s.AdvanceTime(roundInterval)
		affectsAll := map[quorum.NodeID]bool{}
		for _, node := range s.Nodes {
			if node.IsRunning() {
				affectsAll[node.ID] = s.planners[node.ID].BeginRound(s.Now, 0)
			}
		}
		joiningCount := 0
		for _, shard := range s.shards {
			s.runElection(shard)
			if s.isRunning(shard.leader) {
				s.planShard(shard, affectsAll[shard.leader])
			}
			joiningCount += countIf(len(shard.Table.Members) > s.clusterMap.ReplicaCount)
		}
		s.maxJoining = max(s.maxJoining, joiningCount)
	}
}

func (s *simulation) isRunning(id quorum.NodeID) bool {
	return s.FindNode(id).IsRunning()
}

func (s *simulation) isHealthyAt(observer, node quorum.NodeID) bool {
	return s.FindNode(observer).Monitor.GetVerdict(node).State == health.Healthy
}

// runElection replaces a leader that W votes consider unhealthy by a voter that W votes consider healthy.
func (s *simulation) runElection(shard *modelShard) {
	if shard.Table.FindMember(shard.leader) >= 0 && s.sumVotes(shard, shard.leader, false) < shard.Table.WriteThreshold {
		return
	}
	for offset := range shard.Table.Members {
		candidate := shard.Table.Members[(int(shard.ID)+offset)%len(shard.Table.Members)]
		if candidate.Votes > 0 && s.isRunning(candidate.Node) && s.sumVotes(shard, candidate.Node, true) >= shard.Table.WriteThreshold {
			s.setLeader(shard, candidate.Node)
			return
		}
	}
}

func (s *simulation) sumVotes(shard *modelShard, subject quorum.NodeID, asHealthy bool) (votes int) {
	for _, voter := range shard.Table.Members {
		votes += voter.Votes * countIf(s.isRunning(voter.Node) && s.isHealthyAt(voter.Node, subject) == asHealthy)
	}
	return votes
}

func (s *simulation) setLeader(shard *modelShard, leader quorum.NodeID) {
	if leader != shard.leader {
		s.planners[shard.leader].ForgetShard(shard.ID)
		shard.PreviousLeader, shard.leader = shard.leader, leader
	}
}

func (s *simulation) computePolicy(shard *modelShard) *shardpolicy.Policy {
	voters := quorum.NewVoters(shard.Table)
	inputs := shardpolicy.Inputs{Shard: shard.ID, Voters: &voters, Table: shard.Table, PreferredLeader: s.clusterMap.Shards[shard.ID].Members[0]}
	for index, id := range voters.Nodes {
		verdict := s.FindNode(shard.leader).Monitor.GetVerdict(id)
		inputs.Health[index] = shardpolicy.Health{Down: verdict.State == health.Down, Suspect: verdict.IsSuspect(), Limited: verdict.State == health.Limited}
	}
	return new(s.planners[shard.leader].ComputeShardPolicy(&inputs))
}

// planShard calls Plan no more often than the engine does.
func (s *simulation) planShard(shard *modelShard, hasInput bool) {
	var ready []bool
	for _, entry := range shard.Table.Members {
		ready = append(ready, s.isRunning(entry.Node) && s.Now >= shard.joinedAt[entry.Node]+catchUpTime)
	}
	planner := s.planners[shard.leader]
	if !hasInput && shard.workRate == 0 && shard.plannedEpoch == shard.Table.Epoch && slices.Equal(ready, shard.Ready) && s.Now < planner.GetRecheckTime(shard.ID) {
		return
	}
	s.planCount++
	shard.TableAge, shard.Ready, shard.Policy, shard.plannedEpoch = s.Now-shard.changedAt, ready, s.computePolicy(shard), shard.Table.Epoch
	planner.RecordWork(shard.ID, int(float64(shard.workRate)*roundInterval.Seconds()))
	action := planner.Plan(&shard.ShardView)
	if action.Kind == None {
		return
	}
	s.actions = append(s.actions, action)
	if s.lastAction = s.Now; action.Reason == "" {
		s.t.Errorf("shard %d: action %+v has no reason", shard.ID, action)
	}
	if action.Kind == Handover {
		s.setLeader(shard, action.Target)
		shard.handoverCount++
		return
	}
	s.checkProposal(shard, action)
	var ids []quorum.NodeID
	for _, entry := range action.Table.Members {
		if ids = append(ids, entry.Node); shard.Table.FindMember(entry.Node) < 0 {
			shard.joinedAt[entry.Node] = s.Now
			shard.joinCount++
		}
	}
	s.ConnectNodes(ids...)
	action.Table.Epoch = shard.Table.Epoch + 1
	if len(action.Table.Members) <= len(shard.Table.Members) {
		shard.changeTimes = append(shard.changeTimes, s.Now)
	}
	for _, id := range ids {
		if shard.Table.FindMember(id) >= 0 {
			shard.seenTables[id] = shard.Table
		}
		s.planners[id].NoteTableChange(shard.ID, shard.seenTables[id], action.Table)
		shard.seenTables[id] = action.Table
	}
	shard.Table, shard.Manual, shard.changedAt = action.Table, false, s.Now
	shard.reweightCount++
}

func (s *simulation) checkProposal(shard *modelShard, action Action) {
	readyVotes := 0
	for _, entry := range action.Table.Members {
		if index := shard.Table.FindMember(entry.Node); index >= 0 && shard.Ready[index] {
			readyVotes += entry.Votes
		} else if votes := shard.Table.GetVotes(entry.Node); entry.Votes > votes && (votes == 0 || !action.Table.HasSameQuorums(shard.Table)) {
			s.t.Errorf("shard %d: %+v gives votes to a member that is not ready", shard.ID, action)
		}
	}
	err := CheckTable(action.Table, s.clusterMap, func(id quorum.NodeID) bool {
		return !s.FindNode(shard.leader).Monitor.GetVerdict(id).IsPromotable()
	})
	if err != nil || readyVotes < action.Table.WriteThreshold {
		s.t.Errorf("shard %d: %+v has %d ready votes, policy error %v", shard.ID, action, readyVotes, err)
	}
	keepsZones := survivesZoneLoss(shard.Table, s.clusterMap) && survivesZoneLoss(BuildInitialTable(s.clusterMap, shard.ID), s.clusterMap)
	if keepsZones && !survivesZoneLoss(action.Table, s.clusterMap) {
		s.t.Errorf("shard %d: %+v has a critical zone, and neither the current nor the intended table has one", shard.ID, action)
	}
}

// findMaximum returns the highest value of a counter over all shards.
func (s *simulation) findMaximum(getCount func(*modelShard) int) (maximum int) {
	for _, shard := range s.shards {
		maximum = max(maximum, getCount(shard))
	}
	return maximum
}

func getReweightCount(shard *modelShard) int { return shard.reweightCount }
func getHandoverCount(shard *modelShard) int { return shard.handoverCount }
func getChangeCount(shard *modelShard) int   { return len(shard.changeTimes) }
func getJoinCount(shard *modelShard) int     { return shard.joinCount }

func (s *simulation) expectAtMost(name string, limit int, getCount func(*modelShard) int) {
	s.t.Helper()
	if actual := s.findMaximum(getCount); actual > limit {
		s.t.Errorf("at %v a shard has %d %s, expected at most %d", s.Now, actual, name, limit)
	}
}

// expectIntendedState checks that every shard has its initial votes and, if leaders move, its preferred leader.
func (s *simulation) expectIntendedState() {
	s.t.Helper()
	for _, shard := range s.shards {
		s.expectIntendedShard(shard)
	}
}

func (s *simulation) expectIntendedShard(shard *modelShard) {
	s.t.Helper()
	expected := BuildInitialTable(s.clusterMap, shard.ID)
	differs := slices.ContainsFunc(expected.Members, func(entry quorum.Member) bool {
		return s.mechanisms.MoveVotes && shard.Table.GetVotes(entry.Node) != entry.Votes || shard.Table.GetVotes(entry.Node) == 0
	})
	if differs || len(shard.Table.Members) != len(expected.Members) || s.mechanisms.MoveLeaders && shard.leader != expected.Members[0].Node {
		s.t.Fatalf("at %v shard %d, which changed at %v and suppresses %+v, has leader %d and %+v, expected %+v",
			s.Now, shard.ID, shard.changeTimes, s.planners[shard.leader].GetSuppressions(shard.ID), shard.leader, shard.Table, expected)
	}
}
