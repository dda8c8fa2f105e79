package fault

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/poll"
	"bunting.example/wqkv/internal/quorum"
)

const (
	// maxDelayedBytes bounds the delayed data of one connection; Write blocks above it.
	// It exceeds the transport's own bound, so that an event loop never blocks here.
	maxDelayedBytes = 80 << 20
	// deliveryTimeout replaces the caller's write deadline, which assumes no delay.
	deliveryTimeout = 10 * time.Second
)

type delayedWrite struct {
	data    []byte
	written time.Time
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
	delay         time.Duration
	dropping      bool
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
	c.delay = settings.NetworkDelay + settings.LinkDelays[c.peer]
	c.dropping = c.peer != 0 && slices.Contains(settings.DropTo, c.peer)
	if c.hasGap && !c.dropping {
		c.Conn.Close()
	}
	c.updateIntercepted()
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// NetConn returns the wrapped connection.
func (c *conn) NetConn() net.Conn { return c.Conn }

// CountQueuedBytes returns the delayed bytes plus those that the socket holds.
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

func (c *conn) updateIntercepted() {
	c.intercepted.Store(c.delay > 0 || c.dropping || c.delivering)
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
	case c.dropping:
		c.hasGap = true
		return len(data), nil
	}
	c.queue = append(c.queue, delayedWrite{bytes.Clone(data), time.Now()})
	c.queuedBytes += len(data)
	if !c.delivering {
		c.delivering = true
		c.updateIntercepted()
		go c.deliverWrites()
	}
	return len(data), nil
}

// deliverWrites passes each queued write to the socket when its delay has passed.
func (c *conn) deliverWrites() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	c.mutex.Lock()
	for len(c.queue) > 0 {
		due := c.takeDueWrites()
		if len(due) == 0 {
			timer.Reset(c.delay - time.Since(c.queue[0].written))
			c.mutex.Unlock()
			select {
			case <-timer.C:
			case <-c.changed:
			}
		} else {
			c.mutex.Unlock()
			_ = c.Conn.SetWriteDeadline(time.Now().Add(deliveryTimeout)) // fails only if WriteTo does
			if _, err := due.WriteTo(c.Conn); err != nil {
				c.Conn.Close()
			}
		}
		c.mutex.Lock()
	}
	_ = c.Conn.SetWriteDeadline(c.writeDeadline) // fails only on a closed socket
	c.delivering = false
	c.updateIntercepted()
	closed := c.closed
	c.mutex.Unlock()
	if closed {
		_ = c.closeSocket() // Close has already returned
	}
}

func (c *conn) takeDueWrites() net.Buffers {
	var due net.Buffers
	for cutoff := time.Now().Add(-c.delay); len(c.queue) > 0 && !c.queue[0].written.After(cutoff); c.queue = c.queue[1:] {
		due = append(due, c.queue[0].data)
		c.queuedBytes -= len(c.queue[0].data)
		c.queue[0].data = nil
	}
	c.hasCapacity.Broadcast()
	return due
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
