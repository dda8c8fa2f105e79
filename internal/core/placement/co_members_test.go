package placement

import (
	"reflect"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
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
