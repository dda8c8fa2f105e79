package clusterstatus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/planner"
)

// CheckMaintenance returns nil if the nodes named in stopped can be stopped or wiped now, or,
// if stopped is empty, any one node. Otherwise its error has one line per reason.
//
// The rule is per shard, because a large cluster always has some faulty node. It uses only fields
// that every protocol version reports, because upgrades depend on it. status must include the shards.
func CheckMaintenance(status *wqkvv1.ClusterStatus, stopped []string) error {
	var reasons []error
	if !status.AllShardsServing {
		reasons = append(reasons, fmt.Errorf("shards not serving: %s", FormatShardList(status.ShardsNotServing)))
	}
	if len(status.ShardsRestoring) > 0 {
		reasons = append(reasons, errors.New("a restore has not finished"))
	}
	if exposed := listExposedShards(status, stopped); len(exposed) > 0 {
		loss := "one more node"
		if len(stopped) > 0 {
			loss = joinNames(stopped)
		}
		reasons = append(reasons, fmt.Errorf("shards that cannot tolerate the loss of %s: %s", loss, FormatShardList(exposed)))
	}
	// A wiped node votes at once and fetches its files for hours, so wipes in a row could otherwise take every copy.
	if len(status.ShardsLackingCopies) > 0 {
		reasons = append(reasons, fmt.Errorf("shards with too few copies of an archive file: %s", FormatShardList(status.ShardsLackingCopies)))
	}
	var recovering, newerMap []string
	for _, node := range status.Nodes {
		if notes := describeRecovery(node); len(notes) > 0 && !slices.Contains(stopped, node.Name) {
			recovering = append(recovering, fmt.Sprintf("%s (%s)", node.Name, strings.Join(notes, ", ")))
		}
		if node.MapVersion > status.MapVersion {
			newerMap = append(newerMap, node.Name)
		}
	}
	if len(recovering) > 0 {
		reasons = append(reasons, fmt.Errorf("nodes that have not caught up: %s", joinNames(recovering)))
	}
	if len(newerMap) > 0 {
		reasons = append(reasons, fmt.Errorf("nodes with a newer cluster map than the node that was asked: %s", joinNames(newerMap)))
	}
	if faulty := DescribeFaultyNodes(status); len(reasons) > 0 && faulty != "" {
		reasons = append(reasons, fmt.Errorf("nodes %s", faulty))
	}
	return errors.Join(reasons...)
}

// AwaitsOnlyReplicas reports whether CheckMaintenance would succeed if every member on a working node were ready, and had its files.
// A sound replica is not ready for a round trip after each change of its table, and whenever it has doubted its leader.
func AwaitsOnlyReplicas(status *wqkvv1.ClusterStatus, stopped []string) bool {
	assumed := proto.CloneOf(status)
	assumed.ShardsLackingCopies = nil
	for _, shard := range assumed.Shards {
		for _, member := range shard.Members {
			shard.Ready = append(shard.Ready, member.Node)
		}
		shard.IncompleteMembers = nil
	}
	return CheckMaintenance(assumed, stopped) == nil
}

// listExposedShards lists the serving shards that the loss would leave without a write quorum in
// either table of a change, or with more faulty replicas than the minority that a write survives. A member without the archive is faulty.
func listExposedShards(status *wqkvv1.ClusterStatus, stopped []string) (exposed []uint32) {
	nodes := indexNodes(status.Nodes)
	furtherLossCount := 0
	if len(stopped) == 0 {
		furtherLossCount = 1
	}
	replicaCount := int(status.Settings.GetReplicaCount())
	minWorkingCount := replicaCount - (replicaCount-1)/2 + furtherLossCount
	for _, shard := range status.Shards {
		remains := func(name string) bool {
			return nodes.isWorking(name) && !slices.Contains(stopped, name) && hasArchive(shard, name, stopped)
		}
		current := selectWorkingMembers(shard, shard.Members, shard.WriteThreshold, remains)
		// A leader reports the readiness of the new table's members only, so a member that is leaving does not count.
		previous := selectWorkingMembers(shard, shard.PreviousMembers, shard.PreviousWriteThreshold, remains)
		if shard.Serving && (len(current.Members) < minWorkingCount || planner.ComputeFailureMargin(current) < furtherLossCount ||
			len(shard.PreviousMembers) > 0 && planner.ComputeFailureMargin(previous) < furtherLossCount) {
			exposed = append(exposed, shard.Shard)
		}
	}
	return exposed
}
