package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// K435: writes that took most of their timeout in the network shrank the window of short timeouts to its minimum.
func TestSlowNetworkRefusesNoWriteWithAShortTimeout(t *testing.T) {
	t.Parallel()
	const delay, timeout, warmUpDuration = 100 * time.Millisecond, 250 * time.Millisecond, 3 * time.Second
	c := startCluster(t)
	startTime := c.Now + warmUpDuration
	var writes []*scripted.Request
	c.runWithNetworkDelay(delay, warmUpDuration+2*time.Second, func() {
		if c.Now >= startTime {
			writes = append(writes, c.queueWrites(1, 2, timeout)...)
		}
	})
	appliedCount, refusedCount := countAnswers(writes, command.StatusOK), countAnswers(writes, command.StatusExhausted)
	if refusedCount > 0 || appliedCount < len(writes)*3/4 {
		t.Errorf("%d of %d writes were applied and %d refused, expected at least three quarters and no refusal", appliedCount, len(writes), refusedCount)
	}
}
