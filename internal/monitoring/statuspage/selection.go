package statuspage

import (
	"fmt"
	"slices"
	"strconv"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// selection restricts the page to one node, or to one shard. The zero value selects the whole cluster.
type selection struct {
	Node  *wqkvv1.NodeSummary
	Shard *wqkvv1.ShardStatus
	// Error explains why the query selects nothing.
	Error error
}

func parseSelection(status *wqkvv1.ClusterStatus, nodeName, key, shardText string, findShard ShardFinder) selection {
	switch {
	case shardText != "":
		shard, err := strconv.ParseUint(shardText, 10, 32)
		if err != nil || shard >= uint64(len(status.Shards)) {
			return selection{Error: fmt.Errorf("shard is %.32q, expected 0 to %d", shardText, len(status.Shards)-1)}
		}
		return selection{Shard: status.Shards[shard]}
	case key != "":
		shard, err := findShard(key)
		if err != nil {
			return selection{Error: err}
		}
		return selection{Shard: status.Shards[shard]}
	case nodeName != "":
		index := slices.IndexFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool { return node.Name == nodeName })
		if index < 0 {
			return selection{Error: fmt.Errorf("node %q is not in the cluster", nodeName)}
		}
		return selection{Node: status.Nodes[index]}
	}
	return selection{}
}

// IsSet reports whether the page is restricted.
func (s selection) IsSet() bool { return s.Node != nil || s.Shard != nil }

// isAssigned includes the intended members, because a node that has lost its replicas is in no vote table.
func isAssigned(shard *wqkvv1.ShardStatus, nodeName string) bool {
	return clusterstatus.HasMember(shard, nodeName) || slices.Contains(shard.IntendedMembers, nodeName)
}

func (s selection) includesNode(name string) bool {
	return !s.IsSet() || name == s.Node.GetName() && s.Node != nil || s.Shard != nil && isAssigned(s.Shard, name)
}

func (s selection) includesShard(shard *wqkvv1.ShardStatus) bool {
	return !s.IsSet() || shard == s.Shard || s.Node != nil && isAssigned(shard, s.Node.Name)
}

// includesEvent selects, for a key, the events that name its shard and those of its nodes as a whole.
func (s selection) includesEvent(candidate *wqkvv1.Event) bool {
	if s.Shard != nil && len(candidate.Shards) > 0 {
		return slices.Contains(candidate.Shards, s.Shard.Shard)
	}
	return s.includesNode(candidate.Node) || len(candidate.Shards) > 0 && slices.ContainsFunc(candidate.Reporters, s.includesNode)
}

// mayIncludeEvent reports whether the selected shard can be among those that the event does not list.
func (s selection) mayIncludeEvent(candidate *wqkvv1.Event) bool {
	return s.Shard != nil && clusterstatus.HasUnlistedShards(candidate) && slices.ContainsFunc(candidate.Reporters, s.includesNode)
}
