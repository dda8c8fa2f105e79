package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const (
	maxListedShards = 12
	maxNamedNodes   = 8
)

// FormatShardList returns the count and the first shards of a list.
func FormatShardList(shards []uint32) string {
	switch {
	case len(shards) == 0:
		return "none"
	case len(shards) > maxListedShards:
		return fmt.Sprintf("%d, the first being %v", len(shards), shards[:maxListedShards])
	}
	return fmt.Sprintf("%d %v", len(shards), shards)
}

// CompareNames orders shorter node names first, so that n2 precedes n10.
func CompareNames(a, b *wqkvv1.NodeSummary) int {
	return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
}

// DescribeFaultyNodes names the nodes that are not healthy or have halted replicas, the worst first, or returns "".
func DescribeFaultyNodes(status *wqkvv1.ClusterStatus) string {
	const halted = "with halted replicas"
	namesByFault := map[string][]string{}
	for _, node := range status.Nodes {
		namesByFault[node.Health] = append(namesByFault[node.Health], node.Name)
		if node.HaltedCount > 0 {
			namesByFault[halted] = append(namesByFault[halted], node.Name)
		}
	}
	var clauses []string
	for _, fault := range []string{Down, Unknown, halted, Slow, Limited} {
		if names := namesByFault[fault]; len(names) > 0 {
			clauses = append(clauses, fault+": "+joinNames(names))
		}
	}
	return strings.Join(clauses, "; ")
}

func joinNames(names []string) string {
	if len(names) > maxNamedNodes {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedNodes], ", "), len(names)-maxNamedNodes)
	}
	return strings.Join(names, ", ")
}

// FormatLeaderCount returns "?" for a silent node that may lead one of the shards in an unknown state.
func FormatLeaderCount(status *wqkvv1.ClusterStatus, node *wqkvv1.NodeSummary) string {
	if node.StatusError != "" && len(status.ShardsUnknown) > 0 {
		return "?"
	}
	return fmt.Sprint(node.LeaderCount)
}

// ListCaveats explains which parts of status are unknown.
func ListCaveats(status *wqkvv1.ClusterStatus) (caveats []string) {
	answerCount := 0
	var awaited []string
	for _, node := range status.Nodes {
		awaited = append(awaited, node.AwaitedVoters...)
		if node.StatusError == "" {
			answerCount++
		}
		if node.MapVersion > status.MapVersion && len(caveats) == 0 {
			caveats = append(caveats, fmt.Sprintf("This status uses cluster map version %d, but node %s has version %d.", status.MapVersion, node.Name, node.MapVersion))
		}
	}
	if 2*answerCount <= len(status.Nodes) {
		caveats = append(caveats, fmt.Sprintf("Only %d of %d nodes answered. The node that was asked may be cut off from the others: ask one of them too.", answerCount, len(status.Nodes)))
	}
	if admission := DescribeAdmission(status.Nodes); admission != "" {
		caveats = append(caveats, admission)
	}
	if slices.Sort(awaited); len(awaited) > 0 {
		caveats = append(caveats, fmt.Sprintf("Restarted nodes cannot show that their disks are current, so shards wait for %s. "+
			"Start these nodes, or repair their disks and links. If you cannot, no disk was rolled back, and the original of any cloned machine is off, "+
			"run `wqkv recover trust-disks --rebooted`.", joinNames(slices.Compact(awaited))))
	}
	if status.ReadOnly {
		caveats = append(caveats, "The cluster refuses new writes until `wqkv settings set read_only=false`.")
	}
	if count := len(status.ShardsRestoring); count > 0 {
		caveats = append(caveats, fmt.Sprintf("%d shards refuse clients until a restore finishes. If none is running, run `wqkv restore`, which also resumes an interrupted one.", count))
	}
	if count := len(status.ShardsUnknown); count > 0 {
		caveats = append(caveats, fmt.Sprintf("Of the shards listed as not serving, %d are in an unknown state: they may serve among the nodes that did not answer.", count))
	}
	if count := len(status.ShardsWithoutReport); count > 0 {
		caveats = append(caveats, fmt.Sprintf("No replica reported the vote tables of %d shards, so the counts of replicas, votes and moving shards omit them.", count))
	}
	if status.KeyCountIsPartial {
		caveats = append(caveats, fmt.Sprintf("The number of keys is unknown. The shards that serve have %s.", humanize.Comma(int64(status.KeyCount))))
	}
	for _, blocked := range status.BlockedMoves {
		caveats = append(caveats, fmt.Sprintf("The moves of %d shards wait: %s.", len(blocked.Shards), blocked.Reason))
	}
	caveats = append(caveats, listPaymentCaveats(status.Payments)...)
	if upgrade := describeUpgrade(status); upgrade != "" {
		caveats = append(caveats, upgrade)
	}
	return append(caveats, listAPIVersionCaveats(status)...)
}
