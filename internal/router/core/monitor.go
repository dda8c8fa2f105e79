package core

import (
	"slices"
	"time"
)

// connectionMonitor judges the open connections. Tick owns it.
type connectionMonitor struct {
	connections    []*Connection
	latencies      []time.Duration
	nextBaselineAt time.Duration
	reads          rateMeter
	pingIndex      int
}

// checkConnections reports whether the queue of a node has entries.
func (m *connectionMonitor) checkConnections(r *Core, now time.Duration) (isBacklogged bool) {
	r.sessionMutex.Lock()
	m.connections, r.unmonitored = append(m.connections, r.unmonitored...), nil
	r.sessionMutex.Unlock()
	m.connections = slices.DeleteFunc(m.connections, func(conn *Connection) bool { return conn.isClosed.Load() })
	if now >= m.nextBaselineAt {
		elapsed := now - m.nextBaselineAt + baselineInterval
		for _, conn := range m.connections {
			conn.decayStalls(elapsed)
		}
		m.nextBaselineAt = now + baselineInterval
		r.baseline.Store(m.computeBaseline())
	}
	silentCount := 0
	lateness := r.starvation.noteTick(now)
	for _, conn := range m.connections {
		if lateness > maxTickLateness {
			conn.excuseSilence(lateness, now)
		}
		if conn.isUsed.Load() {
			conn.isUsed.Store(false)
			conn.lastUsedAt = now
		}
		silence := conn.getSilence(now)
		if silence > maxSilentDuration || now-conn.lastUsedAt > r.config.IdleTimeout {
			conn.link.Close()
			continue
		}
		conn.updateHealth(now, silence, r.baseline.Load())
		if conn.isSilent(now) {
			silentCount++
			conn.limitSurge(now)
		}
		conn.session.startQueuedOperations(now)
		isBacklogged = isBacklogged || conn.session.admission.isBacklogged.Load()
	}
	r.areMostNodesSilent.Store(2*silentCount > len(m.connections))
	return isBacklogged
}

// computeBaseline returns the read latency at the first tercile, which stays low
// while up to two thirds of the nodes are slow.
func (m *connectionMonitor) computeBaseline() time.Duration {
	m.latencies = m.latencies[:0]
	for _, conn := range m.connections {
		if latency := conn.readLatency.Load(); latency > 0 {
			m.latencies = append(m.latencies, latency)
		}
	}
	if len(m.latencies) == 0 {
		return 0
	}
	slices.Sort(m.latencies)
	return m.latencies[len(m.latencies)/3]
}

// PingNextNode pings the responsive connections in turn, and reports whether there is one.
// The response calls Host.NoteStaleMap if the node has a newer map. Calls must not overlap with Tick.
func (r *Core) PingNextNode(now time.Duration) bool {
	m := &r.monitor
	for range m.connections {
		m.pingIndex = (m.pingIndex + 1) % len(m.connections)
		if conn := m.connections[m.pingIndex]; !conn.isClosed.Load() && conn.getHealth() != unresponsive {
			conn.sendPing(now)
			return true
		}
	}
	return false
}
