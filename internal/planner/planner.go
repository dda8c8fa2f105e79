// Package planner decides, on a shard's leader, how the shard's votes, leadership
// and replicas move. It is deterministic and not safe for concurrent use.
//
// Invariants:
//   - In a proposed table, responsive Ready members have W votes, and only they gain votes.
//   - A plan follows from the table, the map and the verdicts. Local state only delays
//     actions, so a new leader continues a move that its predecessor began.
//   - Extra votes go to the member that should lead (the designated leader) before leadership does,
//     so a handover causes no second reweight.
package planner

import (
	"time"

	"bunting.example/wqkv/internal/health"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
)

// Mechanisms selects the reactions to health. With none, the planner keeps
// votes equal and only follows membership changes of the map.
type Mechanisms struct {
	MoveVotes, MoveLeaders, MoveReplicas bool
}

// ShardView is the state of a shard that this node leads.
type ShardView struct {
	ID    quorum.ShardID
	Table quorum.Table
	// Manual is true if an operator set Table.
	Manual bool
	// TableAge is the time since this replica first saw Table.
	TableAge time.Duration
	// LacksCapacity is true if every reachable write quorum includes a member at its memory or disk limit.
	LacksCapacity bool
	// Ready is parallel to Table.Members: caught up, has acknowledged Table, and not recovering.
	Ready []bool
}

// ActionKind is the type of an Action.
type ActionKind uint8

const (
	// None leaves the shard as it is.
	None ActionKind = iota
	// Reweight proposes Action.Table.
	Reweight
	// Handover hands leadership to Action.Target.
	Handover
)

// Action is one step for a shard. If it fails, the planner repeats it after a delay.
type Action struct {
	Kind ActionKind
	// Table belongs to the caller, who sets Epoch.
	Table  quorum.Table
	Target quorum.NodeID
	// Reason is a short explanation for operators.
	Reason string
	// Cause is the part of Reason that many shards share, and CauseNode is the node that it names, or 0.
	Cause     string
	CauseNode quorum.NodeID
	trigger   trigger
}

// planInputs identifies the inputs of a plan, apart from time and latencies.
type planInputs struct {
	epoch, healthGeneration uint64
	clusterMap              *placement.Map
	readyMask               int
}

// shardState contains the timers of one led shard.
type shardState struct {
	inputs                             planInputs
	recheckAt, plannedAt, leadingSince time.Duration
	// handoverAfter and joinAfter delay the repetition of a failed handover or join.
	handoverAfter, joinAfter time.Duration
	// candidate has been a better designated leader than the current one since candidateSince.
	candidate      quorum.NodeID
	candidateSince time.Duration
}

// Planner plans the shards that one node leads.
type Planner struct {
	self       quorum.NodeID
	mechanisms Mechanisms
	monitor    *health.Monitor
	clusterMap *placement.Map

	now, pruneAt time.Duration
	budget       budget
	shards       map[quorum.ShardID]*shardState
	actionCounts [Handover + 1][triggerCount]uint64

	memberScratch []member
	nodeScratch   []quorum.NodeID
}

// New returns a planner that does nothing until SetMap.
func New(self quorum.NodeID, mechanisms Mechanisms, monitor *health.Monitor) *Planner {
	return &Planner{self: self, mechanisms: mechanisms, monitor: monitor, shards: map[quorum.ShardID]*shardState{}}
}

// SetMap sets the cluster map.
func (p *Planner) SetMap(clusterMap *placement.Map) { p.clusterMap = clusterMap }

// BeginRound precedes the calls of Plan for each led shard that has no change in flight.
func (p *Planner) BeginRound(now time.Duration, changesInFlight int) {
	p.now = now
	p.budget.beginRound(now, changesInFlight)
	if now >= p.pruneAt {
		p.pruneAt = now + stateRetention
		for id, state := range p.shards {
			if now-state.plannedAt > stateRetention {
				delete(p.shards, id)
			}
		}
	}
}

// Plan returns the next step for a shard. It retains no part of shard.
func (p *Planner) Plan(shard *ShardView) Action {
	if p.clusterMap == nil || int(shard.ID) >= len(p.clusterMap.Shards) {
		return Action{}
	}
	state := p.shards[shard.ID]
	if state == nil {
		state = &shardState{leadingSince: p.now}
		p.shards[shard.ID] = state
	} else if p.now-state.plannedAt > leadershipGap {
		state.leadingSince, state.candidate = p.now, 0
	}
	state.plannedAt = p.now
	inputs := planInputs{epoch: shard.Table.Epoch, healthGeneration: p.monitor.GetGeneration(), clusterMap: p.clusterMap}
	for index, ready := range shard.Ready {
		inputs.readyMask |= countIf(ready) << index
	}
	if inputs == state.inputs && p.now < state.recheckAt {
		return Action{}
	}
	state.inputs, state.recheckAt = inputs, p.now+recheckInterval
	plan := p.preparePlan(shard, state)
	action := plan.chooseAction()
	if action.Kind != None {
		plan.attributeAction(&action)
	}
	p.actionCounts[action.Kind][action.trigger]++
	return action
}

// shardPlan is one evaluation of one shard.
type shardPlan struct {
	*Planner
	view     *ShardView
	state    *shardState
	intended []quorum.NodeID
	// members is parallel to view.Table.Members.
	members []member
}

func (p *Planner) preparePlan(shard *ShardView, state *shardState) shardPlan {
	intended, members := p.clusterMap.Shards[shard.ID].Members, p.memberScratch[:0]
	for index, entry := range shard.Table.Members {
		m := p.describeNode(entry.Node, intended)
		m.votes = entry.Votes
		m.ready = state.inputs.readyMask&(1<<index) != 0 && m.verdict.State != health.Down
		members = append(members, m)
	}
	p.memberScratch = members
	return shardPlan{Planner: p, view: shard, state: state, intended: intended, members: members}
}

func (s *shardPlan) chooseAction() Action {
	if action := s.planUrgentHandover(); action.Kind != None {
		return action
	}
	if s.monitor.IsUnsettled() {
		s.scheduleRetry()
		return Action{}
	}
	designated := s.designateLeader()
	if action := s.planMembership(); action.Kind != None {
		return action
	}
	action, pending := s.planVotes()
	if pending {
		return action
	}
	if s.view.LacksCapacity {
		return s.planFullShardHandover()
	}
	return s.planHandoverToDesignated(designated)
}

func (s *shardPlan) scheduleRetry() { s.state.recheckAt = s.now + retryInterval }

// admitAction asks the budget for an action. Whatever the answer, the shard is planned again soon.
func (s *shardPlan) admitAction(level priority) bool {
	s.scheduleRetry()
	if level == optional && s.now-s.state.leadingSince < minLeadershipDuration {
		return false
	}
	return s.budget.admitChange(level, s.now)
}
