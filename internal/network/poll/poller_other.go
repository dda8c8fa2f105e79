//go:build !linux

package poll

import (
	"net"
	"time"
)

// Poller only waits for Wake on this system.
type Poller struct {
	*Set
	woken chan struct{}
}

// NestedPoller is the same as a Poller on this system.
type NestedPoller = Poller

// Set is always empty on this system.
type Set struct{}

// Socket is never created on this system.
type Socket struct{ net.Conn }

func New() (*Poller, error)                       { return &Poller{woken: make(chan struct{}, 1)}, nil }
func WrapConn(conn net.Conn) net.Conn             { return conn }
func Sleep(duration time.Duration)                { time.Sleep(duration) }
func NewNested() (*NestedPoller, error)           { return New() }
func Pause(duration time.Duration)                { time.Sleep(duration) }
func (*Set) Attach(net.Conn, Priority) *Socket    { return nil }
func (*Poller) ServeBriefly()                     {}
func (*Poller) Close()                            {}
func (*Socket) Watch(func(), int) <-chan struct{} { return nil }
func (*Socket) CountQueuedBytes() int             { return 0 }
func (*Socket) GetSegmentBytes() int              { return 0 }

func (p *Poller) Wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *Poller) Wait(timeout time.Duration) { p.WaitPrompt(timeout) }

func (p *Poller) WaitPrompt(timeout time.Duration) bool {
	select {
	case <-p.woken:
		return true
	case <-time.After(timeout):
		return false
	}
}
