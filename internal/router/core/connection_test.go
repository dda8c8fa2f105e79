package core

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestFrameContainsNoMoreRequestsThanANodeAccepts(t *testing.T) {
	conn, acceptedCount := newConnection(nil, &fakeLink{}, 1), 0
	for conn.enqueue(&command.SessionRequest{Flags: command.SessionPing}) {
		acceptedCount++
	}
	if acceptedCount != command.MaxFrameRequests {
		t.Errorf("the frame contains %d requests, expected %d", acceptedCount, command.MaxFrameRequests)
	}
}
