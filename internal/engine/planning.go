package engine

import (
	"fmt"

	"bunting.example/wqkv/internal/health"
	"bunting.example/wqkv/internal/planner"
	"bunting.example/wqkv/internal/quorum"
)

// planShards lets the planner move the votes, leadership and replicas of the shards that this node leads.
func (e *Engine) planShards() {
	if e.clusterMap == nil || e.shuttingDown {
		return
	}
	changesInFlight := 0
	for _, hosted := range e.shardList {
		if hosted.IsLeader() && hosted.IsChanging() {
			changesInFlight++
		}
	}
	e.planner.BeginRound(e.now.Monotonic, changesInFlight)
	view := &e.scratch.view
	for _, hosted := range e.shardList {
		if !hosted.IsLeader() || hosted.IsChanging() || !hosted.HasCommittedInTerm() {
			continue
		}
		view.ID, view.LacksCapacity, view.Ready = hosted.GetShard(), !hosted.HasCapacity(), view.Ready[:0]
		view.Table, view.Manual, view.TableAge = hosted.GetTable()
		for _, member := range view.Table.Members {
			view.Ready = append(view.Ready, hosted.IsReady(member.Node))
		}
		// A refused action is planned again in the next round.
		switch action := e.planner.Plan(view); action.Kind {
		case planner.Reweight:
			_, _ = hosted.Reweight(action.Table, action.Reason, false)
		case planner.Handover:
			_ = hosted.HandOverTo(action.Target)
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
	return target.Reweight(table, "set by an operator", true)
}
