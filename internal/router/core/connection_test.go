package core

import (
	"encoding/binary"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/wire"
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

func TestThrottleFollowsTheRefusalAndNotItsText(t *testing.T) {
	for _, test := range []struct {
		name        string
		version     protocol.Version
		result      command.Result
		isThrottled bool
	}{
		{"typed refusal", protocol.Version2, command.Result{Refusal: command.RefusalQueueFull, Message: "any text"}, true},
		{"other refusal", protocol.Version2, command.Result{Refusal: command.RefusalDiskBehind, Message: command.QueueFullMessage}, false},
		{"released node", protocol.Version1, command.Result{Message: "the node is overloaded: its request queue is full"}, true},
	} {
		f := newFixture(t)
		test.result.Status = command.StatusExhausted
		body, conn := test.result.AppendTo(nil, test.version), f.links[0].conn
		frame := append(binary.LittleEndian.AppendUint32([]byte{1}, uint32(len(body))), body...)
		if err := conn.ReceiveFrame(frame, f.now); err != nil || conn.isThrottled(f.now) != test.isThrottled {
			t.Errorf("%s: isThrottled is %t with error %v; expected %t", test.name, conn.isThrottled(f.now), err, test.isThrottled)
		}
	}
}
