package router

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

const (
	// dialTimeout allows a TLS handshake and the upgrade with a node that is 800 ms slow.
	dialTimeout    = 4 * time.Second
	minDialBackoff = 10 * time.Millisecond
	maxDialBackoff = time.Second
	// dialGracePeriod is how long an operation waits for its preferred node's dial.
	dialGracePeriod = 10 * time.Millisecond
)

// session is the router's state for one node. It outlives the node's connections.
type session struct {
	router *Router
	id     quorum.NodeID
	conn   atomic.Pointer[connection] // nil while disconnected

	// isActive is held by the goroutine that dials and then reads the connection.
	isActive      atomic.Bool
	dialBackoff   time.Duration // guarded by isActive
	dialStartedAt atomicDuration
	nextDialAt    atomicDuration
	dialError     atomic.Pointer[error] // nil if the latest dial succeeded
	// denial is set if the node refused the credential in the latest dial.
	denial atomic.Pointer[denial]
	// unreachableSince is zero while the node answers.
	unreachableSince atomicDuration
}

func (r *Router) getSession(id quorum.NodeID) *session {
	r.sessionMutex.Lock()
	defer r.sessionMutex.Unlock()
	if r.sessions[id] == nil {
		r.sessions[id] = &session{router: r, id: id}
	}
	return r.sessions[id]
}

// getConnection returns the open connection, or starts a dial and returns nil.
// Requests never queue behind a dial, so a failed dial leaves no write in doubt.
func (s *session) getConnection(now time.Duration) *connection {
	conn := s.conn.Load()
	if conn == nil && now >= s.nextDialAt.Load() && s.isActive.CompareAndSwap(false, true) {
		s.dialStartedAt.Store(now)
		s.markUnreachable(now)
		s.router.startWorker(s.run)
	}
	return conn
}

func (s *session) markUnreachable(since time.Duration) {
	s.unreachableSince.value.CompareAndSwap(0, int64(since))
}

// isDialingSince reports whether a dial that is likely to succeed began at or after since.
func (s *session) isDialingSince(since time.Duration) bool {
	return s.dialStartedAt.Load() >= since && s.dialError.Load() == nil
}

func (s *session) isHealthy() bool {
	conn := s.conn.Load()
	return conn != nil && conn.getHealth() == healthy
}

// hasFailed differs from !isHealthy for a node that has not been dialed.
func (s *session) hasFailed() bool {
	return !s.isHealthy() && (s.conn.Load() != nil || s.dialError.Load() != nil)
}

// run dials the node and serves the connection until it closes.
func (s *session) run() {
	r := s.router
	stream, err := r.dialNode(s.id)
	s.recordDenial(err)
	if err != nil {
		s.dialError.Store(&err)
		r.requestMapRefresh(backgroundRefreshInterval) // the address may have changed
	} else {
		s.dialError.Store(nil)
		s.unreachableSince.Store(0)
		openedAt := r.now()
		newConnection(s, stream, openedAt).serve()
		if r.now()-openedAt > maxDialBackoff {
			s.dialBackoff = 0
		}
	}
	s.nextDialAt.Store(r.now() + s.dialBackoff/2 + rand.N(s.dialBackoff/2+1))
	s.dialBackoff = min(max(2*s.dialBackoff, minDialBackoff), maxDialBackoff)
	s.isActive.Store(false)
}
