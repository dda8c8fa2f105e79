package placement

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestNewMapRefusesTooManyReplicasPerNode(t *testing.T) {
	for _, test := range []struct {
		nodeCount, shardCount int
		isAccepted            bool
	}{{7, 16384, true}, {6, 16384, true}, {6, 16385, false}, {7, MaxShardCount, false}, {30, MaxShardCount, true}} {
		_, err := NewMap(Config{ShardCount: test.shardCount}, buildNodes(1, test.nodeCount, 1))
		if (err == nil) != test.isAccepted || err != nil && !strings.Contains(err.Error(), "or more nodes") {
			t.Errorf("%d shards on %d nodes: error is %v, expected acceptance: %t", test.shardCount, test.nodeCount, err, test.isAccepted)
		}
	}
}

func TestMoveNodeChangesOnlyTheAddress(t *testing.T) {
	m := buildSampleMap(t)
	moved := requireMap(t)(m.MoveNode("n1", "moved.example:1"))
	if repeated := requireMap(t)(moved.MoveNode("n1", "moved.example:1")); repeated != moved || moved.Version != m.Version+1 {
		t.Errorf("the versions are %d, %d and %d, expected one change", m.Version, moved.Version, repeated.Version)
	}
	restored := requireMap(t)(moved.MoveNode("n1", m.FindNodeByName("n1").Address))
	if restored.Version = m.Version; string(restored.Encode()) != string(m.Encode()) {
		t.Errorf("the map is %+v after a move and its reverse, expected %+v", restored, m)
	}
	for name, address := range map[string]string{"n1": "no-port", "absent": "host:1"} {
		if _, err := m.MoveNode(name, address); err == nil {
			t.Errorf("MoveNode(%q, %q) succeeded, expected an error", name, address)
		}
	}
	if lowered := m.RaiseProtocolVersion(protocol.Version1); lowered.ProtocolVersion != m.ProtocolVersion {
		t.Errorf("the protocol version fell to %d", lowered.ProtocolVersion)
	}
}
