package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
)

// An isolated node neither recovers nor campaigns, so its frames contain only recovery queries.
func TestRecoveryQueriesOfManyShardsShareOneRate(t *testing.T) {
	t.Parallel()
	measureSentBytes := func(shardCount int) (sentBytes int) {
		c := createCluster(t, func(options *engine.Options) { options.RecoveryTimeout = engine.DefaultOptions().RecoveryTimeout })
		c.clusterMap.Shards = slices.Repeat([]placement.Shard{{Members: allNodes}}, shardCount)
		c.crash(2, 3, 4, 5)
		c.sendMap(1)
		c.Advance(3 * time.Second)
		c.intercept = func(sent frame) bool {
			sentBytes += len(sent.data)
			return false
		}
		c.Advance(3 * time.Second)
		return sentBytes
	}
	if actual, baseline := measureSentBytes(1200), measureSentBytes(300); actual > baseline*5/4 {
		t.Fatalf("a node sent %d bytes for 1200 shards, expected about the %d for 300", actual, baseline)
	}
}
