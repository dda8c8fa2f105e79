package core

// A leader can be healthy for its peers and slow only from here, so that no takeover helps. Its writes then go
// through another replica, once a relayed write has taken less time than a ping of the leader. That cannot hold for
// a leader that is busy or distant for everyone. journal/slow-client-path.md has the measurements.

import (
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

// relayPath is the fastest known way to a node's shards through another node. Updates race benignly.
type relayPath struct {
	// via is nil until a relayed write has succeeded. latency is that of its writes.
	via     atomic.Pointer[Session]
	latency atomicDuration
	// nextProbeAt paces the copies that try other relays.
	nextProbeAt atomicDuration
}

func (r *relayPath) addSample(via *Session, latency time.Duration) {
	switch current, average := r.via.Load(), r.latency.Load(); {
	case current == via:
		r.latency.Store(average + (latency-average)/4)
	case current == nil || latency < average || !current.isHealthy():
		r.via.Store(via)
		r.latency.Store(latency)
	}
}

// findRelay returns the connection of a relay that beats the direct one, or nil.
func (r *relayPath) findRelay(direct *Connection, now time.Duration) *Connection {
	via := r.via.Load()
	if via == nil || !via.isHealthy() || r.latency.Load() >= direct.readLatency.Load() {
		return nil
	}
	return via.getConnection(now)
}

// advanceOnSlowPath precedes the attempt on direct, the degraded connection to the leader.
// It returns the time until which a relay replaces that attempt, or 0.
func (p *partition) advanceOnSlowPath(op *operation, direct *Connection, now time.Duration) time.Duration {
	path := &direct.session.relayPath
	if op.sendCount == 0 {
		if relay := path.findRelay(direct, now); relay != nil {
			op.startsWithRelay = p.send(op, relay, roleRelay, now)
		}
		p.probeSlowPath(op, direct, now)
	}
	if !op.startsWithRelay {
		return 0
	}
	first := &op.attempts[0]
	overdueAt := first.sentAt + 3*path.latency.Load() + overdueWriteMargin
	if op.attemptMask&1 != 0 && now < overdueAt {
		return overdueAt
	}
	// The relay may never answer, so this is the only sample.
	path.latency.Store(max(path.latency.Load(), now-first.sentAt))
	op.startsWithRelay = false
	return 0
}

// advanceTurnOnSlowPath sends the first attempt of a Turn through the relay that the writes use, since only the leader
// can order its callers. It returns the time until which that attempt needs no hedge, or 0.
func (p *partition) advanceTurnOnSlowPath(op *operation, now time.Duration) time.Duration {
	path := &op.route.leader.relayPath
	// Below protocol version 6 a relay does not learn the caller's timeout, and would end a wait early.
	if op.sendCount == 0 && op.route.clusterMap.Supports(protocol.Version6) {
		relay := op.selectTurnRelay(now)
		op.startsWithRelay = relay != nil && p.send(op, relay, roleRelay, now)
	}
	overdueAt := op.attempts[0].sentAt + 3*path.latency.Load() + overdueWriteMargin
	if !op.startsWithRelay || op.sendCount > 1 || op.attemptMask == 0 || now >= overdueAt {
		return 0
	}
	return overdueAt
}

// selectTurnRelay returns the relay around a slow or cut path to the leader, or nil.
func (op *operation) selectTurnRelay(now time.Duration) *Connection {
	shardRoute := op.route
	direct := shardRoute.leader.getConnection(now)
	if direct == nil || direct.getHealth() == unresponsive {
		if !shardRoute.isLeaderCutOff(direct, now) {
			return nil
		}
		return op.selectFollower(shardRoute.leaderConfirmedBy, now)
	}
	if direct.getHealth() == degraded {
		return shardRoute.leader.relayPath.findRelay(direct, now)
	}
	return nil
}

// probeSlowPath sometimes sends a copy of op to another replica: to try it as the relay, or to ask whether the leader has changed.
func (p *partition) probeSlowPath(op *operation, direct *Connection, now time.Duration) {
	path, shardRoute := &direct.session.relayPath, op.route
	faultAge := now - direct.degradedAt.Load()
	role := roleRelay
	switch {
	case faultAge > relayDelay && now >= path.nextProbeAt.Load():
		path.nextProbeAt.Store(now + min(faultAge/8, maxPathProbeInterval))
	case op.startsWithRelay && now-shardRoute.leaderConfirmedAt > leaderConfirmationInterval && now >= shardRoute.nextDiscoveryAt:
		role = roleDiscovery
		shardRoute.nextDiscoveryAt = now + maxUnavailableBackoff
	default:
		return
	}
	if target := op.selectReplica(now, true); target != nil {
		p.sendCopy(op, target, role, now)
	}
}
