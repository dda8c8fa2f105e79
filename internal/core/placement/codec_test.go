package placement

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

func buildSampleMap(t testReporter) *Map {
	nodes := buildNodes(1, 8, 3)
	nodes[0].InitBootID, nodes[0].Machine, nodes[0].Capacity = math.MaxUint64, "m1", 3
	config := Config{ClusterID: 99, ClusterName: "wallet", ShardCount: 4, Settings: Settings{MinWriteCopies: 3, FailureMargin: 2}}
	return requireMap(t)(requireMap(t)(NewMap(config, nodes)).DrainNode("n2"))
}

func TestCodecRoundTripAndTruncation(t *testing.T) {
	m := buildSampleMap(t)
	encoded := m.Encode()
	if decoded := requireMap(t)(Decode(encoded)); !reflect.DeepEqual(decoded, m) {
		t.Errorf("decoded map is %+v, expected %+v", decoded, m)
	}
	for length := range encoded {
		if _, err := Decode(encoded[:length]); err == nil {
			t.Fatalf("a prefix of %d bytes was accepted", length)
		}
	}
	encoded[0]++
	if _, err := Decode(encoded); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("error is %v, expected ErrNewerFormat", err)
	}
}

func TestOlderEncodingsRoundTrip(t *testing.T) {
	m := buildSampleMap(t)
	expectedShards := slices.Clone(m.Shards)
	for index := range expectedShards {
		expectedShards[index].CoMembers = nil // version 6 added them
	}
	for version := protocol.Version1; version < protocol.Latest; version++ {
		encoded := m.EncodeFor(version)
		decoded := requireMap(t)(Decode(encoded))
		if encoded[0] != byte(version) || decoded.ProtocolVersion != version || decoded.Supports(protocol.Latest) {
			t.Errorf("format byte is %d and protocol version %d, expected %d", encoded[0], decoded.ProtocolVersion, version)
		}
		if !reflect.DeepEqual(decoded.Encode(), encoded) || !reflect.DeepEqual(decoded.Shards, expectedShards) {
			t.Errorf("a map at protocol version %d changed in a round trip", version)
		}
	}
}

func TestFindShardDividesTheHashIntoEqualRanges(t *testing.T) {
	m := buildSampleMap(t)
	for keyHash, expected := range map[uint64]quorum.ShardID{0: 1, 1<<62 - 1: 1, 1 << 62: 2, 1 << 63: 3, math.MaxUint64: 4} {
		if actual := m.FindShard(keyHash); actual != expected {
			t.Errorf("FindShard(%#x) = %d, expected %d", keyHash, actual, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(buildSampleMap(f).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		if err != nil {
			return
		}
		m.ListPeers(m.Shards[m.FindShard(math.MaxUint64)].Members[0])
		if decoded := requireMap(t)(Decode(m.Encode())); !reflect.DeepEqual(decoded, m) {
			t.Errorf("decoded map is %+v, expected %+v", decoded, m)
		}
	})
}
