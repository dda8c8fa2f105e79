package shard

import (
	"slices"
	"testing"
	"time"
)

func TestExpiryBudgetIsSharedByAllShards(t *testing.T) {
	var budget expiryBudget
	runTick := func(now time.Duration, shardCount int) (shares []int) {
		for range shardCount {
			shares = append(shares, budget.getShare(now))
			budget.addReleases(shares[len(shares)-1])
		}
		return shares
	}
	const all, quarter = maxReleasesPerTick, maxReleasesPerTick / 4
	for index, expected := range [][]int{{all, 1, 1, 1}, {quarter, quarter, quarter, quarter}, {quarter}, {all}} {
		if shares := runTick(time.Duration(index+1), len(expected)); !slices.Equal(shares, expected) {
			t.Errorf("tick %d has the shares %v, expected %v", index, shares, expected)
		}
	}
}
