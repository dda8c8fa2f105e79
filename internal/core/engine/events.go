package engine

import (
	"fmt"
	"maps"
	"time"

	"bunting.example/wqkv/internal/core/event"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// eventState lets the engine derive events by comparing state with what it last observed,
// so that no path through a replica or the monitor can change that state without an event.
type eventState struct {
	history event.History
	// faults has an entry for each node that was not Healthy when last observed.
	faults      map[quorum.NodeID]observedFault
	hasRollback bool
}

type observedFault struct {
	state health.State
	// startedAt is when the node was last Healthy.
	startedAt time.Duration
}

type observedShard struct {
	// leader is the last known leader. It remains while the shard has none.
	leader             quorum.NodeID
	isLeader, isHalted bool
	// change is recorded once the table of changeEpoch is committed. changeEpoch is 0 if none is pending.
	change      event.Event
	changeEpoch uint64
}

// GetEvents returns the node's history, set to the current time. It is valid for this iteration.
func (e *Engine) GetEvents() *event.History {
	e.events.history.SetTime(e.now.Monotonic, e.now.UnixMs)
	return &e.events.history
}

func (e *Engine) observeShard(hosted *hostedShard) {
	observed := &hosted.observed
	if hosted.IsLeader() && !observed.isLeader {
		e.GetEvents().RecordShardEvent(hosted.GetShard(), e.explainElection(hosted))
		if hosted.HasRequestedChange() {
			hosted.deferUntilCommitted(hosted.requestedChange)
		}
	}
	if hosted.IsHalted() && !observed.isHalted && e.shutdownBatch == 0 {
		e.GetEvents().RecordShardEvent(hosted.GetShard(), event.Event{Kind: event.ReplicaStopped, Node: e.self, Detail: hosted.GetStatus().HaltReason})
	}
	if observed.changeEpoch != 0 && !hosted.IsChanging() {
		// A later leader may have discarded the change.
		if table, _, _ := hosted.GetTable(); table.Epoch == observed.changeEpoch {
			e.GetEvents().RecordShardEvent(hosted.GetShard(), observed.change)
		}
		observed.changeEpoch = 0
	}
	observed.isLeader, observed.isHalted = hosted.IsLeader(), hosted.IsHalted()
	if leader := hosted.GetLeader(); leader != 0 {
		observed.leader = leader
	}
}

func (s *hostedShard) hasUnobservedLeader() bool {
	return s.observed.leader != s.GetLeader() || s.observed.isLeader != s.IsLeader()
}

func (e *Engine) explainElection(hosted *hostedShard) event.Event {
	previous := hosted.observed.leader
	elected := event.Event{Kind: event.LeaderElected, Node: previous}
	switch verdict, known := e.monitor.GetVerdict(previous), e.findPeer(previous); {
	case known == nil:
		elected.Node, elected.Detail = 0, "the shard had no leader"
	case known.flags&shuttingDownFlag != 0:
		elected.Detail = e.getNodeName(previous) + " is shutting down"
	case verdict.State != health.Healthy:
		elected.Detail = e.getNodeName(previous) + " is " + verdict.Describe()
	case hosted.WasHandedOver():
		elected.Node, elected.Detail = 0, "the previous leader handed over"
	default:
		elected.Detail = e.getNodeName(previous) + " stalled, restarted or stepped down"
	}
	return elected
}

// observeHealth omits the peers that this node no longer needs: they stop their heartbeats without any fault.
func (e *Engine) observeHealth() {
	maps.DeleteFunc(e.events.faults, func(id quorum.NodeID, _ observedFault) bool { return id != e.self && e.findPeer(id) == nil })
	e.observeVerdict(e.self)
	for _, known := range e.peerList {
		if known.isNeeded {
			e.observeVerdict(known.id)
		}
	}
}

func (e *Engine) observeVerdict(id quorum.NodeID) {
	verdict := e.monitor.GetVerdict(id)
	fault, wasFaulty := e.events.faults[id]
	kind := event.NodeFaulty
	switch {
	case verdict.State == fault.state:
		return
	case verdict.State == health.Healthy:
		kind = event.NodeHealthy
		delete(e.events.faults, id)
	case wasFaulty:
		e.events.faults[id] = observedFault{verdict.State, fault.startedAt}
	default:
		e.events.faults[id] = observedFault{verdict.State, verdict.Since}
	}
	e.GetEvents().RecordNodeEvent(event.Event{Kind: kind, Node: id, Detail: e.getNodeName(id) + " is " + verdict.Describe()})
}

func (e *Engine) getPeerStatus(id quorum.NodeID) PeerStatus {
	status := PeerStatus{Node: id, Verdict: e.monitor.GetVerdict(id)}
	status.RemainingProbation = max(status.Verdict.ProbationEnd-e.now.Monotonic, 0)
	if fault, isObserved := e.events.faults[id]; isObserved {
		status.FaultDuration = e.now.Monotonic - fault.startedAt
	} else if status.Verdict.State != health.Healthy {
		status.FaultDuration = e.now.Monotonic - status.Verdict.Since
	}
	return status
}

// recordDiskRollback records the first evidence only.
func (e *Engine) recordDiskRollback(evidence string) {
	if !e.events.hasRollback {
		e.events.hasRollback = true
		e.GetEvents().RecordNodeEvent(event.Event{Kind: event.DiskRollback, Node: e.self, Detail: "the data directory " + evidence})
	}
}

// recordAction records an action that was planned for view, and that hosted accepted or refused with err.
func (e *Engine) recordAction(hosted *hostedShard, view *planner.ShardView, action planner.Action, err error) {
	buildEvent := func(kind event.Kind) event.Event {
		return event.Event{Kind: kind, Node: action.CauseNode, Detail: action.Cause}
	}
	switch {
	case err != nil:
		e.GetEvents().RecordShardEvent(view.ID, event.Event{Kind: event.PlanRefused, Node: action.CauseNode, Detail: fmt.Sprintf("%s: %v", action.Cause, err)})
	case action.Kind == planner.Handover:
		e.GetEvents().RecordShardEvent(view.ID, buildEvent(event.HandoverStarted))
	case len(action.Table.Members) == len(view.Table.Members):
		hosted.deferUntilCommitted(buildEvent(event.VotesChanged))
	default:
		hosted.deferUntilCommitted(buildEvent(event.MembersChanged))
	}
}

// deferUntilCommitted attaches change to the table that was just proposed. In an outage it may never commit.
func (s *hostedShard) deferUntilCommitted(change event.Event) {
	table, _, _ := s.GetTable()
	s.observed.change, s.observed.changeEpoch = change, table.Epoch
}

func (e *Engine) getNodeName(id quorum.NodeID) string {
	if e.clusterMap != nil && e.clusterMap.FindNode(id) != nil {
		return e.clusterMap.FindNode(id).Name
	}
	return fmt.Sprintf("%x", uint64(id))
}
