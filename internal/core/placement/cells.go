package placement

import (
	"cmp"
	"maps"
	"slices"
)

// maxSizeDifference lets cells differ by one node in each of three zones after a split.
const maxSizeDifference = 3

// cell is the active nodes of one cell while a map is under construction.
type cell struct {
	nodes         []*Node
	capacity      int
	zoneCounts    map[string]int
	machineCounts map[string]int // named machines only
}

func (c *cell) addNode(node *Node) {
	c.nodes = append(c.nodes, node)
	c.updateCounts(node, 1)
}

func (c *cell) removeNode(node *Node) {
	c.nodes = slices.DeleteFunc(c.nodes, func(other *Node) bool { return other == node })
	c.updateCounts(node, -1)
}

func (c *cell) updateCounts(node *Node, delta int) {
	c.capacity += delta * node.Capacity
	c.zoneCounts[node.Zone] += delta
	if node.Machine != "" {
		c.machineCounts[node.Machine] += delta
	}
}

func compareCellSizes(a, b *cell) int { return cmp.Compare(len(a.nodes), len(b.nodes)) }

// compareZoneDemand orders cells by their need for a node of zone, highest first. On a tie it prefers
// the cell whose other zones are larger: zone sizes 5+5+5 and 4+4+4 carry more load than 5+5+4 and 4+4+5.
func compareZoneDemand(a, b *cell, zone string) int {
	return cmp.Or(
		cmp.Compare(a.zoneCounts[zone], b.zoneCounts[zone]),
		cmp.Compare(b.countLargestZone(), a.countLargestZone()),
		compareCellSizes(a, b))
}

func (c *cell) countLargestZone() int {
	maxCount := 0
	for _, count := range c.zoneCounts {
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// computeCellLimits returns the node counts between which the number of cells stays as it is.
// The gap between them keeps a node that joins and leaves from splitting and merging a cell.
func (s Settings) computeCellLimits() (minSize, maxSize int) {
	maxSize = s.CellSize * 6 / 5
	return max(s.ReplicaCount+1, maxSize/2-1), maxSize
}

func (s Settings) chooseCellCount(nodeCount, currentCount int) int {
	minSize, maxSize := s.computeCellLimits()
	count := cmp.Or(currentCount, (nodeCount+s.CellSize/2)/s.CellSize)
	count = max(count, (nodeCount+maxSize-1)/maxSize)
	return max(1, min(count, nodeCount/minSize))
}

// assignCells sets the Cell of every node and returns the cells. A node that changes cell gives up
// all its replicas, so nodes move only when the cell count changes or a cell is short of nodes.
func assignCells(m *Map) []*cell {
	active := m.listActiveNodes()
	var cells []*cell
	extendCells := func(count int) {
		for len(cells) < count {
			cells = append(cells, &cell{zoneCounts: map[string]int{}, machineCounts: map[string]int{}})
		}
	}
	var unassigned []*Node
	for _, node := range active {
		if node.Cell == unassignedCell {
			unassigned = append(unassigned, node)
			continue
		}
		extendCells(node.Cell + 1)
		cells[node.Cell].addNode(node)
	}

	cellCount := m.chooseCellCount(len(active), len(cells))
	split := cellCount > len(cells)
	extendCells(cellCount)
	for len(cells) > cellCount {
		index := slices.Index(cells, slices.MinFunc(cells, compareCellSizes))
		unassigned = append(unassigned, cells[index].nodes...)
		cells[index] = cells[len(cells)-1]
		cells = cells[:len(cells)-1]
	}

	minSize, maxSize := m.computeCellLimits()
	distributeNodes(cells, unassigned, maxSize)
	equalizeZones(cells, active, m.ReplicaCount, split)
	equalizeSizes(cells, minSize, maxSize, split)

	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Cell >= cellCount {
			node.Cell = 0 // a draining node of a merged cell
		}
	}
	for index, c := range cells {
		for _, node := range c.nodes {
			node.Cell = index
		}
	}
	return cells
}

// distributeNodes adds each node to the cell that has the fewest nodes of its machine and zone.
func distributeNodes(cells []*cell, nodes []*Node, maxSize int) {
	slices.SortFunc(nodes, func(a, b *Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(b.Capacity, a.Capacity), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Name, b.Name))
	})
	for _, node := range nodes {
		slices.MinFunc(cells, func(a, b *cell) int {
			return cmp.Or(
				cmp.Compare(len(a.nodes)/maxSize, len(b.nodes)/maxSize), // full cells last
				cmp.Compare(a.machineCounts[node.Machine], b.machineCounts[node.Machine]),
				compareZoneDemand(a, b, node.Zone),
				cmp.Compare(a.capacity, b.capacity))
		}).addNode(node)
	}
}

// equalizeZones gives every cell the nodes of each zone that an even spread of replicas needs,
// and after a split an equal share of them.
func equalizeZones(cells []*cell, active []*Node, replicaCount int, split bool) {
	zoneSet := map[string]bool{}
	for _, node := range active {
		zoneSet[node.Zone] = true
	}
	requiredCount := (replicaCount + len(zoneSet) - 1) / len(zoneSet)
	for _, zone := range slices.Sorted(maps.Keys(zoneSet)) {
		compareDemand := func(a, b *cell) int { return compareZoneDemand(a, b, zone) }
		for {
			source, target := slices.MaxFunc(cells, compareDemand), slices.MinFunc(cells, compareDemand)
			if source.zoneCounts[zone]-target.zoneCounts[zone] < 2 || !split && target.zoneCounts[zone] >= requiredCount {
				break
			}
			moveNode(source, target, slices.DeleteFunc(slices.Clone(source.nodes), func(node *Node) bool { return node.Zone != zone }))
		}
	}
}

func equalizeSizes(cells []*cell, minSize, maxSize int, split bool) {
	for {
		source, target := slices.MaxFunc(cells, compareCellSizes), slices.MinFunc(cells, compareCellSizes)
		withinLimits := len(source.nodes) <= maxSize && len(target.nodes) >= minSize
		difference := len(source.nodes) - len(target.nodes)
		if difference < 2 || withinLimits && (!split || difference <= maxSizeDifference) {
			return
		}
		moveNode(source, target, source.nodes)
	}
}

// moveNode moves the candidate whose zone and machine are the most frequent in source relative to target.
func moveNode(source, target *cell, candidates []*Node) {
	node := slices.MaxFunc(candidates, func(a, b *Node) int {
		return cmp.Or(
			cmp.Compare(source.zoneCounts[a.Zone]-target.zoneCounts[a.Zone], source.zoneCounts[b.Zone]-target.zoneCounts[b.Zone]),
			cmp.Compare(source.machineCounts[a.Machine]-target.machineCounts[a.Machine], source.machineCounts[b.Machine]-target.machineCounts[b.Machine]),
			cmp.Compare(b.Cell, a.Cell)) // a new node has unassignedCell, and no replicas to give up
	})
	source.removeNode(node)
	target.addNode(node)
}
