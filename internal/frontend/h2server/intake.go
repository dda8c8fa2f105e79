package h2server

// A goroutine that always finds more requests never blocks, so under overload each connection would take a
// whole time slice before the goroutines that finish requests can run: the event loop, the router's and the
// writers. Instead the connections take turns, in order, on a part of the processors. The others' input waits in
// their sockets, and is then read in larger batches. journal/overload-gateways.md has the measurements.

import (
	"context"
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

type streamKey struct{}

func getStream(ctx context.Context) *stream { return ctx.Value(streamKey{}).(*stream) }

// GetReaderPermit returns the permit of the goroutine that reads the body of the request with ctx. A read releases it before
// it waits, so one turn can cover many small messages.
func GetReaderPermit(ctx context.Context) *IntakePermit {
	return &getStream(ctx).readerPermit
}

// NewIntakePermit returns a released permit for another goroutine of the request with ctx.
func NewIntakePermit(ctx context.Context) *IntakePermit {
	return &IntakePermit{gate: GetReaderPermit(ctx).gate}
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
