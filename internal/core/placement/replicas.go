package placement

// Replicas are chosen inside a cell by three objectives, in strict order:
//  1. fewest pairs of a shard's replicas in one zone;
//  2. fewest pairs on one machine;
//  3. least sum of load^2 / capacity, which makes load proportional to capacity.
//
// Every swap strictly improves that order, so balancing terminates, and a
// balanced cell is left unchanged. All arithmetic is on integers, so that the
// result does not depend on the processor.

import (
	"cmp"
	"math"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// zonePairCost exceeds the machine pairs that one replica can be part of.
	zonePairCost = MaxReplicaCount
	loadScale    = 1 << 20
)

// cellBalancer refers to nodes by their index in nodes.
type cellBalancer struct {
	nodes     []*Node
	pairCosts [][]int // cost of two nodes sharing a shard
	loads     []int
	shards    []shardReplicas
}

type shardReplicas struct {
	members []int
	initial []int // the members that already have a replica
	leader  int   // -1: none
	order   []int // pseudorandom order of all nodes: ties must not give every shard the same members
}

// balanceCell sets the Members of shardIDs to nodes of c, changing few of them.
func balanceCell(m *Map, c *cell, shardIDs []quorum.ShardID) {
	b := newCellBalancer(m, c, shardIDs)
	b.fillMembers(m.ReplicaCount)
	b.balanceReplicas()
	b.balanceLeaders()
	for index, shard := range b.shards {
		members := append(make([]quorum.NodeID, 0, m.ReplicaCount), b.nodes[shard.leader].ID)
		for _, member := range shard.members {
			if member != shard.leader {
				members = append(members, b.nodes[member].ID)
			}
		}
		m.Shards[shardIDs[index]].Members = members
	}
}

func newCellBalancer(m *Map, c *cell, shardIDs []quorum.ShardID) *cellBalancer {
	b := &cellBalancer{nodes: c.nodes, loads: make([]int, len(c.nodes))}
	for _, node := range c.nodes {
		costs := make([]int, len(c.nodes))
		for index, other := range c.nodes {
			if other != node && other.Zone == node.Zone {
				costs[index] += zonePairCost
			}
			if other != node && other.Machine != "" && other.Machine == node.Machine {
				costs[index]++
			}
		}
		b.pairCosts = append(b.pairCosts, costs)
	}
	triples := groupTriples(c.nodes)
	for _, shardID := range shardIDs {
		shard := shardReplicas{leader: -1, order: shuffleTriples(triples, shardID)}
		for memberIndex, id := range m.Shards[shardID].Members {
			if node := slices.Index(c.nodes, m.FindNode(id)); node >= 0 {
				shard.members = append(shard.members, node)
				b.loads[node]++
				if memberIndex == 0 {
					shard.leader = node
				}
			}
		}
		shard.initial = slices.Clone(shard.members)
		b.shards = append(b.shards, shard)
	}
	return b
}

func (b *cellBalancer) sumPairCosts(members []int, node int) int {
	total := 0
	for _, member := range members {
		total += b.pairCosts[node][member]
	}
	return total
}

// computeMarginalCost returns what the load-th replica or leadership of node adds to objective 3.
func (b *cellBalancer) computeMarginalCost(node, load int) int {
	return (2*load - 1) * loadScale / b.nodes[node].Capacity
}

func (b *cellBalancer) fillMembers(replicaCount int) {
	for index := range b.shards {
		shard := &b.shards[index]
		for len(shard.members) < replicaCount {
			candidates := slices.DeleteFunc(slices.Clone(shard.order), func(node int) bool { return slices.Contains(shard.members, node) })
			node := slices.MinFunc(candidates, func(x, y int) int {
				return cmp.Or(
					cmp.Compare(b.sumPairCosts(shard.members, x), b.sumPairCosts(shard.members, y)),
					cmp.Compare(b.computeMarginalCost(x, b.loads[x]+1), b.computeMarginalCost(y, b.loads[y]+1)))
			})
			shard.members = append(shard.members, node)
			b.loads[node]++
		}
	}
}

// balanceReplicas swaps members until no swap is an improvement. One pass swaps at most one member
// of a shard, which spreads the moves over shards.
func (b *cellBalancer) balanceReplicas() {
	// Swaps of replicas that have yet to be created copy no data, so they are exhausted first.
	for _, allowTransfers := range []bool{false, true} {
		for changed := true; changed; {
			changed = false
			for index := range b.shards {
				changed = b.swapMember(&b.shards[index], allowTransfers) || changed
			}
		}
	}
}

func (b *cellBalancer) swapMember(shard *shardReplicas, allowTransfers bool) bool {
	bestIndex, bestTarget, bestPairGain, bestLoadGain := -1, 0, 0, 0
	for _, target := range shard.order {
		if slices.Contains(shard.members, target) {
			continue
		}
		targetPairCost := b.sumPairCosts(shard.members, target)
		targetLoadCost := b.computeMarginalCost(target, b.loads[target]+1)
		for index, source := range shard.members {
			if !allowTransfers && slices.Contains(shard.initial, source) {
				continue
			}
			pairGain := b.sumPairCosts(shard.members, source) - targetPairCost + b.pairCosts[target][source]
			loadGain := b.computeMarginalCost(source, b.loads[source]) - targetLoadCost
			if pairGain > bestPairGain || pairGain == bestPairGain && loadGain > bestLoadGain {
				bestIndex, bestTarget, bestPairGain, bestLoadGain = index, target, pairGain, loadGain
			}
		}
	}
	if bestIndex < 0 {
		return false
	}
	b.loads[shard.members[bestIndex]]--
	b.loads[bestTarget]++
	shard.members[bestIndex] = bestTarget
	return true
}

// balanceLeaders applies objective 3 to preferred leaders, which stay where they are on a tie. A weak node leads only if all members are weak.
func (b *cellBalancer) balanceLeaders() {
	capacities := make([]int, len(b.nodes))
	for index, node := range b.nodes {
		capacities[index] = node.Capacity
	}
	leaderCounts, minStrongCapacity := make([]int, len(b.nodes)), ComputeMinStrongCapacity(capacities)
	computeCost := func(node, leaderCount int) int {
		if b.nodes[node].Capacity < minStrongCapacity {
			return b.computeMarginalCost(node, leaderCount) + math.MaxInt/2
		}
		return b.computeMarginalCost(node, leaderCount)
	}
	for index := range b.shards {
		if shard := &b.shards[index]; slices.Contains(shard.members, shard.leader) {
			leaderCounts[shard.leader]++
		} else {
			shard.leader = -1
		}
	}
	for changed := true; changed; {
		changed = false
		for index := range b.shards {
			shard := &b.shards[index]
			bestNode, bestCost := shard.leader, math.MaxInt
			if shard.leader >= 0 {
				bestCost = computeCost(shard.leader, leaderCounts[shard.leader])
				leaderCounts[shard.leader]--
			}
			for _, member := range shard.members {
				if cost := computeCost(member, leaderCounts[member]+1); cost < bestCost {
					bestNode, bestCost, changed = member, cost, true
				}
			}
			shard.leader = bestNode
			leaderCounts[bestNode]++
		}
	}
}
