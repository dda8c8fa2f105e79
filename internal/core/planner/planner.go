// Package planner decides, on a shard's leader, how the shard's votes, leadership
// and replicas move. It is deterministic and not safe for concurrent use.
//
// Invariants:
//   - In a proposed table, responsive Ready members have W votes, and only they gain votes, unless the quorums stay the same.
//   - A plan follows from the table, the map and the verdicts. Local state only delays
//     actions, so a new leader continues a move that its predecessor began.
//   - Extra votes go to the member that should lead (the designated leader) before leadership does,
//     so a handover causes no second reweight.
//   - Every delay schedules its own recheck. A shard without one is settled, and costs nothing until an input changes.
package planner

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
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
	// CatchUpDuration is the part of TableAge before the joining members stopped advancing.
	CatchUpDuration time.Duration
	// LacksFastQuorum is true if every write quorum has a suspect member. Members without votes then join by one entry.
	LacksFastQuorum bool
	// Policy is the result of ComputeShardPolicy for Table.
	Policy *shardpolicy.Policy
	// PreviousLeader led the shard before this node, or is 0.
	PreviousLeader quorum.NodeID
	// DataBytes is the size of the shard's state.
	DataBytes int64
	// ArchiveBytes is the size of its archive files. Rooms may be nil if that is 0.
	ArchiveBytes int64
	Rooms        ArchiveRooms
	// Ready is parallel to Table.Members: caught up, has acknowledged Table, and not recovering.
	Ready []bool
	// Files may be nil if the shard has no archive files.
	Files FileCopies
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

// Never is the recheck time of a settled shard.
const Never time.Duration = math.MaxInt64

// sharedInputs identifies the inputs that all shards share.
type sharedInputs struct {
	healthGeneration, latencyGeneration uint64
	clusterMap                          *placement.Map
}

// planInputs identifies the inputs of a plan, apart from time, latencies and load.
type planInputs struct {
	epoch, healthGeneration uint64
	clusterMap              *placement.Map
	ready, eligible         quorum.Set
}

// shardState contains the timers and the work of one led shard.
type shardState struct {
	inputs                  planInputs
	latencyGeneration       uint64
	recheckAt, leadingSince time.Duration
	// firstEpoch is the table's epoch at leadingSince.
	firstEpoch uint64
	// handoverAfter and joinAfter delay the repetition of a failed handover, and of a node's failed join.
	handoverAfter time.Duration
	joinAfter     map[quorum.NodeID]time.Duration
	// candidate has been a better designated leader than the current one since candidateSince.
	candidate      quorum.NodeID
	candidateSince time.Duration
	suppressions   []Suppression
	blockedMoves   []BlockedMove
	// work is counted since the last measurement, which gave the rates.
	work                     int
	workRate, latestWorkRate float64
}

// Planner plans the shards that one node leads.
type Planner struct {
	self       quorum.NodeID
	mechanisms Mechanisms
	monitor    *health.Monitor
	clusterMap *placement.Map
	// cellNodes lists the active nodes of this node's cell.
	cellNodes []quorum.NodeID

	now          time.Duration
	shared       sharedInputs
	budget       budget
	survey       latencySurvey
	load         loadTracker
	shards       map[quorum.ShardID]*shardState
	histories    map[quorum.ShardID]changeHistory
	actionCounts [Handover + 1][triggerCount]uint64

	memberScratch []member
	nodeScratch   []quorum.NodeID
}

// New returns a planner that does nothing until SetMap.
func New(self quorum.NodeID, mechanisms Mechanisms, monitor *health.Monitor) *Planner {
	return &Planner{
		self: self, mechanisms: mechanisms, monitor: monitor,
		survey: latencySurvey{clientRoundTrips: map[quorum.NodeID]time.Duration{}},
		load:   loadTracker{capacityShare: 1, logs: map[quorum.ShardID]logProgress{}, own: health.Load{FreeBytes: math.MaxInt64}},
		shards: map[quorum.ShardID]*shardState{}, histories: map[quorum.ShardID]changeHistory{},
	}
}

// SetMap sets the cluster map.
func (p *Planner) SetMap(clusterMap *placement.Map) {
	p.noteMapMoves(clusterMap)
	p.monitor.SetDowntimeLimit(clusterMap.RebuildDelay)
	p.clusterMap, p.cellNodes = clusterMap, p.cellNodes[:0]
	own := clusterMap.FindNode(p.self)
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; own != nil && node.Cell == own.Cell && node.State == placement.Active {
			p.cellNodes = append(p.cellNodes, node.ID)
		}
	}
}

func (p *Planner) hasShard(id quorum.ShardID) bool {
	return p.clusterMap != nil && int(id) < len(p.clusterMap.Shards)
}

// BeginRound precedes the calls of Plan. It reports whether an input of all shards has changed.
// If not, Plan is needed only for the shards that had input, and at GetRecheckTime.
func (p *Planner) BeginRound(now time.Duration, changesInFlight int) (affectsAll bool) {
	p.now = now
	p.budget.beginRound(now, changesInFlight)
	p.surveyLatencies()
	p.measureLoad()
	previous := p.shared
	p.shared = sharedInputs{p.monitor.GetGeneration(), p.survey.generation, p.clusterMap}
	return p.shared != previous
}

// GetRecheckTime returns when a shard needs Plan again if no input changes.
func (p *Planner) GetRecheckTime(id quorum.ShardID) time.Duration {
	if state := p.shards[id]; state != nil {
		return state.recheckAt
	}
	return 0
}

// ForgetShard records that this node no longer leads a shard.
func (p *Planner) ForgetShard(id quorum.ShardID) {
	if state := p.shards[id]; state != nil {
		delete(p.shards, id)
		p.load.working = slices.DeleteFunc(p.load.working, func(working *shardState) bool { return working == state })
	}
}

// Plan returns the next step for a led shard that has no change in flight. It retains no part of shard.
func (p *Planner) Plan(shard *ShardView) Action {
	if !p.hasShard(shard.ID) {
		return Action{}
	}
	state := p.shards[shard.ID]
	if state == nil {
		state = &shardState{leadingSince: p.now, firstEpoch: shard.Table.Epoch, workRate: p.getWorkRate(shard.ID)}
		if p.shards[shard.ID] = state; state.workRate > 0 {
			p.load.working = append(p.load.working, state)
		}
	}
	inputs := p.buildInputs(shard)
	if state.latencyGeneration != p.survey.generation || state.work > 0 && p.load.overloadedSince > 0 {
		// The offset spreads thousands of shards over several rounds.
		state.recheckAt = min(state.recheckAt, p.now+time.Duration(mixHash(shard.ID, p.self)%uint64(retryInterval)))
	}
	if inputs == state.inputs && p.now < state.recheckAt {
		return Action{}
	}
	state.inputs, state.latencyGeneration, state.recheckAt, state.suppressions = inputs, p.survey.generation, Never, nil
	state.blockedMoves = nil
	plan := p.preparePlan(shard, state)
	action := plan.chooseAction()
	if action.Kind != None {
		plan.attributeAction(&action)
	}
	p.actionCounts[action.Kind][action.trigger]++
	return action
}

func (p *Planner) buildInputs(shard *ShardView) planInputs {
	inputs := planInputs{epoch: shard.Table.Epoch, healthGeneration: p.monitor.GetGeneration(), clusterMap: p.clusterMap, eligible: shard.Policy.Eligible}
	for index, ready := range shard.Ready {
		inputs.ready |= quorum.Set(countIf(ready)) << index
	}
	return inputs
}
