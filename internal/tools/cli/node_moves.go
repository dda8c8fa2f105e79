package cli

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// moveTracker follows the moves of one membership change. It ignores the moves that faults
// cause meanwhile, because the limit on a shard's changes can defer those for minutes.
type moveTracker struct {
	// joiningNames is empty if a node of an earlier release made the change. Only joiningAddresses identify the nodes then.
	joiningAddresses, joiningNames []string
	finishedShards                 map[uint32]bool
	// deferredCount counts the finishedShards in which the return of a joining node is suppressed.
	deferredCount int
}

func newMoveTracker(joiningAddresses []string, joiningNames ...string) *moveTracker {
	return &moveTracker{joiningAddresses: joiningAddresses, joiningNames: joiningNames, finishedShards: map[uint32]bool{}}
}

func (t *moveTracker) isJoining(node *wqkvv1.NodeSummary) bool {
	return slices.Contains(t.joiningNames, node.GetName()) || len(t.joiningNames) == 0 && slices.Contains(t.joiningAddresses, node.GetAddress())
}

// describeRemaining returns "" once every shard has been seen with its joining nodes and no extra member. status must include the shards.
func (t *moveTracker) describeRemaining(status *wqkvv1.ClusterStatus, mapVersion uint64) string {
	if status.GetMapVersion() < mapVersion {
		return fmt.Sprintf("waiting for cluster map version %d", mapVersion)
	}
	joiningNodes := map[string]*wqkvv1.NodeSummary{}
	for _, node := range status.GetNodes() {
		if !t.isJoining(node) {
			continue
		}
		if node.GetAwaitsAdmission() {
			return clusterstatus.DescribeAdmission([]*wqkvv1.NodeSummary{node})
		}
		if node.GetHealth() != clusterstatus.Healthy {
			return clusterstatus.AppendRemedy(fmt.Sprintf("waiting for node %s, which is %s", node.GetName(), clusterstatus.FormatHealth(node)), node)
		}
		joiningNodes[node.GetName()] = node
	}
	if count := countStoppedShards(status); count > 0 {
		return fmt.Sprintf("%d shards are not serving%s", count, describeOutage(status))
	}
	// If an address identifies no node, every intended member is awaited.
	hasUnidentifiedNode := len(t.joiningNames) == 0 && len(joiningNodes) < len(t.joiningAddresses)
	for _, shard := range status.GetShards() {
		missing := slices.DeleteFunc(slices.Clone(shard.GetIntendedMembers()), func(name string) bool {
			return !hasUnidentifiedNode && joiningNodes[name] == nil || clusterstatus.HasMember(shard, name)
		})
		isAwaited := func(name string) bool { return !isReturnSuppressed(joiningNodes[name], shard.GetShard()) }
		if t.finishedShards[shard.GetShard()] || len(shard.GetMembers()) != len(shard.GetIntendedMembers()) || slices.ContainsFunc(missing, isAwaited) {
			continue
		}
		if t.finishedShards[shard.GetShard()] = true; len(missing) > 0 {
			t.deferredCount++
		}
	}
	if movingCount := len(status.GetShards()) - len(t.finishedShards); movingCount > 0 {
		return fmt.Sprintf("%d shards are moving%s", movingCount, describeBlockedMoves(status, func(shard *wqkvv1.ShardStatus) bool { return !t.finishedShards[shard.GetShard()] }))
	}
	return ""
}

func isReturnSuppressed(node *wqkvv1.NodeSummary, shard uint32) bool {
	return slices.ContainsFunc(node.GetSuppressions(), func(suppression *wqkvv1.Suppression) bool {
		return suppression.GetChange() == "replica" && slices.Contains(suppression.GetShards(), shard)
	})
}

// countStoppedShards omits the shards that only wait for a restore, since they can move. status must include the shards.
func countStoppedShards(status *wqkvv1.ClusterStatus) (count int) {
	for _, shard := range status.GetShards() {
		if _, isListed := slices.BinarySearch(status.GetShardsNotServing(), shard.GetShard()); isListed && !clusterstatus.LeadsQuorum(shard) {
			count++
		}
	}
	return count
}

// describeOutage returns the clause that follows a count of shards that do not serve.
func describeOutage(status *wqkvv1.ClusterStatus) string {
	if faults := clusterstatus.DescribeFaultyNodes(status); faults != "" {
		return fmt.Sprintf(" (%s): start or repair these nodes, and see 'wqkv status'", faults)
	}
	return ": if this lasts, see 'wqkv status'"
}

