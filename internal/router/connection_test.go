package router

import (
	"testing"

	"bunting.example/wqkv/internal/transport"
	"bunting.example/wqkv/internal/wire"
)

func TestFrameHoldsNoMoreRequestsThanANodeAccepts(t *testing.T) {
	stream, _ := transport.Pipe()
	conn, acceptedCount := newConnection(nil, stream, 1), 0
	for conn.enqueue(&wire.Request{Flags: wire.FlagPing}) {
		acceptedCount++
	}
	if acceptedCount != wire.MaxFrameRequests {
		t.Errorf("the frame holds %d requests, expected %d", acceptedCount, wire.MaxFrameRequests)
	}
}
