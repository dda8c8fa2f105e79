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
		"backlog":          {readCount: 60, callsPerRead: 300, busyTime: 10 * time.Millisecond, timeout: time.Second, isOverdue: true},
		"burst":            {readCount: 40, callsPerRead: 300, busyTime: 10 * time.Millisecond, timeout: time.Second},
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

func TestStandingBacklogMakesCallsOverdueEarlierThanABurst(t *testing.T) {
	const timeout, step = 5 * time.Second, 10 * time.Millisecond
	for name, test := range map[string]struct {
		// The previous probe was acknowledged after previousDelay, and the connection then had no input for idleTime.
		previousDelay, idleTime, delay time.Duration
		isOverdue                      bool
	}{
		"standing backlog":       {previousDelay: 2 * time.Second, delay: 600 * time.Millisecond, isOverdue: true},
		"start of a cycle":       {previousDelay: 3 * time.Second, delay: 400 * time.Millisecond},
		"burst of two probes":    {previousDelay: time.Second, delay: time.Second},
		"burst after an earlier": {previousDelay: 2 * time.Second, idleTime: 2 * time.Second, delay: 2 * time.Second},
	} {
		var probe backlogProbe
		now := time.UnixMilli(0)
		waitForInput := func(idleTime time.Duration) {
			probe.beginRead(now)
			now = now.Add(idleTime)
			probe.endRead(now)
		}
		readBacklog := func(duration time.Duration) {
			for range duration / step {
				for range callsPerProbe {
					probe.addCall()
				}
				now = now.Add(step)
				waitForInput(0)
			}
		}
		waitForInput(0)
		readBacklog(test.previousDelay)
		probe.noteAcknowledgement()
		waitForInput(test.idleTime)
		if readBacklog(test.delay); probe.isOverdue(now.Add(timeout)) != test.isOverdue {
			t.Errorf("%s: the probe is %+v; expected isOverdue to be %v", name, probe, test.isOverdue)
		}
	}
}

func TestBacklogNearMaxStreamsMakesCallsOverdue(t *testing.T) {
	const timeout, stepCount, step = 5 * time.Second, 60, 10 * time.Millisecond
	for name, test := range map[string]struct {
		// Two probes of 600 ms each see these calls, with idleTime between them.
		previousCallCount, callCount int
		idleTime                     time.Duration
		isOverdue                    bool
	}{
		"one probe":              {callCount: maxStreams * 4 / 5, isOverdue: true},
		"two probes":             {previousCallCount: maxStreams * 2 / 5, callCount: maxStreams * 2 / 5, isOverdue: true},
		"few calls":              {previousCallCount: maxStreams / 5, callCount: maxStreams / 5},
		"burst after an earlier": {previousCallCount: maxStreams * 2 / 5, callCount: maxStreams * 2 / 5, idleTime: time.Second},
	} {
		var probe backlogProbe
		now := time.UnixMilli(0)
		readCalls := func(callCount int) {
			for range stepCount {
				for range callCount / stepCount {
					probe.addCall()
				}
				now = now.Add(step)
				probe.beginRead(now)
				probe.endRead(now)
			}
		}
		probe.endRead(now)
		readCalls(test.previousCallCount)
		probe.noteAcknowledgement()
		now = now.Add(test.idleTime)
		probe.endRead(now)
		if readCalls(test.callCount); probe.isOverdue(now.Add(timeout)) != test.isOverdue {
			t.Errorf("%s: the probe is %+v; expected isOverdue to be %v", name, probe, test.isOverdue)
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
