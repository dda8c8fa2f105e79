package transport

import (
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// watchedConn is the client's end of a connection whose server end receives frames until it is closed.
type watchedConn struct {
	net.Conn
	isClosed chan struct{}
}

func openWatchedConn(t *testing.T, watcher *BufferWatcher) watchedConn {
	client, server := net.Pipe()
	conn, watched := &Conn{queue: newSendQueue(), reader: frameReader{source: server}, stream: server}, watchedConn{client, make(chan struct{})}
	go func() {
		defer close(watched.isClosed)
		defer watcher.Watch(conn)()
		_ = conn.Serve(0, func([]byte) error { return nil }) // Only the close ends it.
	}()
	t.Cleanup(func() { client.Close() })
	return watched
}

func (c watchedConn) sendIncompleteFrame(sizeBytes int) {
	_, _ = c.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(sizeBytes+1)), make([]byte, sizeBytes)...)) // The caller checks for a close.
}

func countOpen(conns ...watchedConn) (count int) {
	for _, conn := range conns {
		select {
		case <-conn.isClosed:
		default:
			count++
		}
	}
	return count
}

func TestIncompleteFramesAreBoundedInBytesAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watcher := NewBufferWatcher(0)
		idle, small := openWatchedConn(t, watcher), openWatchedConn(t, watcher)
		if _, err := idle.Write(appendFrame(nil, nil, computeChecksum(nil))); err != nil {
			t.Fatal(err)
		}
		small.sendIncompleteFrame(10)
		var large []watchedConn
		for index := range 6 {
			large = append(large, openWatchedConn(t, watcher))
			large[index].sendIncompleteFrame(MaxQueuedBytes * 3 / 10)
		}
		time.Sleep(time.Second)
		if largeCount, otherCount := countOpen(large...), countOpen(idle, small); largeCount != 3 || otherCount != 2 {
			t.Errorf("%d large and %d other connections are open, expected the 3 that fit and 2", largeCount, otherCount)
		}
		time.Sleep(30 * time.Second)
		if stalledCount := countOpen(append(large, small)...); stalledCount != 0 || countOpen(idle) != 1 {
			t.Errorf("%d stalled and %d idle connections are open, expected 0 and 1", stalledCount, countOpen(idle))
		}
	})
}
