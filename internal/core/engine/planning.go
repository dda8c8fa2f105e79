package engine

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/event"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// planningState is what the engine tracks of one shard for the planner.
type planningState struct {
	isQueuedForPlanning, isLed bool
	// lackedFastQuorum is from the last plan. It spares the inputs of other shards that question.
	lackedFastQuorum bool
	// requestedChange describes the result of the last PlanFastTable.
	requestedChange event.Event
	// planAt is zero after an input.
	planAt time.Duration
	// repeatRemovalsAt is when the replaced members are next told that they are no members.
	repeatRemovalsAt time.Duration
	// seenTable is the newest table that the planner knows of.
	seenTable quorum.Table
	// followedLeader is the last leader other than this node.
	followedLeader quorum.NodeID
	// work is counted since the last planning round.
	work int
}

func (e *Engine) queueForPlanning(hosted *hostedShard) {
	if (!hosted.isLed || hosted.lackedFastQuorum) && hosted.IsLeader() && hosted.LacksFastQuorum() {
		e.isPlanUrgent = true // its writes wait for a new table
	}
	if hosted.planAt = 0; !hosted.isQueuedForPlanning {
		hosted.isQueuedForPlanning = true
		e.planQueue = append(e.planQueue, hosted)
	}
}

// SetResources reports the node's CPU use, and the bytes that it can add before it reaches a limit.
func (e *Engine) SetResources(busyPercent uint8, freeBytes uint64) {
	e.planner.SetResources(busyPercent, freeBytes)
}

// RecordSteal reports the share of the CPU time that the machine needed during elapsed, and that its host withheld.
func (e *Engine) RecordSteal(share float64, elapsed time.Duration) {
	if e.env.ProtocolVersion >= protocol.Version6 {
		e.monitor.RecordSteal(share, elapsed, e.now.Monotonic)
	}
}

// planShards lets the planner move the votes, leadership and replicas of the shards that this node leads.
func (e *Engine) planShards() {
	changesInFlight := 0
	for _, hosted := range e.planQueue {
		if hosted.planAt == 0 && hosted.IsLeader() && hosted.IsChanging() {
			changesInFlight++
		}
	}
	if e.planner.BeginRound(e.now.Monotonic, changesInFlight) {
		for _, hosted := range e.shardList {
			if hosted.isLed {
				e.queueForPlanning(hosted)
			}
		}
	}
	e.planQueue = slices.DeleteFunc(e.planQueue, func(hosted *hostedShard) bool {
		if e.now.Monotonic < hosted.planAt {
			return false
		}
		if e.reportShardChanges(hosted); hosted.isLed {
			hosted.planAt = e.planShard(hosted)
		}
		hosted.isQueuedForPlanning = hosted.isLed && hosted.planAt != planner.Never
		return !hosted.isQueuedForPlanning
	})
	e.isPlanUrgent = false
}

func (e *Engine) reportShardChanges(hosted *hostedShard) {
	if table, isManual, _ := hosted.GetTable(); hosted.HasData() && table.Epoch != hosted.seenTable.Epoch {
		if !isManual {
			e.planner.NoteTableChange(hosted.GetShard(), hosted.seenTable, table)
		}
		hosted.seenTable = table
	}
	if leader := hosted.GetLeader(); leader != 0 && leader != e.self {
		hosted.followedLeader = leader
	}
	e.planner.RecordAppliedIndex(hosted.GetShard(), hosted.GetAppliedIndex())
	if hosted.IsLeader() {
		e.planner.RecordWork(hosted.GetShard(), hosted.work)
	} else if hosted.isLed {
		e.planner.ForgetShard(hosted.GetShard())
	}
	hosted.isLed, hosted.work = hosted.IsLeader(), 0
}

// planShard performs the next action for a led shard, and returns when to plan it again if it has no input.
func (e *Engine) planShard(hosted *hostedShard) time.Duration {
	if e.shuttingDown || !hosted.CanChangeTable() {
		return 0
	}
	e.repeatRemovals(hosted)
	view := &e.scratch.view
	view.ID, view.Policy, view.PreviousLeader, view.DataBytes = hosted.GetShard(), hosted.GetPolicy(), hosted.followedLeader, hosted.EstimateDataBytes()
	view.Table, view.Manual, view.TableAge = hosted.GetTable()
	view.Files = hosted.GetFiles()
	view.ArchiveBytes = hosted.GetFiles().GetListedBytes()
	view.Rooms = (*archiveHost)(e)
	view.Ready, view.CatchUpDuration = view.Ready[:0], hosted.MeasureCatchUpDuration()
	view.LacksFastQuorum = hosted.LacksFastQuorum()
	hosted.lackedFastQuorum = view.LacksFastQuorum
	for _, member := range view.Table.Members {
		view.Ready = append(view.Ready, hosted.IsReady(member.Node))
	}
	// A refused action is planned again soon.
	switch action := e.planner.Plan(view); action.Kind {
	case planner.Reweight:
		_, err := hosted.Reweight(action.Table, action.Reason, false)
		e.recordAction(hosted, view, action, err)
		e.markDirty(hosted)
	case planner.Handover:
		e.recordAction(hosted, view, action, hosted.HandOverTo(action.Target))
		e.markDirty(hosted)
	}
	e.retainFaultyJoiners(view.ID)
	return e.planner.GetRecheckTime(view.ID)
}

