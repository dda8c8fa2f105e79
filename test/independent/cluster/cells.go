package cluster

// A shard's replicas are in one cell. In a large cluster, nodes that are drawn from all cells would seldom share a shard.

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	api "bunting.example/wqkv/api/wqkv/v1"
)

func (c *Cluster) noteCells(status *api.ClusterStatus) {
	for _, node := range c.ListMembers() {
		for _, summary := range status.Nodes {
			if summary.Name == node.Name {
				node.cell.Store(summary.Cell)
			}
		}
	}
}

// ShuffleCells returns the members by cell. Both the cells and their members are in an order that random draws.
func (c *Cluster) ShuffleCells(random *rand.Rand) (cells [][]*Node) {
	members := c.ListMembers()
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	indexes := map[uint32]int{}
	for _, node := range members {
		index, ok := indexes[node.cell.Load()]
		if !ok {
			index = len(cells)
			indexes[node.cell.Load()] = index
			cells = append(cells, nil)
		}
		cells[index] = append(cells[index], node)
	}
	return cells
}

// ShuffleMembers returns the members in a random order, in which those of a cell are adjacent.
func (c *Cluster) ShuffleMembers() []*Node { return slices.Concat(c.ShuffleCells(NewRandom())...) }

// PickFromEachCell returns count random members of every cell.
func (c *Cluster) PickFromEachCell(count int) (nodes []*Node) {
	for _, cell := range c.ShuffleCells(NewRandom()) {
		nodes = append(nodes, cell[:count]...)
	}
	return nodes
}

// PickMinority returns random members that are at most a minority of any shard.
func (c *Cluster) PickMinority() []*Node { return c.PickFromEachCell((c.ReplicaCount - 1) / 2) }

// DropRandomLinks makes each member lose what it sends to up to three others of its cell.
func (c *Cluster) DropRandomLinks(ctx context.Context, random *rand.Rand) error {
	var group errgroup.Group
	for _, cell := range c.ShuffleCells(random) {
		for index, node := range cell {
			peers := slices.Concat(cell[:index], cell[index+1:])
			random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
			fault := &api.SetFaultRequest{DropTo: ListNames(peers[:random.IntN(4)])}
			group.Go(func() error { return SetFault(ctx, []*Node{node}, fault) })
		}
	}
	return group.Wait()
}

// NewRandom returns a generator with a random seed.
func NewRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
