package h2server

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

// uploadFixture is a request without a socket, whose caller obeys flow control.
type uploadFixture struct {
	*stream
	t         *testing.T
	budget    *bufferlimit.Budget
	random    *rand.ChaCha8
	sentBytes bytes.Buffer
}

func newUploadFixture(t *testing.T, budgetBytes int) *uploadFixture {
	c, budget := &connection{framer: http2.NewFramer(io.Discard, nil)}, bufferlimit.NewBudget(budgetBytes)
	c.streamMeter.Account = budget.NewAccount(func() { t.Error("the account was evicted") })
	s := &stream{connection: c, id: 1, receiveWindow: streamWindowBytes, contentLength: -1}
	return &uploadFixture{stream: s, t: t, budget: budget, random: rand.NewChaCha8([32]byte{})}
}

func (f *uploadFixture) setReadAhead(isEnabled bool) time.Duration {
	return SetReadAhead(context.WithValue(f.t.Context(), streamKey{}, f.stream), isEnabled)
}

// fillWindow sends frames of random sizes, which arrived age ago, and returns the unread bytes.
func (f *uploadFixture) fillWindow(age time.Duration) int {
	for f.connection.backlog.busySince = time.Now().Add(-age); f.receiveWindow > 0; f.updateCharge() {
		data := make([]byte, min(f.receiveWindow, 1+int(f.random.Uint64()%initialMaxFrameBytes)))
		_, _ = f.random.Read(data) // It never fails.
		f.sentBytes.Write(data)
		f.receiveWindow -= len(data)
		_, err := f.receiveBody(data, false)
		requireNoError(f.t, err)
	}
	return f.sentBytes.Len()
}

func (f *uploadFixture) expectBody(sizeBytes int) {
	actual := make([]byte, sizeBytes)
	_, err := io.ReadFull((*requestBody)(f.stream), actual)
	if requireNoError(f.t, err); !bytes.Equal(actual, f.sentBytes.Next(sizeBytes)) {
		f.t.Fatalf("the %d bytes that were read differ from those sent", sizeBytes)
	}
}

func TestWindowGrowsOnlyOnRequestAndWithinTheBudget(t *testing.T) {
	for name, test := range map[string]struct {
		isEnabled                  bool
		budgetBytes, expectedBytes int
	}{
		"disabled":     {false, 128 << 20, streamWindowBytes},
		"enabled":      {true, 128 << 20, maxReadAheadWindowBytes},
		"small budget": {true, 1 << 20, streamWindowBytes},
	} {
		f := newUploadFixture(t, test.budgetBytes)
		f.setReadAhead(test.isEnabled)
		if unreadBytes := f.fillWindow(0); unreadBytes != test.expectedBytes || f.budget.GetStats().UsedBytes < unreadBytes {
			t.Errorf("%s: %d bytes are unread and %d charged, expected %d", name, unreadBytes, f.budget.GetStats().UsedBytes, test.expectedBytes)
		}
		f.expectBody(test.expectedBytes)
		f.setReadAhead(false)
		f.expectBody(f.fillWindow(0))
		if unreadBytes := f.fillWindow(0); unreadBytes > streamWindowBytes {
			t.Errorf("%s: %d bytes are unread after the read-ahead was disabled, expected at most %d", name, unreadBytes, streamWindowBytes)
		}
		if f.close(); f.budget.GetStats().UsedBytes != 0 {
			t.Errorf("%s: the closed stream is charged %d bytes", name, f.budget.GetStats().UsedBytes)
		}
	}
}

func TestBacklogDelayLastsUntilTheCallerHasCaughtUp(t *testing.T) {
	f := newUploadFixture(t, 128<<20)
	f.setReadAhead(true)
	f.fillWindow(time.Hour)
	for index := range 8 {
		f.expectBody(maxReadAheadWindowBytes / 2)
		if f.fillWindow(0); f.setReadAhead(true) < time.Hour {
			t.Fatalf("after refill %d backlogDelay is %v, expected the hour since the window filled", index, f.setReadAhead(true))
		}
	}
	if f.expectBody(f.sentBytes.Len()); f.setReadAhead(true) != 0 {
		t.Errorf("backlogDelay is %v without unread bytes", f.setReadAhead(true))
	}
	if f.fillWindow(0); f.setReadAhead(true) >= time.Hour {
		t.Errorf("backlogDelay of a new backlog is %v, expected less than an hour", f.setReadAhead(true))
	}
}
