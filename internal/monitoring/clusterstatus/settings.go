package clusterstatus

import (
	"maps"
	"slices"
)

// FindUnconfirmedSettings counts the shards that may still act on the settings of an earlier map, and returns the names
// of the nodes that they wait for. A shard is known not to only if a leader with a quorum has the map, and has committed its settings.
func (v *View) FindUnconfirmedSettings() (shardCount int, nodeNames []string) {
	hasMap := map[string]bool{}
	for _, report := range v.reports {
		hasMap[report.Node.Name] = report.Status.GetInfo().GetMapVersion() >= v.clusterMap.Version
	}
	awaitedNames := map[string]bool{}
	for index, shard := range v.shards {
		if LeadsQuorum(shard.status) && shard.reporter.MapVersion >= v.clusterMap.Version && !shard.status.SettingsPending {
			continue
		}
		shardCount++
		for _, name := range v.listAwaitedMembers(index, hasMap) {
			awaitedNames[name] = true
		}
	}
	return shardCount, slices.Sorted(maps.Keys(awaitedNames))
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
