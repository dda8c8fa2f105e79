package server

// A link between two shards keeps its state for good, so its memory is quadratic in the shard count, and no retention
// or deletion frees it. Only the layout can bound it.

import (
	"context"
	"fmt"
	"math"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// linkBytes is the memory of a replica for each shard with which it has exchanged transfers, once that is most of them.
	linkBytes = 150
	// linkMemoryDivisor gives the share of a node's memory-limit that links may take.
	linkMemoryDivisor = 10
	// minCheckedLinkBytes spares a small cluster the queries of its nodes.
	minCheckedLinkBytes = 4 << 20

	allowLinkMemoryHint = "or, if few pairs of shards will exchange transfers, accept it with --allow-excess-link-memory (allow_excess_link_memory)"
)

// linkExcess is a node whose links can take more than their share of its memory.
type linkExcess struct {
	nodeName                       string
	maxLinkBytes, memoryLimitBytes int64
}

func (e *linkExcess) computeRatio() float64 {
	return float64(linkMemoryDivisor*e.maxLinkBytes) / float64(e.memoryLimitBytes)
}

func (e *linkExcess) describe() string {
	return fmt.Sprintf("transfers between all shards would keep %d MiB on node %q for good, expected at most a tenth of its memory-limit of %d MiB",
		e.maxLinkBytes>>20, e.nodeName, e.memoryLimitBytes>>20)
}

// computeMaxLinkBytes returns each node's memory for links once every pair of shards has exchanged transfers.
func computeMaxLinkBytes(clusterMap *placement.Map) map[quorum.NodeID]int64 {
	maxBytes := map[quorum.NodeID]int64{}
	for _, shard := range clusterMap.Shards[1:] {
		for _, id := range shard.Members {
			maxBytes[id] += linkBytes * int64(clusterMap.CountDataShards())
		}
	}
	return maxBytes
}

// findLinkExcess returns the highest excess among the nodes of infos, or nil. It skips an info that is nil or has no limit.
func findLinkExcess(clusterMap *placement.Map, infos []*wqkvv1.NodeInfo) (highest *linkExcess) {
	maxBytes := computeMaxLinkBytes(clusterMap)
	for _, info := range infos {
		node := clusterMap.FindNodeByName(info.GetName())
		if node == nil || info.MemoryLimitBytes <= 0 {
			continue
		}
		excess := &linkExcess{nodeName: node.Name, maxLinkBytes: maxBytes[node.ID], memoryLimitBytes: info.MemoryLimitBytes}
		if excess.maxLinkBytes >= minCheckedLinkBytes && excess.computeRatio() > 1 && (highest == nil || excess.computeRatio() > highest.computeRatio()) {
			highest = excess
		}
	}
	return highest
}

// checkInitialLinkMemory refuses clusterMap if a node has an excess. It only warns if isPermitted.
func checkInitialLinkMemory(clusterMap *placement.Map, infos []*wqkvv1.NodeInfo, isPermitted bool) (warning string, err error) {
	excess := findLinkExcess(clusterMap, infos)
	if excess == nil {
		return "", nil
	}
	if isPermitted {
		return excess.describe(), nil
	}
	maxShardCount := int(float64(clusterMap.CountDataShards()) / math.Sqrt(excess.computeRatio()))
	return "", fmt.Errorf("shard count is %d: %s: use at most about %d shards, more nodes or more memory, %s",
		clusterMap.CountDataShards(), excess.describe(), maxShardCount, allowLinkMemoryHint)
}

// checkDepartureLinkMemory refuses next if a node that gains replicas then has an excess. It only warns if isPermitted.
func checkDepartureLinkMemory(current, next *placement.Map, fetchInfos func([]placement.Node) []*wqkvv1.NodeInfo, isPermitted func() bool) (warning string, err error) {
	currentBytes, nextBytes := computeMaxLinkBytes(current), computeMaxLinkBytes(next)
	growingNodes := slices.DeleteFunc(slices.Clone(next.Nodes), func(node placement.Node) bool {
		return nextBytes[node.ID] <= currentBytes[node.ID] || nextBytes[node.ID] < minCheckedLinkBytes
	})
	excess := findLinkExcess(next, fetchInfos(growingNodes))
	if excess == nil {
		return "", nil
	}
	warning = "after this change, " + excess.describe()
	if isPermitted() {
		return warning, nil
	}
	return "", fmt.Errorf("%s: first add nodes or raise that limit, %s", warning, allowLinkMemoryHint)
}

// fetchAnsweringInfos returns nil for each of nodes that does not answer, so that it blocks no change.
func (s *server) fetchAnsweringInfos(ctx context.Context, nodes []placement.Node) []*wqkvv1.NodeInfo {
	infos, _ := callEach(ctx, nodes, queryTimeout, func(ctx context.Context, node placement.Node) (*wqkvv1.NodeInfo, error) {
		return s.fetchNodeInfo(ctx, node.Address)
	})
	return infos
}
