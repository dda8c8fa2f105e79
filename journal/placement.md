# Placement: cells, and one objective for replicas

## Problem

Replicas must be spread over zones and machines and in proportion to capacity. A node must have a bounded
number of peers at 1,000 nodes, and a membership change must move little data. Rendezvous hashing, the
usual stateless answer, was not built: it makes every node a peer of every other, and with 8 shards per node
the leader counts would vary like a Poisson variable of mean 8. So the map lists every shard's members. It encodes to
1.3 KB at 7 nodes, 38 KB at 300 and 142 KB at 1,000.

## Design

One function turns the previous map into the next, and `init` is the case with no previous members.

1. **Nodes to cells.** The target size is 15. A cell is added when the average passes 18 nodes, and one is
   merged when it falls below 8. A node that changes cell gives up all its replicas, so nodes move only when
   the cell count changes or a cell lacks nodes or a zone.
2. **Shards to cells**, in proportion to cell capacity. A shard goes where most of its members already are.
3. **Replicas in a cell**, by local search on three objectives in strict order: pairs in one zone, pairs on
   one machine, and the sum of load² / capacity. Preferred leaders use the third objective alone.

Zones rank above machines: two replicas on one machine fail no more than their zone would, whereas an uneven
zone spread can make the zone rule of the vote policy unsatisfiable.

## The wrong guess: a cell's capacity is the sum of its nodes

With 6 replicas in 3 zones every zone holds a third of its cell's replicas, whatever its size. In a cell of
5+5+4 nodes the small zone is 17% overloaded, and no swap inside the cell can help. Two changes followed. The table
gives the load of the busiest node relative to its share by capacity, in three zones; the results are deterministic.

| Case | Sum of nodes | + capacity limited by the smallest zone | + prefer 5+5+5 and 4+4+4 to 5+5+4 |
|---|---|---|---|
| 7 to 42 nodes at once | 1.19 | 1.19 | 1.03 |
| 7 to 42 nodes, one by one | 1.19 | 1.09 | 1.03 |
| then drain one node | 1.38 | 1.17 | 1.06 |
| 1,000 equal nodes | 1.17 | 1.02 | 1.02 |
| 1,000 nodes of capacity 1, 2 and 4 | 1.14 | 1.09 | 1.07 |
| Replicas moved when 1 of 1,000 equal nodes is removed (it holds 48) | 88 | 170 | 169 |

The first change doubles the moves of a removal, because the cell loses a fifth of its usable capacity and whole
shards leave it. It was kept: a move costs megabytes once, and the busiest node sets tail latency all the time.
`node replace` avoids the cost, since it moves only the replaced node's replicas. The first change did nothing for
the 42 nodes added at once, where all three cells were 5+5+4; a failing growth test showed that.

## Moves and time

The minimum is the share of the new nodes, summed over the steps. 129 shards, 6 replicas, three zones:

| Growth from 7 to 42 nodes | Replicas moved | Minimum |
|---|---|---|
| At once | 642 | 645, with fractional shares |
| One by one | 1,935 | 1,323 |

The excess comes from the two splits, at 19 and 37 nodes (193 and 170 moves), and from shards that follow
capacity from cell to cell. Building the map for 1,000 nodes and 8,000 shards took 75 to 90 ms on a shared
machine, and adding a node 35 to 43 ms.

## Limits

- Zones of unequal size are loaded unequally inside one cell: 1.17 at 7 nodes in three zones, 1.33 at 8.
- The shard count is fixed at `init`. With 128 shards on 42 nodes a node leads 3 or 4, a ratio of 1.30.
  A cluster that will grow should start with `--shards` at 8 times its final size.
- Machines are distinct as far as the shard's cell allows. Joining nodes go to the cell with the fewest nodes
  of their machine, but no node changes cell for that reason alone.
- A zone with fewer nodes than there are cells cannot be in every cell.

## Links between cells

Each node links to one node of the cell at offset 1, 2, 4, ..., chosen by its index in its own cell, and so has
about two links beyond its cell. The test measures at most 20 peers, and at most 7 links from the first node to
any other, up to 1,000 nodes.
