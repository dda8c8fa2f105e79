package h2server

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestOnlyABacklogMakesCallsOverdue(t *testing.T) {
	for name, test := range map[string]struct {
		readCount, callsPerRead int
		// Each read waits idleTime for input, and its calls take busyTime.
		idleTime, busyTime, timeout time.Duration
		isAcknowledged, isOverdue   bool
	}{
		"backlog":          {readCount: 60, callsPerRead: 300, busyTime: 10 * time.Millisecond, timeout: 5 * time.Second, isOverdue: true},
		"closed loop":      {readCount: 60, callsPerRead: 300, busyTime: 10 * time.Millisecond, timeout: 5 * time.Second, isAcknowledged: true},
		"long timeout":     {readCount: 60, callsPerRead: 300, busyTime: 10 * time.Millisecond, timeout: time.Minute},
		"distant caller":   {readCount: 60, callsPerRead: 300, idleTime: 30 * time.Millisecond, busyTime: time.Millisecond, timeout: time.Second},
		"light connection": {readCount: 400, callsPerRead: 1, busyTime: 10 * time.Millisecond, timeout: time.Second},
		"one pause":        {readCount: 1, callsPerRead: 600, busyTime: 3 * time.Second, timeout: 5 * time.Second},
	} {
		var probe backlogProbe
		now := time.UnixMilli(0)
		probe.endRead(now)
		for range test.readCount {
			if test.isAcknowledged {
				probe.noteAcknowledgement()
			}
			for range test.callsPerRead {
				probe.addCall()
			}
			probe.beginRead(now.Add(test.busyTime))
			now = now.Add(test.busyTime + test.idleTime)
			probe.endRead(now)
		}
		if probe.isOverdue(now.Add(test.timeout)) != test.isOverdue || probe.isOverdue(time.Time{}) {
			t.Errorf("%s: the probe is %+v; expected isOverdue to be %v, and false without a deadline", name, probe, test.isOverdue)
		}
	}
}

func TestBusyConnectionIsProbedAgainAfterEachAcknowledgement(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	for index := range uint32(2 * callsPerProbe) {
		if c.sendCall(2*index+1, "/unary/Echo"); (index+1)%callsPerProbe == 0 {
			requireNoError(t, c.WritePing(true, readNext[*http2.PingFrame](c).Data))
		}
	}
}
