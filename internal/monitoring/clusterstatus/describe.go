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
func CompareNames(a, b *wqkvv1.NodeSummary) int { return compareNames(a.Name, b.Name) }

func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// DescribeFaultyNodes names the nodes that are not healthy or have halted replicas, the worst first, or returns "".
func DescribeFaultyNodes(status *wqkvv1.ClusterStatus) string {
	const halted = "with halted replicas"
	namesByFault := map[string][]string{}
	for _, node := range status.Nodes {
		namesByFault[FormatHealth(node)] = append(namesByFault[FormatHealth(node)], node.Name)
		if node.HaltedCount > 0 {
			namesByFault[halted] = append(namesByFault[halted], node.Name)
		}
	}
	var clauses []string
	for _, fault := range []string{Down, Unreachable, CutOff, Unknown, halted, Slow, Limited} {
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

// GetTableCountPrefix returns the mark of a count over all vote tables: "~" if one may be outdated, and ">=" if one is missing.
func GetTableCountPrefix(status *wqkvv1.ClusterStatus) string {
	switch {
	case len(status.ShardsUnknown) > len(status.ShardsWithoutReport):
		return "~"
	case len(status.ShardsWithoutReport) > 0:
		return ">="
	}
	return ""
}

// GetRatePrefix returns the mark of a rate over all nodes: ">=" if one that may serve clients did not answer.
func GetRatePrefix(status *wqkvv1.ClusterStatus) string {
	if slices.ContainsFunc(status.Nodes, mayServeUnheard) {
		return ">="
	}
	return ""
}

// OmitUnknownShards returns those of shards whose state the reports establish.
func OmitUnknownShards(status *wqkvv1.ClusterStatus, shards []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool {
		_, isUnknown := slices.BinarySearch(status.ShardsUnknown, shard)
		return isUnknown
	})
}

// FormatKnownShards is FormatShardList without the shards in an unknown state, which may belong to the list too.
func FormatKnownShards(status *wqkvv1.ClusterStatus, shards []uint32) string {
	known := OmitUnknownShards(status, shards)
	switch {
	case len(status.ShardsUnknown) == 0:
		return FormatShardList(known)
	case len(known) == 0:
		return "unknown"
	}
	return "at least " + FormatShardList(known)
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
	if count := len(status.ShardsRestoring); count > 0 {
		caveats = append(caveats, fmt.Sprintf("%d shards refuse clients until a restore finishes. If none is running, run `wqkv restore`, which also resumes an interrupted one.", count))
	}
	if count := len(status.ShardsUnknown); count > 0 {
		caveats = append(caveats, fmt.Sprintf("The state of %d shards is unknown: they may serve among the nodes that did not answer, and under newer vote tables.", count))
	}
	if count := len(status.ShardsWithoutReport); count > 0 {
		caveats = append(caveats, fmt.Sprintf("No replica reported the vote tables of %d shards, so the counts of replicas, votes and moving shards omit them.", count))
	}
	if status.KeyCountIsPartial {
		caveats = append(caveats, fmt.Sprintf("The number of keys is unknown. The shards that serve have %s.", humanize.Comma(int64(status.KeyCount))))
	}
	for _, blocked := range status.BlockedMoves {
		caveats = append(caveats, fmt.Sprintf("The moves of %d shards wait: %s.", len(blocked.Shards), DescribeBlockedMove(status, blocked)))
	}
	caveats = append(caveats, listPaymentCaveats(status.Payments)...)
	if upgrade := describeUpgrade(status); upgrade != "" {
		caveats = append(caveats, upgrade)
	}
	return append(caveats, listAPIVersionCaveats(status)...)
}