// describeBlockers returns a clause for each cause that keeps shards from leaving leavingName, or "". status must include the shards.
func describeBlockers(status *wqkvv1.ClusterStatus, leavingName string) string {
	clauses := describeBlockedMoves(status, func(shard *wqkvv1.ShardStatus) bool { return clusterstatus.HasMember(shard, leavingName) })
	if count := countStoppedShards(status); count > 0 {
		clauses += fmt.Sprintf("; %d shards are not serving and cannot move%s", count, describeOutage(status))
	}
	clauses += describeAwaitedFiles(status, leavingName)
	if count := len(status.GetUnavailableFiles()); count > 0 {
		clauses += fmt.Sprintf("; %d archive files have no good copy within reach: start the nodes that are down, or see 'wqkv recover drop-file --help'", count)
	}
	return clauses
}

// describeAwaitedFiles returns a clause for the node that lacks the most archive files in the shards with too few copies,
// or else for an incomplete member that is down, or "".
func describeAwaitedFiles(status *wqkvv1.ClusterStatus, leavingName string) string {
	isFetching := map[string]bool{}
	for _, shard := range status.GetShards() {
		for _, member := range shard.GetIncompleteMembers() {
			// A limited member does not count as fetching, and is awaited too.
			isAwaited := member.Fetching || slices.Contains(shard.IntendedMembers, member.Node)
			isFetching[member.Node] = isFetching[member.Node] || clusterstatus.NeedsArchiveOf(shard, leavingName) && isAwaited
		}
	}
	var last *wqkvv1.NodeSummary
	for _, node := range status.GetNodes() {
		if isFetching[node.Name] && node.Archive.GetMissingBytes() > last.GetArchive().GetMissingBytes() {
			last = node
		}
	}
	if last == nil {
		// A node that is down reports no missing bytes.
		for _, node := range status.GetNodes() {
			if isFetching[node.Name] && node.Health == clusterstatus.Down {
				return "; " + clusterstatus.AppendRemedy(fmt.Sprintf("%s may lack archive files and is %s", node.Name, clusterstatus.FormatHealth(node)), node)
			}
		}
		return ""
	}
	missingBytes := last.Archive.MissingBytes
	if last.Disk != nil && last.Disk.RoomBytes < missingBytes {
		return fmt.Sprintf("; %s has yet to fetch %s of archive files, and has room for %s: free or enlarge its disk, or replace it by a larger node",
			last.Name, humanize.IBytes(missingBytes), humanize.IBytes(last.Disk.RoomBytes))
	}
	return fmt.Sprintf("; %s has yet to fetch %s of archive files: if that does not fall, check its log and its free disk space", last.Name, humanize.IBytes(missingBytes))
}

// describeBlockedMoves returns a clause for the first faulty node that an awaited shard lacks, or else for the first cause that
// their leaders report. It only counts the others, since a large change has one for nearly every node.
func describeBlockedMoves(status *wqkvv1.ClusterStatus, isAwaited func(*wqkvv1.ShardStatus) bool) string {
	awaitedShards, missingNames := map[uint32]bool{}, map[string]bool{}
	for _, shard := range status.GetShards() {
		if !isAwaited(shard) {
			continue
		}
		awaitedShards[shard.GetShard()] = true
		for _, name := range shard.GetIntendedMembers() {
			missingNames[name] = missingNames[name] || !clusterstatus.HasMember(shard, name)
		}
	}
	var faultyNames, causes []string
	for _, node := range status.GetNodes() {
		if name := node.GetName(); node.GetHealth() != clusterstatus.Healthy && missingNames[name] {
			faultyNames = append(faultyNames, name)
			causes = append(causes, clusterstatus.AppendRemedy(fmt.Sprintf("%s should take replicas but is %s", name, clusterstatus.FormatHealth(node)), node))
		}
	}
	for _, blocked := range status.GetBlockedMoves() {
		if !slices.Contains(faultyNames, blocked.GetNode()) && slices.ContainsFunc(blocked.GetShards(), func(shard uint32) bool { return awaitedShards[shard] }) {
			causes = append(causes, clusterstatus.DescribeBlockedMove(status, blocked))
		}
	}
	switch len(causes) {
	case 0:
		return ""
	case 1:
		return "; " + causes[0]
	}
	return fmt.Sprintf("; %s (and %d more causes; see 'wqkv status')", causes[0], len(causes)-1)
}
