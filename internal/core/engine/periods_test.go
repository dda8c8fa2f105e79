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

// Only three of five nodes return, so their bounds on the time include the wrong clocks.
func TestSlowMinorityDatesNoChangeInClosedPeriod(t *testing.T) {
	t.Parallel()
	const clockError = -20 * time.Minute
	for _, clockErrors := range [][]time.Duration{{clockError, clockError, 0}, {clockError, 0, clockError}, {0, clockError, clockError}} {
		c := checkCluster{startSettingsCluster(t)}
		endMs := c.getUnixMs()
		c.expectPage(c.submitPeriod(1, math.MinInt64, endMs))
		leader := c.rebootWithClockErrors(time.Second, clockErrors...)
		c.incrementSource(leader, 1)
		c.expectNewestRecord(leader, sourceShard, history.KindAdd, endMs)
		c.expectRefusal(c.submitPeriod(leader, endMs, c.getUnixMs()), command.StatusUnavailable, command.RefusalClockSkew)
	}
}

func TestFastMinorityClosesNoFuturePeriod(t *testing.T) {
	t.Parallel()
	const clockError = time.Hour
	for _, clockErrors := range [][]time.Duration{{clockError, clockError, 0}, {clockError, 0, clockError}, {0, clockError, clockError}} {
		c := checkCluster{startSettingsCluster(t)}
		leader := c.rebootWithClockErrors(time.Second, clockErrors...)
		c.incrementSource(leader, 1)
		c.expectRefusal(c.submitPeriod(leader, math.MinInt64, c.getUnixMs()+(clockError/2).Milliseconds()), command.StatusUnavailable, command.RefusalClockSkew)
	}
}

// The write waits at a new leader that has yet to apply its predecessor's ClosePeriod.
func TestSlowLeaderWaitsForTheTimeOfItsPredecessor(t *testing.T) {
	t.Parallel()
	c := startSettingsCluster(t)
	leader := c.rebootWithClockErrors(time.Hour, 0, 0, 0, 0, 0) // it makes the logged time old
	endMs := c.getUnixMs()
	c.expectPage(c.submitPeriod(leader, math.MinInt64, endMs))
	c.crash(allNodes...)
	running := allNodes[:3]
	c.nodes[1].clockErrorMs -= (20 * time.Minute).Milliseconds()
	c.nodes[2].clockErrorMs -= (20 * time.Minute).Milliseconds()
	c.restartProcess(running...)
	for range 100 {
		for _, id := range running {
			c.submitByKey(id, c.buildAddToSource(1))
		}
		c.Advance(100 * time.Millisecond)
	}
	records := c.listTailRecords(c.WaitForLeader(running...), sourceShard)
	if len(records) == 0 || records[0].TimeMs < endMs {
		t.Fatalf("the records are %+v, expected a first one from %d", records[:min(len(records), 1)], endMs)
	}
}

// Nodes 1 and 2 are a quorum of the shard and a minority of the cluster, so no right clock answers.
func TestIsolatedWrongMinorityKeepsPeriodsClosed(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{-20 * time.Minute, time.Hour} {
		c := checkCluster{&paymentCluster{cluster: createCluster(t)}}
		c.clusterMap.ProtocolVersion = protocol.Version6
		c.clusterMap.Shards[sourceShard].Members = allNodes[:3]
		c.clusterMap.MinWriteCopies = 2
		c.from = c.findKey("from", sourceShard)
		c.setSetting("history_retention", "720h", allNodes...)
		c.WaitForLeader(allNodes[:3]...)
		c.Advance(settleDelay)
		endMs := c.getUnixMs()
		c.expectPage(c.submitPeriod(1, math.MinInt64, endMs))
		c.nodes[1].clockErrorMs = clockError.Milliseconds()
		c.nodes[2].clockErrorMs = clockError.Milliseconds()
		c.Advance(settleDelay)
		c.crash(3, 4, 5)
		c.Advance(10 * time.Second)
		leader := c.WaitForLeader(1, 2)
		c.Put(leader, "1")
		c.Advance(settleDelay)
		timeMs := c.listTailRecords(leader, sourceShard)[0].TimeMs
		if maxTimeMs := c.getUnixMs() + history.MaxClockStepMs; timeMs < endMs || timeMs > maxTimeMs {
			t.Errorf("with the clock error %v the change has the time %d, expected %d to %d", clockError, timeMs, endMs, maxTimeMs)
		}
		openEndMs := c.getUnixMs() + max(clockError/2, 0).Milliseconds()
		c.expectRefusal(c.submitPeriod(leader, endMs, openEndMs), command.StatusUnavailable, command.RefusalClockSkew)
	}
}
