package core

// The first mark of an overload takes a round trip through the queue that the overload is filling, and until then every window is
// open. A fault does not raise a router's own rate of calls, and an overload does. So while that rate surges, the silence of a
// node closes its window too. The excess then waits in the router, and only a result can show that it must be refused.

import (
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/admission"
)

const (
	// These are the time constants of the recent and the usual rate. With the second, a surge ends within 0.7 s.
	recentRateDecayTime = 50 * time.Millisecond
	usualRateDecayTime  = time.Second
	// A surge has surgeFactor times the usual operations, plus minSurgeOperations, which covers the random bursts of a low rate.
	surgeFactor        = 2
	minSurgeOperations = 2
)

// surgeMeter compares a router's recent rate of new operations with its usual one.
type surgeMeter struct {
	// Tick owns these. The counts decay with their time constants.
	recentCount, usualCount float64
	updatedAt               time.Duration

	isSurging atomic.Bool
}

// noteTick takes the number of operations since the previous tick.
func (m *surgeMeter) noteTick(operationCount int, now time.Duration) {
	elapsed := float64(now - m.updatedAt)
	m.updatedAt = now
	m.recentCount = m.recentCount/(1+elapsed/float64(recentRateDecayTime)) + float64(operationCount)
	m.usualCount = m.usualCount/(1+elapsed/float64(usualRateDecayTime)) + float64(operationCount)
	isSurging := m.recentCount > surgeFactor*m.getUsualRate()*recentRateDecayTime.Seconds()+minSurgeOperations
	if isSurging != m.isSurging.Load() {
		m.isSurging.Store(isSurging)
	}
}

// getUsualRate returns operations per second. Only Tick may call it.
func (m *surgeMeter) getUsualRate() float64 { return m.usualCount / usualRateDecayTime.Seconds() }

// mayBeDelayedBySurge is false for a node that is unresponsive while most others answer, which has failed.
func (c *Connection) mayBeDelayedBySurge() bool {
	r := c.session.core
	return r.surge.isSurging.Load() && (c.getHealth() != unresponsive || r.areMostNodesSilent.Load())
}

// limitSurge takes a silent connection. It closes the node's window at the requests in flight, if their results are overdue.
func (c *Connection) limitSurge(now time.Duration) {
	if !c.mayBeDelayedBySurge() || c.writeLatency.Load() == 0 { // without a result, the network may be slow
		return
	}
	a := &c.session.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.window.CountPermits() == 0 || now-a.awaitedSince <= max(admission.TargetDelay, c.getWriteDelay()) || a.isOverloaded(now) {
		return
	}
	if a.window.IsOpen() || now < a.acceptsAllUntil {
		a.window.Close(now)
		a.congestedAt.Store(now)
		a.acceptsAllUntil = now + burstMeasurementDelay
	}
}
