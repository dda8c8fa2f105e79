package backup

// The cluster map names only the intended members of a shard. During a move its files are on the present members,
// on substitutes and on former members, and no single table names them all.

import (
	"slices"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// listHolders returns the nodes to ask for file: the likely holders, the rest of their cells, and then those that have failed before.
// Most missing files were merged, so the other cells are asked only for a file that a second catalog still lists.
// A salvage omits the nodes that were silent at its start, since it waits for none of them.
func (d *archiveDownload) listHolders(file archiveFile, rotation int) []*placement.Node {
	clusterMap := d.getMap()
	var healthy, failed []*placement.Node
	isAdded := map[quorum.NodeID]bool{}
	addNode := func(node *placement.Node) {
		if isAdded[node.ID] || node.State == placement.Removed || d.salvage != nil && slices.Contains(d.salvage.SilentNames, node.Name) {
			return
		}
		isAdded[node.ID] = true
		if _, ok := d.failedNodes.Load(node.ID); ok {
			failed = append(failed, node)
		} else {
			healthy = append(healthy, node)
		}
	}
	isLikelyCell := map[int]bool{}
	for _, id := range d.listLikelyHolders(clusterMap.Shards[file.shard], file.shard, rotation) {
		node := clusterMap.FindNode(id)
		if node != nil {
			isLikelyCell[node.Cell] = true
			addNode(node)
		}
	}
	asksAllCells := d.wasMissing[file.Name]
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if asksAllCells || isLikelyCell[node.Cell] {
			addNode(node)
		}
	}
	return append(healthy, failed...)
}

// listLikelyHolders may repeat a node. rotation spreads the files of a shard over its members.
func (d *archiveDownload) listLikelyHolders(assignment placement.Shard, shard quorum.ShardID, rotation int) []quorum.NodeID {
	members := assignment.Members
	if d.salvage != nil {
		members = d.salvage.holders[shard]
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Concat(rotateNodes(members, rotation), rotateNodes(d.providers[shard], rotation), rotateNodes(assignment.Previous, rotation))
}

func rotateNodes(nodes []quorum.NodeID, rotation int) []quorum.NodeID {
	start := rotation % max(len(nodes), 1)
	return slices.Concat(nodes[start:], nodes[:start])
}
