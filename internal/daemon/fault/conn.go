package fault

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/poll"
)

// maxDelayedBytes bounds the delayed data of one connection; Write blocks above it.
// It exceeds the transport's own bound, so that an event loop never blocks here.
const maxDelayedBytes = 80 << 20

// connFaults are the Settings that apply to one connection.
type connFaults struct {
	delay         time.Duration
	dropping      bool
	lateMessages  Lateness
	lossPercent   float64
	bitsPerSecond uint64
}

func (s *Settings) selectFaults(peer quorum.NodeID) connFaults {
	if slices.Contains(s.ExemptPeers, peer) {
		return connFaults{}
	}
	return connFaults{
		delay: s.NetworkDelay + s.LinkDelays[peer], dropping: peer != 0 && slices.Contains(s.DropTo, peer),
		lateMessages: s.LateMessages, lossPercent: s.LossPercent, bitsPerSecond: s.BitsPerSecond,
	}
}

// conn applies the network faults to one byte stream. Invariants:
//   - Bytes reach the socket in order. While any are delayed, later ones queue behind them.
//   - A stream with a gap is useless, so after one dropped write all are dropped, and the
//     socket is closed when the fault ends. Both ends then reconnect at once.
//   - Close takes effect after the delayed bytes, as a FIN would.
type conn struct {
	net.Conn
	injector     *Injector
	acceptedFrom string
	peer         quorum.NodeID // guarded by injector.mutex

	// intercepted is false while writes go straight to the socket.
	intercepted atomic.Bool
	changed     chan struct{}

	mutex         sync.Mutex
	hasCapacity   sync.Cond
	faults        connFaults
	random        *rand.Rand
	hasGap        bool
	closed        bool
	delivering    bool // deliverWrites is running
	queue         []delayedWrite
	queuedBytes   int
	writeDeadline time.Time
}

func (c *conn) applySettings(settings *Settings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults = settings.selectFaults(c.peer)
	if c.hasGap && !c.faults.dropping {
		c.Conn.Close()
	}
	for index := range c.queue {
		c.queue[index].randomDelay = 0
	}
	c.updateIntercepted()
	c.signalChange()
}

// signalChange makes deliverWrites compute its waiting time again.
func (c *conn) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// NetConn returns the wrapped connection.
func (c *conn) NetConn() net.Conn { return c.Conn }

// CountQueuedBytes returns the delayed bytes plus those that the socket contains.
func (c *conn) CountQueuedBytes() int {
	count := 0
	if socket, isPolled := c.Conn.(*poll.Socket); isPolled {
		count = socket.CountQueuedBytes()
	}
	if c.intercepted.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		count += c.queuedBytes
	}
	return count
}

// GetSegmentBytes returns the segment size of the simulated link while its bandwidth is limited, and otherwise that of the socket, or 0.
func (c *conn) GetSegmentBytes() int {
	c.mutex.Lock()
	isLimited := c.faults.bitsPerSecond > 0
	c.mutex.Unlock()
	if isLimited {
		return SegmentBytes
	}
	socket, ok := c.Conn.(*poll.Socket)
	if !ok {
		return 0
	}
	return socket.GetSegmentBytes()
}

func (c *conn) updateIntercepted() {
	c.intercepted.Store(c.faults != connFaults{} || c.delivering)
}

func (c *conn) Write(data []byte) (int, error) {
	if !c.intercepted.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedBytes >= maxDelayedBytes && !c.closed {
		c.hasCapacity.Wait()
	}
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.faults.dropping:
		c.hasGap = true
		return len(data), nil
	}
	c.queueWrite(data)
	if !c.delivering && c.faults.bitsPerSecond == 0 && c.getDueTime(&c.queue[0]).Equal(c.queue[0].written) {
		// Most writes escape a random fault, and must not pay for a goroutine.
		c.queue, c.queuedBytes = c.queue[:0], 0
		c.mutex.Unlock()
		defer c.mutex.Lock()
		return c.Conn.Write(data)
	}
	if !c.delivering {
		c.delivering = true
		c.updateIntercepted()
		go c.deliverWrites()
	}
	return len(data), nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeDeadline = deadline; c.delivering {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *conn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline must not undo the deadline with which Close interrupts reads.
func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	return c.Conn.SetReadDeadline(deadline)
}

func (c *conn) Close() error {
	c.mutex.Lock()
	c.closed = true
	delivering := c.delivering
	c.hasCapacity.Broadcast()
	c.mutex.Unlock()
	if delivering {
		return c.Conn.SetReadDeadline(time.Unix(1, 0))
	}
	return c.closeSocket()
}

func (c *conn) closeSocket() error {
	c.injector.removeConn(c)
	return c.Conn.Close()
}
