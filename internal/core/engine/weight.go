package engine

import "bunting.example/wqkv/internal/core/command"

const (
	// A request's weight is its event loop time in units of a single-key read.
	writeWeight = 4
	scanWeight  = 64
)

func (r *Request) getWeight() int {
	switch kind := command.PeekKind(r.Body); {
	case kind == command.Scan && isProbe(r.Body):
		return 1
	case kind == command.Scan || kind == command.ListChanges || kind == command.ListHolds:
		return scanWeight
	case kind == command.ReadFeed || kind == command.ListAppliedIndexes:
		return getFeedWeight(r.Body)
	case kind.IsRead():
		return 1
	}
	return writeWeight + len(r.Body)>>10
}

// getCausedWeight returns that of the steps of several legs, and of a hold's Capture and its credit. They start before any mark
// can report them, so the iteration that admits their payment is charged. Its queue is not, and so takes the same bursts.
func (r *Request) getCausedWeight() int {
	if command.PeekKind(r.Body) != command.Transfer {
		return 0
	}
	var transfer command.Command
	_ = transfer.Decode(r.Body) // it is validated
	writeCount := 0
	if transfer.HasSeveralLegs() {
		writeCount = 2 * transfer.CountLegs()
	}
	if transfer.Transfer.HoldTimeoutMs != 0 {
		writeCount += 2
	}
	return writeCount * writeWeight
}

func getFeedWeight(body []byte) int {
	var request command.Command
	if request.Decode(body) == nil && request.GetReadFeed().ScansKeys() {
		return scanWeight
	}
	return writeWeight
}

// isProbe reports whether body is a router's search for a leader, which reads no key.
func isProbe(body []byte) bool {
	var request command.Command
	return request.Decode(body) == nil && request.IsProbe()
}
