package core

import (
	"testing"
	"time"
)

// K435: a few timeouts closed the window, and it stayed closed while answers took over half of the timeout.
func TestSlowQuorumWithinTheTimeoutIsNoLastingOverload(t *testing.T) {
	const timeout, interval = 250 * time.Millisecond, 2 * time.Millisecond
	f := newNodeFixture(t)
	f.offerAdds(interval, time.Second, timeout)
	f.extraLatency = 300 * time.Millisecond
	f.offerAdds(interval, 200*time.Millisecond, timeout)
	f.extraLatency = 180 * time.Millisecond
	f.offerAdds(interval, 7*time.Second, timeout)
	totals := f.offerAdds(interval, 2*time.Second, timeout)
	f.runFor(timeout)
	f.expectOnlySuccesses(totals, 1000)
}
