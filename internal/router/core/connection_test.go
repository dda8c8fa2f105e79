package core

import (
	"testing"

	"bunting.example/wqkv/internal/wire"
)

func TestFrameContainsNoMoreRequestsThanANodeAccepts(t *testing.T) {
	conn, acceptedCount := newConnection(nil, &fakeLink{}, 1), 0
	for conn.enqueue(&wire.Request{Flags: wire.FlagPing}) {
		acceptedCount++
	}
	if acceptedCount != wire.MaxFrameRequests {
		t.Errorf("the frame contains %d requests, expected %d", acceptedCount, wire.MaxFrameRequests)
	}
}
