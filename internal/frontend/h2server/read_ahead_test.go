package h2server

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

func (r *inputReader) waitUntilLimited(t *testing.T) (unreadBytes int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		r.mutex.Lock()
		isLimited, unreadBytes := r.isLimited, r.unread.Len()
		r.mutex.Unlock()
		if isLimited {
			return unreadBytes
		}
	}
	t.Fatal("the read-ahead did not reach a limit")
	return 0
}

func TestReadAheadIsBoundedAndDatesTheInput(t *testing.T) {
	sent := make([]byte, 3*maxReadAheadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // It cannot fail.
	for _, budgetBytes := range []int{4 << 20, 256 << 20} {
		budget := bufferlimit.NewBudget(budgetBytes)
		r := &inputReader{source: bytes.NewReader(sent), permit: new(IntakePermit)}
		r.meter.Account, r.changed.L = budget.NewAccount(func() { t.Error("the connection was evicted") }), &r.mutex
		var received bytes.Buffer
		copyChunk := func() {
			_, err := io.CopyN(&received, r, readBufferBytes)
			requireNoError(t, err)
		}
		copyChunk()
		r.hasStartedCall = true
		copyChunk()
		unreadBytes, limitedAt := r.waitUntilLimited(t), time.Now()
		if usedBytes := budget.GetStats().UsedBytes; unreadBytes > maxReadAheadBytes+readAheadChunkBytes || usedBytes < unreadBytes || usedBytes > budgetBytes/3 {
			t.Errorf("%d unread bytes use %d of a budget of %d", unreadBytes, usedBytes, budgetBytes)
		}
		copyChunk()
		if r.latest.arrivedAt.After(limitedAt) || r.latest.sizeBytes == 0 {
			t.Errorf("input that had arrived by %v is described as %+v", limitedAt, r.latest)
		}
		_, err := io.Copy(&received, r)
		requireNoError(t, err)
		r.close()
		if usedBytes := budget.GetStats().UsedBytes; !bytes.Equal(received.Bytes(), sent) || usedBytes != 0 {
			t.Errorf("%d bytes were read and %d stay charged, expected the %d that were sent and none", received.Len(), usedBytes, len(sent))
		}
	}
}

func TestOnlyAStreamWithTimeoutsReadsBeyondItsWindow(t *testing.T) {
	for readsAhead, expectedBytes := range map[bool]int{false: streamWindowBytes, true: maxReadAheadBytes} {
		c := buildUnconnectedPeer()
		s := &stream{connection: c, id: 1, contentLength: -1, receiveWindow: streamWindowBytes, readsAhead: readsAhead}
		for data := make([]byte, initialMaxFrameBytes); s.receiveWindow >= len(data) && s.body.Len() < 2*maxReadAheadBytes; {
			s.receiveWindow -= len(data)
			_, err := s.receiveBody(data, false)
			requireNoError(t, err)
		}
		if s.body.Len() < expectedBytes || s.body.Len() > expectedBytes+streamWindowBytes {
			t.Errorf("with readsAhead %t the stream took %d bytes, expected %d", readsAhead, s.body.Len(), expectedBytes)
		}
	}
}