// PlanFastTable implements replica.TablePlanner.
func (h *replicaHost) PlanFastTable(id quorum.ShardID, fastVoters []quorum.NodeID) (table quorum.Table, reason string, found bool) {
	hosted := (*Engine)(h).findShard(id)
	view := planner.ShardView{ID: id, Policy: hosted.GetPolicy()}
	view.Table, view.Manual, view.TableAge = hosted.GetTable()
	for _, member := range view.Table.Members {
		view.Ready = append(view.Ready, slices.Contains(fastVoters, member.Node))
	}
	action := h.planner.PlanFastTable(&view)
	hosted.requestedChange = event.Event{Kind: event.VotesChanged, Node: action.CauseNode, Detail: action.Cause}
	return action.Table, action.Reason, action.Kind == planner.Reweight
}

// retainFaultyJoiners keeps monitoring the faulty nodes that a move waits for. A node of another cell would otherwise
// be forgotten, look healthy, and join again. The limit keeps such nodes from making this one look isolated.
func (e *Engine) retainFaultyJoiners(id quorum.ShardID) {
	for _, blocked := range e.planner.GetBlockedMoves(id) {
		if known := e.findPeer(blocked.Node); known != nil && !known.isNeeded && e.monitor.GetVerdict(known.id).State != health.Healthy && 2*e.countDownPeers() < len(e.peerList)-1 {
			known.usedAt = e.now.Monotonic
		}
	}
}

func (e *Engine) countDownPeers() (count int) {
	for _, known := range e.peerList {
		if known.health.Down {
			count++
		}
	}
	return count
}

// repeatRemovals keeps a wiped node from awaiting a replica whose return is suppressed, which would fail its startup check.
func (e *Engine) repeatRemovals(hosted *hostedShard) {
	const interval = time.Second
	replaced := e.planner.GetReplacedMembers(hosted.GetShard())
	if len(replaced) == 0 || !isDue(&hosted.repeatRemovalsAt, e.now.Monotonic, interval) {
		return
	}
	for _, node := range replaced {
		if e.monitor.GetVerdict(node).State != health.Down {
			hosted.RepeatRemoval(node)
		}
	}
}

// Reweight starts an operator's change of votes on the shard's leader, and returns the new epoch.
func (e *Engine) Reweight(id quorum.ShardID, members []quorum.Member) (epoch uint64, err error) {
	target := e.findShard(id)
	if target == nil || !target.HasData() || e.clusterMap == nil {
		return 0, ErrNoReplica
	}
	if !target.IsLeader() {
		return 0, ErrNotLeader
	}
	current, _, _ := target.GetTable()
	for _, member := range members {
		// The map decides who is a member, so the planner would remove a replica that an operator had added.
		if node := e.clusterMap.FindNode(member.Node); node != nil && current.FindMember(member.Node) < 0 {
			return 0, fmt.Errorf("node %s is not a member of the shard: a reweight sets only the votes of the members in `wqkv shard show`, and the `wqkv node` commands move replicas", node.Name)
		}
	}
	for _, member := range current.Members {
		if node := e.clusterMap.FindNode(member.Node); node != nil && (quorum.Table{Members: members}).FindMember(member.Node) < 0 {
			return 0, fmt.Errorf("member %s is not listed: a reweight lists every member in `wqkv shard show`, with 0 for no vote", node.Name)
		}
	}
	table, err := planner.BuildTable(members, e.clusterMap, func(node quorum.NodeID) bool {
		return e.monitor.GetVerdict(node).State != health.Healthy
	})
	if err != nil {
		return 0, err
	}
	// Health comes last, so that a table that is never allowed gets the same error at any time.
	for _, member := range members {
		verdict := e.monitor.GetVerdict(member.Node)
		if member.Votes > current.GetVotes(member.Node) && (verdict.State == health.Down || verdict.State == health.Limited) {
			return 0, fmt.Errorf("node %s is %s (%s) and cannot gain votes", e.clusterMap.FindNode(member.Node).Name, verdict.State, verdict.Cause)
		}
	}
	return e.ForceTable(id, table)
}

// ForceTable is like Reweight for any valid table, whether or not policy allows it. No API exposes it; the simulator uses it.
func (e *Engine) ForceTable(id quorum.ShardID, table quorum.Table) (epoch uint64, err error) {
	target := e.findShard(id)
	if target == nil {
		return 0, ErrNoReplica
	}
	e.markDirty(target)
	const reason = "set by an operator"
	if epoch, err = target.Reweight(table, reason, true); err == nil {
		target.deferUntilCommitted(event.Event{Kind: event.VotesChanged, Detail: reason})
	}
	return epoch, err
}
