package h2server

import "golang.org/x/net/http2"

const (
	// MaxChargedWriteBytes limits the charge for a response whose handler waits for it. It covers the keys
	// that a BatchGet echoes; the values have a budget of their own.
	MaxChargedWriteBytes = 1 << 20
	// streamOverheadBytes is a stream and its map entry; handlerOverheadBytes adds a goroutine, a request and a response buffer.
	streamOverheadBytes  = 512
	handlerOverheadBytes = 12 << 10
)

// measureBytes returns the memory that the stream keeps for its peer. A unary call in progress keeps none:
// its handler bounds those. An http.Handler accounts for what it reads and writes, and stays charged after a reset.
func (s *stream) measureBytes() int {
	switch {
	case s.isClosed && !s.isHandlerRunning:
		return 0
	case s.unaryHandler == nil:
		// The fields, and their copies in the request.
		return handlerOverheadBytes + 3*s.headerBytes + s.body.Cap()
	case !s.isRequestComplete:
		return streamOverheadBytes + 2*s.headerBytes + s.body.Cap()
	case len(s.pendingData) > 0 && s.isResponseBorrowed:
		return handlerOverheadBytes + min(cap(s.pendingData), MaxChargedWriteBytes)
	case len(s.pendingData) > 0:
		return streamOverheadBytes + cap(s.pendingData)
	}
	return 0
}

// updateCharge resets the stream if it has outgrown the connection's account.
func (s *stream) updateCharge() {
	sizeBytes := s.measureBytes()
	switch {
	case s.connection.streamMeter.Reserve(sizeBytes - s.chargedBytes):
		s.chargedBytes = sizeBytes
	case s.isStarted:
		s.reset()
	default:
		// gRPC reports this code as resource_exhausted.
		s.resetWithCode(http2.ErrCodeEnhanceYourCalm)
	}
}
