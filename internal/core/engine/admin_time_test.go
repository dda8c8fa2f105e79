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
