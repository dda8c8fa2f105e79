package clusterstatus

import (
	"maps"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// FindUnconfirmedSettings counts the shards that may still act on the settings of an earlier map, and returns the names
// of the nodes that they wait for. A shard is known not to only if a leader with a quorum has the map, and has committed its settings.
// A write quorum must have the map too: shards do not log every setting, and the next leader then gets it from its voters.
func (v *View) FindUnconfirmedSettings() (shardCount int, nodeNames []string) {
	hasMap := map[string]bool{}
	for _, report := range v.reports {
		hasMap[report.Node.Name] = report.Status.GetInfo().GetMapVersion() >= v.clusterMap.Version
	}
	awaitedNames := map[string]bool{}
	for index, shard := range v.shards {
		isCommitted := LeadsQuorum(shard.status) && hasMap[shard.reporter.Name] && !shard.status.SettingsPending
		if isCommitted && sumVotes(shard.status, hasMap) >= shard.status.WriteThreshold {
			continue
		}
		shardCount++
		for _, name := range v.listAwaitedMembers(index, hasMap) {
			awaitedNames[name] = true
		}
	}
	return shardCount, slices.Sorted(maps.Keys(awaitedNames))
}

func sumVotes(status *wqkvv1.ShardStatus, isCounted map[string]bool) (votes uint32) {
	for _, member := range status.Members {
		if isCounted[member.Node] {
			votes += member.Votes
		}
	}
	return votes
}

// listAwaitedMembers returns the shard's members that are silent or lack the map, or all members if none does.
func (v *View) listAwaitedMembers(shardIndex int, hasMap map[string]bool) []string {
	var names []string
	for _, member := range v.shards[shardIndex].status.GetMembers() {
		names = append(names, member.Node)
	}
	if len(names) == 0 {
		for _, id := range v.clusterMap.Shards[shardIndex].Members {
			names = append(names, v.clusterMap.FindNode(id).Name)
		}
	}
	outdatedNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return hasMap[name] })
	if len(outdatedNames) > 0 {
		return outdatedNames
	}
	return names
}
