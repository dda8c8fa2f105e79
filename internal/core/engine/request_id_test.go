package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestOwnRequestIDIsAdmittedDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{15 * time.Minute, -15 * time.Minute} {
		c := startCluster(t)
		c.Put(1, "0")
		c.nodes[2].clockErrorMs = clockError.Milliseconds()
		c.Advance(time.Second)
		increment := c.buildIncrement()
		increment.RequestID = c.nodes[2].engine.BuildRequestID(0, c.newID())
		c.ExpectStatus(c.Submit(1, increment), command.StatusOK)
	}
}
