package core

import (
	"encoding/binary"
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

func TestThrottleFollowsTheRefusalAndNotItsText(t *testing.T) {
	for _, test := range []struct {
		name        string
		result      command.Result
		isThrottled bool
	}{
		{"typed refusal", command.Result{Refusal: command.RefusalQueueFull, Message: "any text"}, true},
		{"other refusal", command.Result{Refusal: command.RefusalDiskBehind, Message: command.QueueFullMessage}, false},
	} {
		f := newFixture(t)
		test.result.Status = command.StatusExhausted
		body, conn := test.result.AppendTo(nil), f.links[0].conn
		frame := append(binary.LittleEndian.AppendUint32([]byte{1}, uint32(len(body))), body...)
		if err := conn.ReceiveFrame(frame, f.now); err != nil || conn.isThrottled(f.now) != test.isThrottled {
			t.Errorf("%s: isThrottled is %t with error %v; expected %t", test.name, conn.isThrottled(f.now), err, test.isThrottled)
		}
	}
}
