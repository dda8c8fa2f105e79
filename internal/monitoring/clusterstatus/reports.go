// Package clusterstatus merges the nodes' reports into the status of the cluster, and
// decides whether maintenance is safe. It does no I/O.
//
// A missing report is no evidence. What only a silent node could have reported is marked
// as unknown or partial, never as zero, healthy or unchanged, and fails CheckMaintenance.
package clusterstatus

import (
	"cmp"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

// Report is one node's answer to a status query. It has either Status or Error.
type Report struct {
	Node   placement.Node
	Status *wqkvv1.NodeStatus
	Error  error
}

// View contains the reports of all nodes of a cluster map.
type View struct {
	clusterMap *placement.Map
	reports    []Report
	// shards is indexed by shard.
	shards []shardView
}

type shardView struct {
	// status is the most authoritative report, or nil if no replica reported.
	status *wqkvv1.ShardStatus
	// reporter is the node that sent status.
	reporter *wqkvv1.NodeInfo
	// namedLeaders lists the nodes that replicas take for the leader.
	namedLeaders []string
}

// Merge selects the most authoritative report of each shard.
func Merge(clusterMap *placement.Map, reports []Report) *View {
	view := &View{clusterMap, reports, make([]shardView, len(clusterMap.Shards))}
	for _, report := range reports {
		for _, status := range report.Status.GetShards() {
			if int(status.Shard) >= len(view.shards) {
				continue
			}
			shard := &view.shards[status.Shard]
			shard.namedLeaders = append(shard.namedLeaders, status.Leader)
			if candidate := (shardView{status: status, reporter: report.Status.Info}); shard.status == nil || candidate.compareAuthority(shard) > 0 {
				shard.status, shard.reporter = candidate.status, candidate.reporter
			}
		}
	}
	return view
}

func (s *shardView) isFromLeader() bool { return s.status.Leader == s.reporter.Name }

// compareAuthority ranks the leader of the newest term first, and then the newest table.
func (s *shardView) compareAuthority(other *shardView) int {
	switch {
	case s.isFromLeader() && other.isFromLeader():
		return cmp.Compare(s.status.Term, other.status.Term)
	case LeadsQuorum(s.status):
		return 1
	case LeadsQuorum(other.status):
		return -1
	}
	return cmp.Or(cmp.Compare(s.status.Epoch, other.status.Epoch), cmp.Compare(s.status.CommitIndex, other.status.CommitIndex))
}

// FindCellsNotServing returns the cells of the intended and previous members of each shard that no serving leader has reported.
func (v *View) FindCellsNotServing() map[int]bool {
	cells := map[int]bool{}
	for index, shard := range v.shards {
		if !shard.status.GetServing() {
			for _, id := range slices.Concat(v.clusterMap.Shards[index].Members, v.clusterMap.Shards[index].Previous) {
				cells[v.clusterMap.FindNode(id).Cell] = true
			}
		}
	}
	return cells
}

// CountDependentShards counts the shards that may still need the named node. A shard is
// known not to only if a leader with a quorum and the current map has committed a table without it,
// and its successors have its archive files.
func (v *View) CountDependentShards(name string) int {
	count := 0
	for _, shard := range v.shards {
		if !LeadsQuorum(shard.status) || shard.status.Changing || shard.reporter.MapVersion < v.clusterMap.Version || HasMember(shard.status, name) ||
			NeedsArchiveOf(shard.status, name) {
			count++
		}
	}
	return count
}

// NeedsArchiveOf reports that the shard's files could have fewer copies than before if the named node, which is no member, were gone.
func NeedsArchiveOf(status *wqkvv1.ShardStatus, name string) bool {
	return status.LacksArchiveCopies && (!status.HasWorkingArchiveCopies || slices.Contains(status.NeededFormerMembers, name))
}

// LeadsQuorum reports whether status is from a leader that reaches a write quorum, whether or not it admits clients.
func LeadsQuorum(status *wqkvv1.ShardStatus) bool {
	return status.GetLeadsQuorum() || status.GetServing()
}

// HasMember reports whether the shard's vote table names the node.
func HasMember(status *wqkvv1.ShardStatus, name string) bool {
	return slices.ContainsFunc(status.GetMembers(), func(member *wqkvv1.Member) bool { return member.Node == name })
}
