package placement

import (
	"reflect"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestCoMembersExcludeEveryLaterMember(t *testing.T) {
	var nodes []Node
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		nodes = append(nodes, Node{Name: name, Address: name + ":1", Capacity: 1})
	}
	first := requireMap(t)(NewMap(Config{ClusterID: 1, ClusterName: "test", ShardCount: 8, Settings: Settings{ReplicaCount: 5}}, nodes[:5]))
	first.ProtocolVersion = protocol.Version6
	second := requireMap(t)(first.ReplaceNode("a", nodes[5]))
	third := requireMap(t)(second.ReplaceNode("b", nodes[6]))
	decoded := requireMap(t)(Decode(third.Encode()))
	if !reflect.DeepEqual(decoded.Shards, third.Shards) {
		t.Fatalf("the decoded shards are %+v, expected %+v", decoded.Shards, third.Shards)
	}
	for previous, expected := range map[string][]string{"a": {"c", "d", "e"}, "b": {"c", "d", "e", "f"}, "c": nil} {
		for _, shard := range decoded.Shards {
			for _, node := range decoded.Nodes {
				actual := shard.IsCoMember(DeriveNodeID(previous), node.ID)
				if actual != slices.Contains(expected, node.Name) {
					t.Fatalf("IsCoMember(%s, %s) is %v, expected it only for %v", previous, node.Name, actual, expected)
				}
			}
		}
	}
	if requireMap(t)(Decode(third.EncodeFor(protocol.Version5))).Shards[1].CoMembers != nil {
		t.Fatal("a map of version 5 has CoMembers, expected nil")
	}
}

// The node a returns in place of b, and has kept its files for f. So f succeeds b, and any node that left in between.
func TestSuccessorOfAReturningMemberIsNoCoMember(t *testing.T) {
	const a, b, c, d, e, f, g = 1, 2, 3, 4, 5, 6, 7
	for name, memberLists := range map[string][][]quorum.NodeID{
		"direct return":             {{f, b, c, d, e}, {f, a, c, d, e}},
		"return after another move": {{f, b, c, d, e}, {f, g, c, d, e}, {f, a, c, d, e}},
	} {
		current := &Map{Shards: []Shard{{Members: []quorum.NodeID{a, b, c, d, e}}}}
		for _, members := range memberLists {
			next := &Map{Shards: []Shard{{Members: members}}}
			next.ProtocolVersion = protocol.Version6
			next.recordPreviousMembers(current)
			current = next
		}
		shard := current.Shards[0]
		for _, member := range shard.Members {
			expected := member != a && member != f
			if shard.IsCoMember(b, member) != expected {
				t.Errorf("%s: IsCoMember(%d, %d) is %v, expected %v", name, b, member, !expected, expected)
			}
		}
	}
}
