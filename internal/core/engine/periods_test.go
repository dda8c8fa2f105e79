package engine_test

import (
	"math"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) submitPeriod(id quorum.NodeID, startMs, endMs int64) *scripted.Request {
	return c.submitByKey(id, command.ListChangesArguments{Limit: 10, StartMs: startMs, EndMs: endMs}.BuildCommand(c.from))
}

func (c *paymentCluster) stepAllClocks(offset time.Duration) {
	for _, id := range allNodes {
		c.nodes[id].clockErrorMs += offset.Milliseconds()
	}
	c.Advance(settleDelay)
}

func TestPeriodHasTheChangeThatWasInFlightAtItsEnd(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		c := startPaymentClusterAt(t, version)
		c.setSetting("history_retention", "720h", allNodes...)
		c.Advance(settleDelay)
		c.Partition(1)
		deposit := c.submitByKey(1, c.buildAddToSource(1))
		c.Advance(2 * stepInterval)
		endMs := c.getUnixMs()
		c.ExpectStatus(c.submitPeriod(3, math.MinInt64, endMs), command.StatusRedirect)
		listing := c.submitPeriod(1, math.MinInt64, endMs)
		c.Heal()
		c.ExpectStatus(deposit, command.StatusOK)
		c.expectPage(listing, 101)
		c.expectPage(c.submitPeriod(1, endMs, math.MaxInt64))
	}
}

func TestClosedPeriodGetsNoChangeFromASlowerClock(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t, enableFrequentCheckpoints)
	endMs := c.getUnixMs()
	c.expectPage(c.submitPeriod(1, math.MinInt64, endMs))
	c.stepAllClocks(-time.Minute)
	c.incrementSource(1, 30)
	c.restartProcess(allNodes...)
	c.waitForRecovery(allNodes...)
	c.incrementSource(c.WaitForLeader(allNodes...), 1)
	for _, id := range allNodes {
		c.expectPage(c.submitPeriod(id, math.MinInt64, endMs))
	}
	c.expectEqualReplicas()
}

func TestPeriodIsRefusedShortlyBeforeItsEnd(t *testing.T) {
	t.Parallel()
	c := checkCluster{startSettingsCluster(t)}
	c.incrementSource(1, 1)
	c.expectRefusal(c.submitPeriod(1, math.MinInt64, c.getUnixMs()+time.Minute.Milliseconds()), command.StatusUnavailable, command.RefusalClockSkew)
	c.expectPage(c.submitPeriod(3, math.MinInt64, c.getUnixMs()+time.Hour.Milliseconds()), 101)
}

func TestOldPeriodNeedsNoLeader(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	c.incrementSource(1, 1)
	c.Advance(settleDelay)
	c.crash(1)
	c.expectPage(c.submitPeriod(3, math.MinInt64, c.getUnixMs()-time.Hour.Milliseconds()))
}

func TestPeriodOfWrongClocksDatesNoLaterChange(t *testing.T) {
	t.Parallel()
	const clockError = 24 * time.Hour
	c := startSettingsCluster(t)
	c.stepAllClocks(clockError)
	c.expectPage(c.submitPeriod(1, math.MinInt64, c.getUnixMs()+clockError.Milliseconds()-time.Second.Milliseconds()))
	c.stepAllClocks(-clockError)
	c.Advance(15 * time.Second)
	startMs := c.getUnixMs()
	c.incrementSource(1, 1)
	c.expectNewestRecord(3, sourceShard, history.KindAdd, startMs)
}

// The listing arrives while history is still off in the applied state, so nothing compares its end with the clock then.
func TestPeriodIsRefusedBeforeItsEndWhileHistoryIsTurnedOn(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		c := startPaymentClusterAt(t, version)
		c.setDisksStalled(true, allNodes...)
		c.setSetting("history_retention", "720h", allNodes...)
		c.Advance(50 * time.Millisecond)
		listing := c.submitPeriod(1, math.MinInt64, c.getUnixMs()+time.Minute.Milliseconds())
		c.setDisksStalled(false, allNodes...)
		c.ExpectStatus(listing, command.StatusUnavailable)
	}
}
