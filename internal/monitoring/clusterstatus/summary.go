package clusterstatus

import (
	"slices"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// Summarize returns the cluster's status without its Settings.
func (v *View) Summarize(includeShards bool) *wqkvv1.ClusterStatus {
	summary := &wqkvv1.ClusterStatus{
		ClusterName: v.clusterMap.ClusterName, ClusterId: v.clusterMap.ClusterID, MapVersion: v.clusterMap.Version, Nodes: v.summarizeNodes(),
		ProtocolVersion: uint32(v.clusterMap.ProtocolVersion), ApiVersion: uint32(v.clusterMap.GetAPIVersion()),
		ReadOnly: v.clusterMap.IsReadOnly, HasCriticalZones: true,
	}
	summary.Load, summary.Events = sumLoads(summary.Nodes), v.mergeEvents()
	nodes := indexNodes(summary.Nodes)
	nodes.addSuppressions(v.reports)
	for index := range v.shards {
		shard, status := uint32(index), v.describeShard(index)
		if !status.Serving {
			summary.ShardsNotServing = append(summary.ShardsNotServing, shard)
			if status.Restoring {
				summary.ShardsRestoring = append(summary.ShardsRestoring, shard)
			} else if v.mayServeUnobserved(status, nodes) {
				summary.ShardsUnknown = append(summary.ShardsUnknown, shard)
			}
		}
		if status.ReportedBy == "" {
			summary.ShardsWithoutReport = append(summary.ShardsWithoutReport, shard)
		} else if v.isMoving(status, nodes) {
			summary.ShardsMoving = append(summary.ShardsMoving, shard)
		}
		if IsBelowMargin(status, v.clusterMap.Settings, nodes.isWorking) {
			summary.ShardsBelowMargin = append(summary.ShardsBelowMargin, shard)
		}
		if quorum.ShardID(shard) != quorum.SystemShard {
			summary.KeyCount += status.KeyCount
			summary.Payments = sumPayments(summary.Payments, status.Payments)
			summary.KeyCountIsPartial = summary.KeyCountIsPartial || !status.Serving
		}
		addShardArchive(summary, status)
		nodes.countAssignments(status)
		if includeShards {
			summary.Shards = append(summary.Shards, status)
		}
	}
	v.addConnectivity(summary, nodes)
	v.addHotKeys(summary)
	summary.BlockedMoves = v.mergeBlockedMoves(summary.ShardsMoving)
	summary.CriticalZones = v.mergeCriticalZones(nodes)
	summary.UnavailableFiles = v.mergeUnavailableFiles()
	summary.AllShardsServing = len(summary.ShardsNotServing) == 0
	for index, report := range v.reports {
		node := summary.Nodes[index]
		node.IsDrained = report.Node.State == placement.Draining && node.ReplicaCount == 0 && len(summary.ShardsUnknown) == 0
		if report.Error == nil {
			node.MissingCount = node.ReplicaCount - min(report.Status.ReplicaCount, node.ReplicaCount)
		}
	}
	return summary
}

// describeShard returns what the reports establish about a shard.
func (v *View) describeShard(index int) *wqkvv1.ShardStatus {
	status := &wqkvv1.ShardStatus{Shard: uint32(index)}
	if shard := v.shards[index]; shard.status != nil {
		status = proto.CloneOf(shard.status)
		status.ReportedBy = shard.reporter.Name
		if !status.Serving {
			// The replica may name a dead leader, and may have applied only part of the log.
			status.Leader, status.KeyCount, status.Payments = "", 0, nil
		}
	}
	for _, id := range v.clusterMap.Shards[index].Members {
		status.IntendedMembers = append(status.IntendedMembers, v.clusterMap.FindNode(id).Name)
	}
	return status
}

// mayServeUnobserved reports whether a shard without a serving leader's report may have one among the silent nodes.
func (v *View) mayServeUnobserved(status *wqkvv1.ShardStatus, nodes nodeIndex) bool {
	isSilent := func(name string) bool { return nodes[name].GetStatusError() != "" }
	isUnconfirmed := func(name string) bool { return isSilent(name) && nodes[name].Health != Down }
	return SumVotes(status.Members, isSilent) >= status.WriteThreshold || slices.ContainsFunc(v.shards[status.Shard].namedLeaders, isUnconfirmed)
}

// SumVotes returns the votes of the members for which isCounted is true.
func SumVotes(members []*wqkvv1.Member, isCounted func(name string) bool) (votes uint32) {
	for _, member := range members {
		if isCounted(member.Node) {
			votes += member.Votes
		}
	}
	return votes
}

// selectWorkingMembers returns the table of the members that are on working nodes and, if the shard serves, caught up.
func selectWorkingMembers(status *wqkvv1.ShardStatus, members []*wqkvv1.Member, writeThreshold uint32, isWorking func(name string) bool) quorum.Table {
	table := quorum.Table{WriteThreshold: int(writeThreshold)}
	for _, member := range members {
		if isWorking(member.Node) && (!status.Serving || slices.Contains(status.Ready, member.Node)) {
			table.Members = append(table.Members, quorum.Member{Votes: int(member.Votes)})
		}
	}
	return table
}

// IsBelowMargin applies the failure margin of the vote policy to the voters that are caught up, have the archive, and are on working nodes.
func IsBelowMargin(status *wqkvv1.ShardStatus, settings placement.Settings, isWorking func(name string) bool) bool {
	// A keeper is slow by definition, and the leader names only one that answers.
	isCounted := func(name string) bool { return isWorking(name) && hasArchive(status, name, nil) }
	working := selectWorkingMembers(status, status.Members, status.WriteThreshold, isCounted)
	degradedCount := len(status.Members) - len(working.Members)
	return len(working.Members) == 0 || planner.ComputeFailureMargin(working) < planner.ComputeRequiredMargin(settings, degradedCount)
}

// isMoving reports whether the shard's members are still to change. A substitute for a
// node that is not healthy is no move: it stays for as long as that node's fault lasts.
func (v *View) isMoving(status *wqkvv1.ShardStatus, nodes nodeIndex) bool {
	isLeaving := func(member *wqkvv1.Member) bool { return nodes[member.Node].GetState() != placement.Active.String() }
	isAwaited := func(name string) bool { return nodes[name].GetHealth() == Healthy && !HasMember(status, name) }
	return len(status.Members) != len(status.IntendedMembers) || status.LacksArchiveCopies ||
		slices.ContainsFunc(status.Members, isLeaving) || slices.ContainsFunc(status.IntendedMembers, isAwaited)
}
