package clusterstatus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

// The values of NodeSummary.Health. All but Unknown are the names of a health.State.
const (
	Healthy = "healthy"
	Limited = "limited"
	Slow    = "slow"
	Down    = "down"
	// Unknown: the node did not answer, and no peer that answered finds it faulty.
	Unknown = "unknown"
)

// healthOrder lists the verdicts from best to worst.
var healthOrder = []string{Healthy, Limited, Slow, Down}

type nodeIndex map[string]*wqkvv1.NodeSummary

func indexNodes(summaries []*wqkvv1.NodeSummary) nodeIndex {
	nodes := nodeIndex{}
	for _, node := range summaries {
		nodes[node.Name] = node
	}
	return nodes
}

// isWorking reports whether the node answered, is healthy and can flush.
func (nodes nodeIndex) isWorking(name string) bool {
	node := nodes[name]
	return node.GetHealth() == Healthy && node.StatusError == "" && node.DiskError == ""
}

func (nodes nodeIndex) countAssignments(status *wqkvv1.ShardStatus) {
	if leader := nodes[status.Leader]; leader != nil {
		leader.LeaderCount++
	}
	for _, member := range status.Members {
		if node := nodes[member.Node]; node != nil {
			node.ReplicaCount++
			node.Votes += member.Votes
		}
	}
}

// summarizeNodes returns summaries that are parallel to v.reports.
func (v *View) summarizeNodes() []*wqkvv1.NodeSummary {
	peerVerdicts, ownVerdicts := map[string][]*wqkvv1.PeerHealth{}, map[string][]*wqkvv1.PeerHealth{}
	for _, report := range v.reports {
		for _, verdict := range report.Status.GetPeers() {
			if verdict.Node == report.Node.Name {
				ownVerdicts[verdict.Node] = append(ownVerdicts[verdict.Node], verdict)
			} else {
				peerVerdicts[verdict.Node] = append(peerVerdicts[verdict.Node], verdict)
			}
		}
	}
	summaries := make([]*wqkvv1.NodeSummary, len(v.reports))
	for index, report := range v.reports {
		verdicts := peerVerdicts[report.Node.Name]
		if len(verdicts) == 0 {
			verdicts = ownVerdicts[report.Node.Name]
		}
		summaries[index] = summarizeNode(report, verdicts)
	}
	return summaries
}

func summarizeNode(report Report, verdicts []*wqkvv1.PeerHealth) *wqkvv1.NodeSummary {
	node, status := report.Node, report.Status
	summary := &wqkvv1.NodeSummary{
		Name: node.Name, Address: node.Address, Zone: node.Zone, Machine: node.Machine,
		Capacity: uint32(node.Capacity), Cell: uint32(node.Cell), State: node.State.String(), Health: Healthy,
		RecoveringCount: status.GetRecoveringCount(), LostStateCount: status.GetLostStateCount(),
		HaltedCount: status.GetHaltedCount(), HaltReason: status.GetHaltReason(), AwaitedVoters: status.GetAwaitedVoters(),
		DiskError: status.GetDiskError(), ResourceLimit: status.GetResourceLimit(), MapVersion: status.GetInfo().GetMapVersion(), Load: status.GetLoad(),
		Archive: status.GetArchive(), Disk: status.GetDisk(),
	}
	if info := status.GetInfo(); info != nil {
		summary.BinaryVersion, summary.MaxProtocolVersion = info.BinaryVersion, info.MaxProtocolVersion
	}
	if len(verdicts) > 0 {
		// The median keeps one observer with a bad link from deciding.
		median := findMedian(verdicts, func(verdict *wqkvv1.PeerHealth) int { return slices.Index(healthOrder, verdict.Health) })
		summary.Health, summary.Cause = median.Health, median.Cause
		if median.Health != Healthy {
			faulty := slices.DeleteFunc(slices.Clone(verdicts), func(verdict *wqkvv1.PeerHealth) bool { return verdict.Health == Healthy })
			summary.FaultySeconds = findMedian(faulty, (*wqkvv1.PeerHealth).GetFaultySeconds).FaultySeconds
		}
		if median.Probation {
			summary.Cause = cmp.Or(median.Cause, "on probation")
			summary.ProbationSeconds = findMedian(verdicts, (*wqkvv1.PeerHealth).GetProbationSeconds).ProbationSeconds
			// The peers also wait for the node's own probation.
			for _, own := range status.GetPeers() {
				if own.Node == node.Name {
					summary.ProbationSeconds = max(summary.ProbationSeconds, own.ProbationSeconds)
				}
			}
		}
	}
	if report.Error != nil {
		summary.StatusError = report.Error.Error()
		summary.AwaitsAdmission = errors.Is(report.Error, ErrAwaitsAdmission)
		if summary.Health == Healthy {
			summary.Health, summary.Cause = Unknown, ""
		}
	}
	// The latencies in a verdict of down predate the fault.
	verdicts = slices.DeleteFunc(verdicts, func(verdict *wqkvv1.PeerHealth) bool { return verdict.Health == Down })
	if len(verdicts) > 0 && summary.Health != Down && summary.Health != Unknown {
		summary.RoundTripMs = findMedian(verdicts, (*wqkvv1.PeerHealth).GetRoundTripMs).RoundTripMs
		summary.FlushMs = findMedian(verdicts, (*wqkvv1.PeerHealth).GetFlushMs).FlushMs
	}
	return summary
}

// findMedian sorts verdicts by key and returns the lower median.
func findMedian[Key cmp.Ordered](verdicts []*wqkvv1.PeerHealth, getKey func(*wqkvv1.PeerHealth) Key) *wqkvv1.PeerHealth {
	slices.SortFunc(verdicts, func(a, b *wqkvv1.PeerHealth) int { return cmp.Compare(getKey(a), getKey(b)) })
	return verdicts[(len(verdicts)-1)/2]
}

// DescribeNode returns the notes on a node for operators, or "" if there are none.
func DescribeNode(node *wqkvv1.NodeSummary) string {
	notes := []string{describeCause(node), node.DiskError, node.ResourceLimit, node.StatusError}
	if len(node.UnheardPeers) > 0 {
		notes = append(notes, "hears nothing from "+joinNames(node.UnheardPeers))
	}
	if node.IsDrained {
		notes = slices.Insert(notes, 0, "drained")
	} else if node.State != placement.Active.String() {
		notes = slices.Insert(notes, 0, node.State)
	}
	notes = slices.Concat(notes, describeSuppressions(node), describeRecovery(node), describeDisk(node), []string{node.HaltReason})
	return strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
}

// describeRecovery lists the counts of the node's replicas that are not current.
func describeRecovery(node *wqkvv1.NodeSummary) (notes []string) {
	for _, entry := range []struct {
		count     uint32
		condition string
	}{{node.RecoveringCount, "recovering"}, {node.LostStateCount, "with lost state"}, {node.MissingCount, "missing"}, {node.HaltedCount, "halted"}} {
		if entry.count > 0 {
			notes = append(notes, fmt.Sprintf("%d replicas %s", entry.count, entry.condition))
		}
	}
	return notes
}
