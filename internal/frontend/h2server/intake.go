package h2server

// A goroutine that always finds more requests never blocks, so under overload each connection would take a
// whole time slice before the goroutines that finish requests can run: the event loop, the router's and the
// writers. Instead the connections take turns, in order, on a part of the processors. The others' input waits in
// their sockets, and is then read in larger batches. journal/overload-gateways.md has the measurements.

import (
	"context"
	"io"
	"runtime"
)

// intakeGate has one element for each goroutine that is starting requests.
type intakeGate chan struct{}

// newIntakeGate follows the cost of a call: about a third of it is spent before the router has the request.
func newIntakeGate() intakeGate { return make(intakeGate, max(runtime.GOMAXPROCS(0)/3, 1)) }

// IntakePermit is one goroutine's permission to start requests. It must be released
// before anything that can block, and after about a millisecond of work.
type IntakePermit struct {
	gate   intakeGate
	isHeld bool
}

type intakeGateKey struct{}

// NewIntakePermit returns a released permit for a goroutine of the request with ctx.
func NewIntakePermit(ctx context.Context) *IntakePermit {
	return &IntakePermit{gate: ctx.Value(intakeGateKey{}).(intakeGate)}
}

// Acquire waits for the permit, unless it is held.
func (p *IntakePermit) Acquire() {
	if !p.isHeld {
		p.gate <- struct{}{}
		p.isHeld = true
	}
}

// Release does nothing unless the permit is held.
func (p *IntakePermit) Release() {
	if p.isHeld {
		<-p.gate
		p.isHeld = false
	}
}

// releasingReader releases a permit before each read.
type releasingReader struct {
	source io.Reader
	permit *IntakePermit
}

func (r releasingReader) Read(buffer []byte) (int, error) {
	r.permit.Release()
	return r.source.Read(buffer)
}
