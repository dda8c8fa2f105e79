package engine_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func (n *node) scrubFiles() (damageCount int) {
	if err := n.store.Scrub(func() bool { return true }, func(damage storage.Damage) {
		damageCount++
		n.engine.RepairDamage(damage)
	}); err != nil {
		n.cluster.T.Fatal(err)
	}
	return damageCount
}

func TestDamageOnAllIdleNodesIsRepairedFromMemory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fileName               string
		firstOffset, stepBytes int
	}{
		"checkpoint":     {"checkpoint-", 40, 1 << 20},
		"cluster map":    {"cluster-map", 40, 1 << 20},
		"manifest slot":  {"manifest", 40, 1 << 20},
		"segment header": {"log-", 3, 1 << 20},
		"log blocks":     {"log-", memfs.BlockBytes + 40, memfs.BlockBytes},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, enableFrequentCheckpoints)
			c.writeKeys(20)
			c.Put(1, "new")
			c.Advance(settleDelay)
			for _, n := range c.nodes[1:] {
				if err := n.store.SaveClusterMap([]byte("map")); err != nil || n.scrubFiles() != 0 {
					t.Fatalf("node %d reports damage to intact files, or the error %v", n.id, err)
				}
				for _, path := range n.disk.ListPaths() {
					n.disk.EditFile(path, func(data []byte) []byte {
						for offset := test.firstOffset; offset < len(data) && strings.Contains(path, test.fileName); offset += test.stepBytes {
							data[offset] ^= 0xff
						}
						return data
					})
				}
				if n.scrubFiles() == 0 {
					t.Fatalf("node %d found no damage", n.id)
				}
			}
			c.Advance(settleDelay)
			c.start(allNodes...)
			for _, n := range c.nodes[1:] {
				if encoded, _ := n.store.LoadClusterMap(); n.restored.Report.Damaged || len(n.restored.CorruptShards) > 0 || string(encoded) != "map" || n.scrubFiles() != 0 {
					t.Fatalf("node %d is still damaged: %+v, shards %v, map %q", n.id, n.restored.Report, n.restored.CorruptShards, encoded)
				}
			}
			c.expectValue("new", allNodes...)
			c.expectEqualReplicas()
		})
	}
}
