package placement

import (
	"fmt"
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func buildInitialMap(t *testing.T, shardCount int) (initial *Map, requireMap func(*Map, error) *Map) {
	requireMap = func(next *Map, err error) *Map {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	var nodes []Node
	for index := range 6 {
		nodes = append(nodes, Node{Name: fmt.Sprint("n", index), Address: fmt.Sprint("host:", index+1), InitBootID: 1})
	}
	return requireMap(NewMap(Config{ShardCount: shardCount, Settings: Settings{ReplicaCount: 5}}, nodes)), requireMap
}

func TestOnlyMembershipChangesEndTheInitialPlacement(t *testing.T) {
	initial, requireMap := buildInitialMap(t, 8)
	if moved := requireMap(initial.MoveNode("n1", "other:1")).RaiseProtocolVersion(protocol.Latest); !moved.HasInitialPlacement() || !reflect.DeepEqual(moved.Shards, initial.Shards) {
		t.Error("a new address and protocol version ended the initial placement")
	}
	added := Node{Name: "added", Address: "added:1", InitBootID: 1}
	for index, next := range []*Map{
		requireMap(initial.AddNodes(added)), requireMap(initial.DrainNode("n1")), requireMap(initial.RemoveNode("n1")), requireMap(initial.ReplaceNode("n1", added)),
	} {
		if next.HasInitialPlacement() {
			t.Errorf("change %d kept the initial placement", index)
		}
	}
}

func TestReplicaGrowthIsAnErrorOnlyBeyondTheLimit(t *testing.T) {
	for shardCount, isExcessive := range map[int]bool{MaxInitialNodeReplicas: false, MaxInitialNodeReplicas + 1: true} {
		initial, requireMap := buildInitialMap(t, shardCount)
		drained := requireMap(initial.DrainNode("n1"))
		if err := drained.CheckReplicaGrowth(initial); (err != nil) != isExcessive {
			t.Errorf("a drain with %d shards gives the error %v, expected one: %t", shardCount, err, isExcessive)
		}
		if err := requireMap(drained.ReplaceNode("n2", Node{Name: "added", Address: "added:1"})).CheckReplicaGrowth(drained); err != nil {
			t.Errorf("a replacement that adds no replica gives %v, expected no error", err)
		}
	}
}
