package clusterstatus

// A verdict of down says that one node hears nothing from another, which a crash and a cut link both cause.
// They differ in the status query: a node that answers it runs, and a machine that refuses the connection has no such process.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/health"
)

// The values of NodeSummary.Reach.
const (
	CutOff      = "cut off"
	Unreachable = "unreachable"
)

// minCutSeconds exceeds the time in which a node that has started or resumed hears its peers.
const minCutSeconds = 1

// link is a pair of node names in ascending order.
type link [2]string

func newLink(a, b string) link { return link{min(a, b), max(a, b)} }

// isSilence reports an error without any answer from the node's machine.
func isSilence(err error) bool {
	return connect.CodeOf(err) == connect.CodeDeadlineExceeded || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// addConnectivity sets the nodes' Reach and UnheardPeers, and the partitions. It needs the nodes' LeaderCount.
func (v *View) addConnectivity(summary *wqkvv1.ClusterStatus, nodes nodeIndex) {
	isCut := map[link]bool{} // has every link between two nodes that answered
	for _, report := range v.reports {
		node := nodes[report.Node.Name]
		if node.Health == Down && isSilence(report.Error) {
			node.Reach = Unreachable
		}
		for _, verdict := range report.Status.GetPeers() {
			if peer := nodes[verdict.Node]; peer == nil || peer == node || peer.StatusError != "" {
				continue
			}
			isUnheard := health.Verdict{Cause: verdict.Cause}.IsSilent() && verdict.FaultySeconds >= minCutSeconds
			if isUnheard {
				node.UnheardPeers = append(node.UnheardPeers, verdict.Node)
			}
			isCut[newLink(node.Name, verdict.Node)] = isCut[newLink(node.Name, verdict.Node)] || isUnheard
		}
		slices.SortFunc(node.UnheardPeers, compareNames)
	}
	for name := range collectCutNodes(summary) {
		if nodes[name].Health == Down && nodes[name].DiskError == "" {
			nodes[name].Reach = CutOff
		}
	}
	summary.Partitions = findPartitions(isCut, nodes)
}

// collectCutNodes returns the nodes at either end of a cut link.
func collectCutNodes(status *wqkvv1.ClusterStatus) map[string]bool {
	names := map[string]bool{}
	for _, node := range status.Nodes {
		for _, peer := range node.UnheardPeers {
			names[node.Name] = true
			names[peer] = true
		}
	}
	return names
}

// findPartitions returns the connected components that a cut link separates. Two cells can also lack a link because
// the nodes at its ends are down, which is no split.
func findPartitions(isCut map[link]bool, nodes nodeIndex) (partitions []*wqkvv1.Partition) {
	neighbors := map[string][]string{}
	for ends, cut := range isCut {
		if !cut {
			neighbors[ends[0]] = append(neighbors[ends[0]], ends[1])
			neighbors[ends[1]] = append(neighbors[ends[1]], ends[0])
		}
	}
	components := map[string]*wqkvv1.Partition{}
	findComponent := func(start string) *wqkvv1.Partition {
		if components[start] != nil {
			return components[start]
		}
		component := &wqkvv1.Partition{Nodes: []string{start}}
		components[start] = component
		for index := 0; index < len(component.Nodes); index++ {
			component.ServingShardCount += nodes[component.Nodes[index]].LeaderCount
			for _, name := range neighbors[component.Nodes[index]] {
				if components[name] == nil {
					components[name] = component
					component.Nodes = append(component.Nodes, name)
				}
			}
		}
		slices.SortFunc(component.Nodes, compareNames)
		return component
	}
	separated := map[*wqkvv1.Partition]bool{}
	for ends := range isCut {
		if findComponent(ends[0]) != findComponent(ends[1]) {
			separated[components[ends[0]]] = true
			separated[components[ends[1]]] = true
		}
	}
	return slices.SortedFunc(maps.Keys(separated), func(a, b *wqkvv1.Partition) int {
		return cmp.Or(cmp.Compare(len(b.Nodes), len(a.Nodes)), compareNames(a.Nodes[0], b.Nodes[0]))
	})
}

// FormatHealth returns the node's health, or what is known in place of down.
func FormatHealth(node *wqkvv1.NodeSummary) string { return cmp.Or(node.Reach, node.Health) }

// mayServeUnheard reports that the node may be serving clients although it did not answer.
func mayServeUnheard(node *wqkvv1.NodeSummary) bool {
	return node.Reach == Unreachable || node.Health == Unknown
}

// ListNetworkWarnings says who reaches whom, unless every node reaches every other that runs.
func ListNetworkWarnings(status *wqkvv1.ClusterStatus) (warnings []string) {
	var groups []string
	partitionIndexes := map[string]int{}
	for index, partition := range status.Partitions {
		groups = append(groups, fmt.Sprintf("%s (serving %d shards)", joinNames(partition.Nodes), partition.ServingShardCount))
		for _, name := range partition.Nodes {
			partitionIndexes[name] = index
		}
	}
	if len(groups) > 0 {
		warnings = append(warnings, fmt.Sprintf("The network is split into %d groups with no working link between them: %s.", len(groups), joinClauses(groups)))
	}
	if cuts := describeCutLinks(status, partitionIndexes); len(cuts) > 0 {
		warnings = append(warnings, fmt.Sprintf("Cut links: %s.", joinClauses(cuts)))
	}
	var answered, unreachable []string
	for _, node := range status.Nodes {
		if node.StatusError == "" {
			answered = append(answered, node.Name)
		} else if node.Reach == Unreachable {
			unreachable = append(unreachable, node.Name)
		}
	}
	if len(unreachable) > 0 {
		warnings = append(warnings, fmt.Sprintf("This is the view of %s, which cannot reach %s: those may be stopped, or running behind a network split.",
			joinNames(answered), joinNames(unreachable)))
	}
	return warnings
}

// describeCutLinks describes the cut links within each partition. A link that is cut both ways is listed under the node with more of them.
func describeCutLinks(status *wqkvv1.ClusterStatus, partitionIndexes map[string]int) (clauses []string) {
	nodes := indexNodes(status.Nodes)
	for _, node := range status.Nodes {
		var bothWays, oneWay []string
		for _, name := range node.UnheardPeers {
			switch peer := nodes[name]; {
			case partitionIndexes[name] != partitionIndexes[node.Name]:
			case !slices.Contains(peer.UnheardPeers, node.Name):
				oneWay = append(oneWay, name)
			case cmp.Or(cmp.Compare(len(peer.UnheardPeers), len(node.UnheardPeers)), CompareNames(node, peer)) < 0:
				bothWays = append(bothWays, name)
			}
		}
		if len(bothWays) > 0 {
			clauses = append(clauses, fmt.Sprintf("between %s and %s", node.Name, joinNames(bothWays)))
		}
		if len(oneWay) > 0 {
			clauses = append(clauses, fmt.Sprintf("from %s to %s", joinNames(oneWay), node.Name))
		}
	}
	return clauses
}

func joinClauses(clauses []string) string {
	if len(clauses) > maxNamedNodes {
		return fmt.Sprintf("%s; and %d more", strings.Join(clauses[:maxNamedNodes], "; "), len(clauses)-maxNamedNodes)
	}
	return strings.Join(clauses, "; ")
}
