package node

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// flushAndGetSegmentVersion returns the highest version of the node's log segments after its next flush.
func (n *testNode) flushAndGetSegmentVersion() (version uint32) {
	// The first flush may have begun already.
	for range 2 {
		flushCount := n.getStatus().Counters.Flushes
		requireNoError(n.t, n.runOnLoop(n.t.Context(), (*engine.Engine).RequestFlush))
		waitUntil(n.t, "a flush", func() bool { return n.getStatus().Counters.Flushes > flushCount })
	}
	image := n.disk.Clone(memfs.AsImage)
	for _, path := range slices.DeleteFunc(image.ListPaths(), func(path string) bool { return !strings.HasPrefix(path, "/data/log-") }) {
		image.EditFile(path, func(data []byte) []byte {
			version = max(version, binary.LittleEndian.Uint32(data[8:]))
			return data
		})
	}
	return version
}

func TestLogGetsSectorChecksumsWithTheMapOfVersion5(t *testing.T) {
	var nodes []*testNode
	var entries []placement.Node
	for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
		n := startNode(t, name)
		nodes = append(nodes, n)
		entries = append(entries, n.getMapEntry())
	}
	config := placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: 1, Settings: placement.Settings{ReplicaCount: 5}, ProtocolVersion: protocol.Version4}
	clusterMap, err := placement.NewMap(config, entries)
	requireNoError(t, err)
	n := nodes[0]
	requireNoError(t, n.AdoptMap(clusterMap))
	requireNoError(t, n.requireVersion(protocol.Version5, clusterMap.Version))
	if version := n.flushAndGetSegmentVersion(); version != 1 {
		t.Fatalf("a segment has version %d while the raise can be canceled, expected 1", version)
	}
	requireNoError(t, n.AdoptMap(clusterMap.RaiseProtocolVersion(protocol.Version5)))
	if version := n.flushAndGetSegmentVersion(); version != 2 {
		t.Fatalf("the segments have version %d after the raise, expected 2", version)
	}
}
