package clusterstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// ZoneFinder returns the zone of a node, and whether the node is up. A slow or limited node is up, since it still votes.
type ZoneFinder func(name string) (zone string, isUp bool)

// ListCriticalZones returns the zones without which the shard's members that are up lack a write quorum, in either table of a change.
func ListCriticalZones(status *wqkvv1.ShardStatus, findZone ZoneFinder) (zones []string) {
	for _, member := range slices.Concat(status.Members, status.PreviousMembers) {
		lostZone, _ := findZone(member.Node)
		remains := func(name string) bool {
			zone, isUp := findZone(name)
			return isUp && zone != lostZone
		}
		hasQuorum := SumVotes(status.Members, remains) >= status.WriteThreshold && SumVotes(status.PreviousMembers, remains) >= status.PreviousWriteThreshold
		if !hasQuorum && !slices.Contains(zones, lostZone) {
			zones = append(zones, lostZone)
		}
	}
	return zones
}

func (v *View) mergeCriticalZones(nodes nodeIndex) (merged []*wqkvv1.CriticalZone) {
	findZone := func(name string) (string, bool) {
		return nodes[name].GetZone(), nodes[name] != nil && nodes[name].Health != Down
	}
	shardsByZone := map[string][]uint32{}
	for _, shard := range v.shards {
		if !LeadsQuorum(shard.status) {
			continue
		}
		for _, zone := range ListCriticalZones(shard.status, findZone) {
			shardsByZone[zone] = append(shardsByZone[zone], shard.status.Shard)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(shardsByZone)) {
		merged = append(merged, &wqkvv1.CriticalZone{Zone: zone, Shards: shardsByZone[zone]})
	}
	return merged
}

// HasSeveralZones reports whether the loss of a zone can leave any node.
func HasSeveralZones(status *wqkvv1.ClusterStatus) bool {
	return slices.ContainsFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool { return node.Zone != status.Nodes[0].Zone })
}

// DescribeZoneLoss says in one sentence whether every shard survives the loss of each zone.
func DescribeZoneLoss(status *wqkvv1.ClusterStatus) string {
	if !HasSeveralZones(status) {
		return "All nodes are in one zone, whose loss stops every shard."
	}
	var clauses []string
	for _, critical := range status.CriticalZones {
		clauses = append(clauses, fmt.Sprintf("that of zone %q stops %d shards", critical.Zone, len(critical.Shards)))
	}
	unjudgedCount := len(status.ShardsNotServing) - len(status.ShardsRestoring)
	switch {
	case len(clauses) > 0:
		return fmt.Sprintf("The loss of %s.", strings.TrimPrefix(joinClauses(clauses), "that of "))
	case !status.HasCriticalZones:
		return "The node that was asked does not report what a zone's loss does: upgrade it."
	case unjudgedCount > 0:
		return fmt.Sprintf("What a zone's loss does is unknown for the %d shards that do not serve. Any others survive it.", unjudgedCount)
	}
	return "Every shard survives the loss of any one zone."
}
