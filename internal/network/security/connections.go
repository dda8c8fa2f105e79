package security

// Peers and clients share one port, and a caller is known only after its handshake, so a
// limit in Accept would also block peers. Invariants of ConnectionTable:
//   - Accept never waits. A connection is pending until Admit succeeds, and a full
//     pending list evicts its oldest entry, so idle sockets cannot lock out a new one.
//   - An admitted connection is never evicted. Those below the admin role are limited.
//   - No admitted connection has a denied name: Admit and SetDeniedNames hold the same mutex.

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Errors of Admit.
var (
	ErrDenied             = errors.New("is on the node's deny list")
	ErrTooManyConnections = errors.New("node has too many client connections")
)

// ConnectionTable limits and revokes the connections of a TLS listener.
type ConnectionTable struct {
	maxClientCount    int
	isDenyListInvalid atomic.Bool

	mutex        sync.Mutex
	pending      list.List // of *trackedConn, oldest first
	admitted     map[*trackedConn]struct{}
	deniedNames  map[string]bool
	clientCount  int
	refusalCount uint64
}

// NewConnectionTable admits maxClientCount connections below the admin role.
func NewConnectionTable(maxClientCount int) *ConnectionTable {
	return &ConnectionTable{maxClientCount: maxClientCount, admitted: map[*trackedConn]struct{}{}}
}

type trackedConn struct {
	net.Conn
	table *ConnectionTable
	// isAdmitted lets later requests skip the table's mutex, which guards the other fields.
	isAdmitted     atomic.Bool
	pendingElement *list.Element // nil once admitted or removed
	name           string
	isClient       bool
	// expiryTimer closes the connection. It is nil unless the handshake has verified a certificate.
	expiryTimer *time.Timer
}

// NetConn returns the wrapped connection.
func (c *trackedConn) NetConn() net.Conn { return c.Conn }

func (c *trackedConn) Close() error {
	c.table.mutex.Lock()
	c.table.removeConn(c)
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	c.table.mutex.Unlock()
	return c.Conn.Close()
}

// removeConn requires the mutex and is idempotent.
func (t *ConnectionTable) removeConn(conn *trackedConn) {
	if conn.pendingElement != nil {
		t.pending.Remove(conn.pendingElement)
		conn.pendingElement = nil
	}
	if conn.isAdmitted.Swap(false) && conn.isClient {
		t.clientCount--
	}
	delete(t.admitted, conn)
}

type trackedListener struct {
	net.Listener
	table           *ConnectionTable
	maxPendingCount int
}

// WrapListener tracks the connections of inner, and keeps maxPendingCount that have not been admitted.
// Apply it below TLS.
func (t *ConnectionTable) WrapListener(inner net.Listener, maxPendingCount int) net.Listener {
	return trackedListener{inner, t, maxPendingCount}
}

func (l trackedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := l.table
	conn := &trackedConn{Conn: socket, table: t}
	var evicted *trackedConn
	t.mutex.Lock()
	if conn.pendingElement = t.pending.PushBack(conn); t.pending.Len() > l.maxPendingCount {
		evicted = t.pending.Front().Value.(*trackedConn)
		t.removeConn(evicted)
		t.refusalCount++
	}
	t.mutex.Unlock()
	if evicted != nil {
		evicted.Conn.Close()
	}
	return conn, nil
}

type connContextKey struct{}

// BuildConnContext is the http.Server.ConnContext of a TLS listener above WrapListener. If conn has completed
// its handshake, the deny list applies to it even if it never calls Admit. TLS checks a certificate only in the
// handshake, so conn is closed when the caller's chain expires, or at serverExpiry if that is earlier.
func BuildConnContext(ctx context.Context, conn net.Conn, serverExpiry time.Time) context.Context {
	var state tls.ConnectionState
	if secure, ok := conn.(*tls.Conn); ok {
		state = secure.ConnectionState()
	}
	tracked := findTrackedConn(conn)
	tracked.table.mutex.Lock()
	defer tracked.table.mutex.Unlock()
	tracked.name, _ = Identify(&state)
	// A caller without a certificate reaches only the health checks, which must be able to report an expiry.
	if len(state.VerifiedChains) > 0 {
		validity := min(time.Until(serverExpiry), time.Until(findExpiry(state.VerifiedChains)))
		tracked.expiryTimer = time.AfterFunc(validity, func() { tracked.Close() })
	}
	return context.WithValue(ctx, connContextKey{}, tracked)
}

func findTrackedConn(conn net.Conn) *trackedConn {
	if tracked, isTracked := conn.(*trackedConn); isTracked {
		return tracked
	}
	return findTrackedConn(conn.(interface{ NetConn() net.Conn }).NetConn())
}

// Admit reports whether the connection of ctx, from BuildConnContext, may serve a request
// of the certificate with name and role. The admin and node roles are exempt from the limit.
func (t *ConnectionTable) Admit(ctx context.Context, name string, role Role) error {
	conn := ctx.Value(connContextKey{}).(*trackedConn)
	if conn.isAdmitted.Load() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkName(name); err != nil {
		return err
	}
	isClient := role < RoleAdmin
	switch {
	case conn.isAdmitted.Load():
		return nil
	case conn.pendingElement == nil:
		return net.ErrClosed
	case isClient && t.clientCount >= t.maxClientCount:
		t.refusalCount++
		return fmt.Errorf("%w: --max-client-connections is %d", ErrTooManyConnections, t.maxClientCount)
	}
	t.removeConn(conn)
	conn.name, conn.isClient, t.admitted[conn] = name, isClient, struct{}{}
	conn.isAdmitted.Store(true)
	if isClient {
		t.clientCount++
	}
	return nil
}

// CheckDenyList is Admit for one short request that is exempt from the limit. Its connection stays pending.
func (t *ConnectionTable) CheckDenyList(name string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkName(name)
}

func (t *ConnectionTable) checkName(name string) error {
	if t.deniedNames[name] {
		return fmt.Errorf("certificate %q %w", name, ErrDenied)
	}
	return nil
}

// SetDeniedNames replaces the deny list, closes the connections of its names, and returns their number.
func (t *ConnectionTable) SetDeniedNames(names map[string]bool) (closedCount int) {
	var denied []*trackedConn
	t.mutex.Lock()
	t.deniedNames = names
	for conn := range t.admitted {
		if names[conn.name] {
			denied = append(denied, conn)
		}
	}
	for element := t.pending.Front(); element != nil; element = element.Next() {
		if conn := element.Value.(*trackedConn); names[conn.name] {
			denied = append(denied, conn)
		}
	}
	for _, conn := range denied {
		t.removeConn(conn)
	}
	t.mutex.Unlock()
	for _, conn := range denied {
		conn.Conn.Close()
	}
	return len(denied)
}

// ConnectionStats is the state of a ConnectionTable.
type ConnectionStats struct {
	ClientCount, MaxClientCount int
	DeniedNameCount             int
	// IsDenyListInvalid means that the last reload failed.
	IsDenyListInvalid bool
	// RefusalCount counts refusals at the client limit and evictions of pending connections.
	RefusalCount uint64
}

// GetStats returns the current state.
func (t *ConnectionTable) GetStats() ConnectionStats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return ConnectionStats{t.clientCount, t.maxClientCount, len(t.deniedNames), t.isDenyListInvalid.Load(), t.refusalCount}
}
