package h2server

// A drain takes two GOAWAY frames (RFC 9113, section 6.8). The first names the highest stream ID, so the
// requests that are on their way still run: nginx answers 502 to one that a GOAWAY excludes. The
// second follows when the peer has answered a PING, and so has seen the first.

import (
	"context"
	"time"

	"golang.org/x/net/http2"
)

const (
	maxStreamID = 1<<31 - 1
	// drainPingTimeout allows for a node whose link delays everything by 800 ms.
	drainPingTimeout = 2 * time.Second
)

var drainPingData = [8]byte{'d', 'r', 'a', 'i', 'n'}

type drainSignalKey struct{}

// GetDrainSignal returns a channel that is closed when the request's connection begins to drain.
// The connection lasts until its requests end, so a handler of an unbounded stream must wait for it.
func GetDrainSignal(ctx context.Context) <-chan struct{} {
	signal, _ := ctx.Value(drainSignalKey{}).(chan struct{})
	return signal
}

// beginDrain tells the peer to open no more streams. It takes the mutex.
func (c *connection) beginDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.drainTimer != nil || c.isClosed {
		return
	}
	close(c.drainBegan)
	mustQueue(c.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil))
	mustQueue(c.framer.WritePing(false, drainPingData))
	c.drainTimer = time.AfterFunc(drainPingTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueFinalGoAway()
	})
}

// queueFinalGoAway tells the peer that later streams are not processed, so it can resend them.
func (c *connection) queueFinalGoAway() {
	if c.drainTimer != nil && !c.isDraining {
		c.isDraining = true
		mustQueue(c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil))
	}
}

// lingerIfDrained ends readFrames unless the peer closes first. Call it when all output is written.
func (c *connection) lingerIfDrained() {
	if c.isDraining && !c.isClosed && len(c.streams) == 0 && !c.isLingering {
		c.isLingering = true
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only on a closed socket.
	}
}
