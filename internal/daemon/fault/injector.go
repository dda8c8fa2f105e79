// Package fault delays, limits or drops what a node sends, delays its flushes and stalls its process.
// A nil *Injector injects nothing.
package fault

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// Settings are the active faults. The zero value is no fault.
type Settings struct {
	// NetworkDelay delays everything that the node sends to peers and clients.
	NetworkDelay time.Duration
	// DiskDelay delays each flush of the log.
	DiskDelay time.Duration
	// DropTo lists the nodes to which nothing is delivered.
	DropTo []quorum.NodeID
	// LinkDelays adds to NetworkDelay for single nodes.
	LinkDelays map[quorum.NodeID]time.Duration
	// LateMessages delays single writes and, since a stream keeps its order, those behind them.
	LateMessages Lateness
	LateFlushes  Lateness
	// LossPercent of the packets that the node sends are lost, and delivered late: see DrawLossDelay.
	LossPercent float64
	// BitsPerSecond limits all that the node sends, unless it is 0.
	BitsPerSecond uint64
	// ExemptPeers lists the nodes to which no network fault applies.
	ExemptPeers []quorum.NodeID
	// Stalls stop the whole process, unless Percent is 0.
	Stalls StallPattern
}

func (s Settings) clone() Settings {
	s.DropTo, s.LinkDelays, s.ExemptPeers = slices.Clone(s.DropTo), maps.Clone(s.LinkDelays), slices.Clone(s.ExemptPeers)
	return s
}

// generation is one immutable value of the settings.
type generation struct {
	Settings
	// replaced is closed by the next Set, through cancel.
	replaced <-chan struct{}
	cancel   context.CancelFunc
}

// Injector contains a node's faults. The zero value is ready for use and has none.
type Injector struct {
	current atomic.Pointer[generation]

	// mutex is taken before the mutex of any connection.
	mutex sync.Mutex
	conns map[*conn]struct{}
	// accepted indexes the accepted connections by remote address.
	accepted map[string]*conn
	link     sharedLink
}

var noFaults = &generation{}

func (i *Injector) loadGeneration() *generation {
	if i != nil {
		if current := i.current.Load(); current != nil {
			return current
		}
	}
	return noFaults
}

// Set replaces the faults. Data and flushes that are already delayed follow the new constant
// delays at once, and their random delays end. After an error the previous faults remain.
func (i *Injector) Set(settings Settings) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	next := &generation{settings.clone(), ctx.Done(), cancel}
	if settings.Stalls.Percent > 0 {
		if err := settings.Stalls.startStalls(ctx); err != nil {
			cancel()
			return err
		}
	}
	if previous := i.current.Swap(next); previous != nil {
		previous.cancel()
	}
	i.link.clearReservations()
	for c := range i.conns {
		c.applySettings(&next.Settings)
	}
	return nil
}

// Get returns the active faults.
func (i *Injector) Get() Settings { return i.loadGeneration().clone() }

// DropsTo reports whether traffic to node is dropped.
func (i *Injector) DropsTo(node quorum.NodeID) bool {
	return slices.Contains(i.loadGeneration().DropTo, node)
}

// DelayFlush returns once DiskDelay and a draw of LateFlushes have passed since the call, or ctx has ended.
func (i *Injector) DelayFlush(ctx context.Context) {
	current := i.loadGeneration()
	var randomDelay time.Duration
	if current.LateFlushes.Percent > 0 {
		randomDelay = current.LateFlushes.DrawDelay(newRandom())
	}
	if current.DiskDelay+randomDelay <= 0 {
		return
	}
	for start := time.Now(); ; current, randomDelay = i.loadGeneration(), 0 {
		select {
		case <-current.replaced:
		case <-time.After(current.DiskDelay + randomDelay - time.Since(start)):
			return
		case <-ctx.Done():
			return
		}
	}
}

// WrapConn subjects the writes on a connection to peer to the faults. Apply it below TLS.
func (i *Injector) WrapConn(socket net.Conn, peer quorum.NodeID) net.Conn {
	if i == nil {
		return socket
	}
	return i.addConn(socket, peer, "")
}

// WrapListener subjects the writes on accepted connections to the faults. Apply it below TLS.
func (i *Injector) WrapListener(inner net.Listener) net.Listener {
	if i == nil {
		return inner
	}
	return &listener{inner, i}
}

// BindPeer records that the connection accepted from remoteAddress leads to peer,
// so that DropTo and LinkDelays apply to it.
func (i *Injector) BindPeer(remoteAddress string, peer quorum.NodeID) {
	if i == nil {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if c := i.accepted[remoteAddress]; c != nil {
		c.peer = peer
		c.applySettings(&i.loadGeneration().Settings)
	}
}

func (i *Injector) addConn(socket net.Conn, peer quorum.NodeID, acceptedFrom string) *conn {
	c := &conn{Conn: socket, injector: i, peer: peer, acceptedFrom: acceptedFrom, random: newRandom(), changed: make(chan struct{}, 1)}
	c.hasCapacity.L = &c.mutex
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.conns == nil {
		i.conns, i.accepted = map[*conn]struct{}{}, map[string]*conn{}
	}
	i.conns[c] = struct{}{}
	if acceptedFrom != "" {
		i.accepted[acceptedFrom] = c
	}
	c.applySettings(&i.loadGeneration().Settings)
	return c
}

func (i *Injector) removeConn(c *conn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.conns, c)
	if i.accepted[c.acceptedFrom] == c {
		delete(i.accepted, c.acceptedFrom)
	}
}

type listener struct {
	net.Listener
	injector *Injector
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.injector.addConn(socket, 0, socket.RemoteAddr().String()), nil
}
