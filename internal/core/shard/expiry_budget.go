package shard

import "time"

// maxReleasesPerTick is the number of Release entries that all shards of a node propose in one tick.
// A hold cannot be captured once it is due, so a backlog delays only the return of its amount.
const maxReleasesPerTick = 128

// expiryBudget divides the work of a tick evenly among the shards that had some in the previous one.
type expiryBudget struct {
	tickedAt                                  time.Duration
	usedCount, shardCount, previousShardCount int
}

// getShare returns at least 1, so that no shard waits for another's backlog.
func (b *expiryBudget) getShare(now time.Duration) int {
	if now != b.tickedAt {
		*b = expiryBudget{tickedAt: now, previousShardCount: b.shardCount}
	}
	return max(min(maxReleasesPerTick/max(b.previousShardCount, 1), maxReleasesPerTick-b.usedCount), 1)
}

func (b *expiryBudget) addReleases(count int) {
	if count > 0 {
		b.usedCount, b.shardCount = b.usedCount+count, b.shardCount+1
	}
}
