package core

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// Session is the router's state for one node. It outlives the node's connections.
type Session struct {
	core *Core
	id   quorum.NodeID
	conn atomic.Pointer[Connection] // nil while disconnected

	// isActive is set from Host.StartDial until FailDial or Connection.NoteClosed. It guards dialBackoff and random.
	isActive      atomic.Bool
	dialBackoff   time.Duration
	random        rand.PCG
	dialStartedAt atomicDuration
	nextDialAt    atomicDuration
	dialError     atomic.Pointer[error] // nil if the latest dial succeeded
	// denial is set if the node refused the credential in the latest dial.
	denial atomic.Pointer[denial]
	// unreachableSince is zero while the node answers.
	unreachableSince atomicDuration
	relayPath        relayPath
	discoveries      discoveryBudget
	admission        nodeAdmission
	// needlessCopiesUntil is when time will have refunded the copies that only confirmed this node as the leader.
	needlessCopiesUntil atomicDuration
}

// GetSession returns the session of the node id, which it creates if necessary.
func (r *Core) GetSession(id quorum.NodeID) *Session {
	r.sessionMutex.Lock()
	defer r.sessionMutex.Unlock()
	if r.sessions[id] == nil {
		r.sessions[id] = &Session{core: r, id: id}
		r.sessions[id].random.Seed(^r.config.Seed, uint64(id))
	}
	return r.sessions[id]
}

// GetNodeID returns the session's node.
func (s *Session) GetNodeID() quorum.NodeID { return s.id }

// IsConnected reports whether the session has an open connection.
func (s *Session) IsConnected() bool { return s.conn.Load() != nil }

// getRoundTrip uses the duration of the dial until the first ping is answered.
func (s *Session) getRoundTrip() time.Duration {
	conn := s.conn.Load()
	if conn == nil {
		return 0
	}
	return cmp.Or(conn.readLatency.Load(), max(conn.openedAt-s.dialStartedAt.Load(), 0))
}

// Connect starts a dial if one is due, and reports whether the node has answered on an open connection.
func (s *Session) Connect(now time.Duration) bool {
	conn := s.getConnection(now)
	return conn != nil && conn.pingAnsweredAt.Load() != 0
}

// getConnection returns the open connection, or starts a dial and returns nil.
// Requests never queue behind a dial, so a failed dial leaves no write in doubt.
func (s *Session) getConnection(now time.Duration) *Connection {
	conn := s.conn.Load()
	if conn == nil && now >= s.nextDialAt.Load() && s.isActive.CompareAndSwap(false, true) {
		s.dialStartedAt.Store(now)
		s.markUnreachable(now)
		s.core.host.StartDial(s)
	}
	return conn
}

// Open ends a dial that succeeded. The host must call NoteClosed on the result once link has failed.
func (s *Session) Open(link Link, now time.Duration) *Connection {
	s.denial.Store(nil)
	s.dialError.Store(nil)
	s.unreachableSince.Store(0)
	conn := newConnection(s, link, now)
	s.core.sessionMutex.Lock()
	s.core.unmonitored = append(s.core.unmonitored, conn)
	s.core.sessionMutex.Unlock()
	conn.sendPing(now)
	s.conn.Store(conn)
	return conn
}

// FailDial ends a dial that failed with err. isDenial means that the node refused the caller's credential.
func (s *Session) FailDial(err error, isDenial bool, now time.Duration) {
	if isDenial {
		s.denial.Store(&denial{err, now + denialLifetime})
	} else {
		s.denial.Store(nil)
	}
	s.dialError.Store(&err)
	s.scheduleDial(now)
}

func (s *Session) scheduleDial(now time.Duration) {
	s.nextDialAt.Store(now + drawBackoff(&s.random, s.dialBackoff))
	s.dialBackoff = min(max(2*s.dialBackoff, minDialBackoff), maxDialBackoff)
	s.isActive.Store(false)
}

func (s *Session) markUnreachable(since time.Duration) {
	s.unreachableSince.value.CompareAndSwap(0, int64(since))
}

// isDialingSince reports whether a dial that is likely to succeed began at or after since.
func (s *Session) isDialingSince(since time.Duration) bool {
	return s.dialStartedAt.Load() >= since && s.dialError.Load() == nil
}

// mayAcceptDial takes a disconnected session. It is true for a node that this router has had no reason to dial.
func (s *Session) mayAcceptDial(now time.Duration) bool {
	return s.isDialingSince(now-maxDialBackoff) || !s.isActive.Load() && s.dialError.Load() == nil
}

func (s *Session) isHealthy() bool {
	conn := s.conn.Load()
	return conn != nil && conn.getHealth() == healthy
}

// isDown is false for a node that is only slow or briefly paused, or has not been dialed.
func (s *Session) isDown(now time.Duration) bool {
	conn := s.conn.Load()
	if conn == nil {
		return s.dialError.Load() != nil
	}
	return conn.getSilence(now) > minDownSilence
}

// hasFailed differs from !isHealthy for a node that has not been dialed.
func (s *Session) hasFailed() bool {
	return !s.isHealthy() && (s.conn.Load() != nil || s.dialError.Load() != nil)
}
