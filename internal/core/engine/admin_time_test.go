package engine_test

import (
	"testing"
	"time"
)

func TestTimeBoundsIgnoreWrongMinority(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		c := startCluster(t)
		c.Put(1, "0")
		c.nodes[1].clockErrorMs = clockError.Milliseconds()
		c.nodes[2].clockErrorMs = clockError.Milliseconds()
		c.Advance(time.Second)
		bounds := c.nodes[1].engine.ReadTimeBounds()
		if !bounds.HasPeerClock || bounds.CheckAgreement() != nil || c.getUnixMs()-bounds.EarliestMs > 1000 || bounds.LatestMs-c.getUnixMs() > 1000 {
			t.Errorf("with a clock error of %v, the bounds are %+v, expected about %d", clockError, bounds, c.getUnixMs())
		}
	}
}

func TestTimeBoundsOfWrongClockBesideDeadNodesDisagree(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(1, 4, 5)
	c.nodes[1].clockErrorMs = (24 * time.Hour).Milliseconds()
	c.restartProcess(1)
	if bounds := c.nodes[1].engine.ReadTimeBounds(); bounds.HasPeerClock {
		t.Errorf("before the first frame, the bounds are %+v, expected no peer's clock", bounds)
	}
	c.Advance(time.Second)
	bounds := c.nodes[1].engine.ReadTimeBounds()
	if !bounds.HasPeerClock || bounds.CheckAgreement() == nil || bounds.EarliestMs > c.getUnixMs()+1000 {
		t.Errorf("the bounds are %+v, expected them to disagree and to start at about %d", bounds, c.getUnixMs())
	}
}

// Node 1 still knows the right time, but node 3 would not after a reboot.
func TestFastClockBesideDeadNodesRefusesHistoryStart(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{24 * time.Hour, 0, -24 * time.Hour} {
		c := startCluster(t)
		c.Put(1, "0")
		c.nodes[3].clockErrorMs = clockError.Milliseconds()
		c.Advance(time.Second)
		if err := c.nodes[1].engine.ReadTimeBounds().CheckHistoryStart(); err != nil {
			t.Errorf("with all nodes and a clock error of %v, the error is %v, expected none", clockError, err)
		}
		c.crash(4, 5)
		c.Advance(time.Minute)
		if err := c.nodes[1].engine.ReadTimeBounds().CheckHistoryStart(); (err != nil) != (clockError > 0) {
			t.Errorf("beside dead nodes and a clock error of %v, the error is %v, expected one only for a fast clock", clockError, err)
		}
	}
}
