package engine_test

import (
	"math"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// Only three of five nodes return, so their bounds on the time include the wrong clocks.
func TestSlowMinorityStartsNoHistoryBeforeUnrecordedChange(t *testing.T) {
	t.Parallel()
	const clockError = -4 * time.Minute
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		for _, clockErrors := range [][]time.Duration{{clockError, clockError, 0}, {clockError, 0, clockError}, {0, clockError, clockError}} {
			c := startPaymentClusterAt(t, version)
			unrecordedMs := c.getUnixMs()
			c.incrementSource(1, 1)
			leader := c.rebootWithClockErrors(time.Second, clockErrors...)
			c.setSetting("history_retention", "720h", allNodes[:len(clockErrors)]...)
			c.Advance(settleDelay)
			listing := c.submitPeriod(leader, math.MinInt64, math.MaxInt64)
			c.ExpectStatus(listing, command.StatusOK)
			page, err := command.DecodeChangePage(listing.Value)
			if err != nil || page.RetainedSinceMs <= unrecordedMs || page.RetainedSinceMs > c.getUnixMs() {
				t.Errorf("at version %d with the clock errors %v, retained_since is %d (error %v), expected a time from %d to %d",
					version, clockErrors, page.RetainedSinceMs, err, unrecordedMs+1, c.getUnixMs())
			}
		}
	}
}
