package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// collector reads an attached connection from the callback of Watch.
type collector struct {
	conn      net.Conn
	data      []byte
	callCount int
	err       error
}

func (c *collector) readAvailable() {
	c.callCount++
	buffer := make([]byte, 4<<10)
	for {
		count, err := c.conn.Read(buffer)
		c.data = append(c.data, buffer[:count]...)
		if errors.Is(err, ErrWouldBlock) {
			return
		} else if err != nil {
			c.err = err
			c.conn.Close()
			return
		}
	}
}

func buildRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data) // It never fails.
	return data
}

// fillBacklog writes until the socket contains more than sizeBytes, and returns the number of bytes written.
func fillBacklog(t *testing.T, socket *Socket, sizeBytes int) (writtenBytes int) {
	for chunk := make([]byte, 64<<10); socket.CountQueuedBytes() <= sizeBytes; writtenBytes += len(chunk) {
		mustWrite(t, socket, chunk)
	}
	return writtenBytes
}

func TestDataPrecedesEOF(t *testing.T) {
	poller := newPoller(t)
	socket, remote := attachPair(t, poller)
	input := &collector{conn: socket}
	closed := socket.Watch(input.readAvailable, 0)
	expected := buildRandomBytes(4 * maxReadBytesPerWait)
	go func() {
		_, _ = remote.Write(expected) // The comparison below detects a short write.
		remote.Close()
	}()
	previousBytes := 0
	pollUntil(t, poller, "the socket is closed", func() bool {
		if readBytes := len(input.data) - previousBytes; readBytes > maxReadBytesPerWait+4<<10 {
			t.Fatalf("one Wait read %d bytes, expected about %d at most", readBytes, maxReadBytesPerWait)
		}
		previousBytes = len(input.data)
		return isClosed(closed)
	})
	if !bytes.Equal(input.data, expected) || !errors.Is(input.err, io.EOF) {
		t.Fatalf("read %d bytes and error %v, expected %d equal bytes and EOF", len(input.data), input.err, len(expected))
	}
}

// recordingConn collects writes instead of sending them once isRecording is set.
type recordingConn struct {
	net.Conn
	isRecording bool
	recorded    []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if !c.isRecording {
		return c.Conn.Write(data)
	}
	c.recorded = append(c.recorded, data...)
	return len(data), nil
}

// connectTLS returns both ends after their handshake. The server's end is attachable.
func connectTLS(t *testing.T) (server, client *tls.Conn, recorder *recordingConn) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	local, remote := connectPair(t)
	recorder = &recordingConn{Conn: remote}
	server, client = tls.Server(local, certificateSource.TLS), tls.Client(recorder, clientConfig)
	serverError := make(chan error, 1)
	go func() { serverError <- server.Handshake() }()
	requireNoError(t, errors.Join(client.Handshake(), <-serverError))
	return server, client, recorder
}

func TestTLSResumesPartialRecords(t *testing.T) {
	// 1 splits every record header; the others end inside a record, or span several.
	for fragmentBytes, sizeBytes := range map[int]int{1: 300, 997: 100 << 10, 40 << 10: 300 << 10} {
		poller := newPoller(t)
		server, client, recorder := connectTLS(t)
		input := &collector{conn: server}
		poller.Attach(server, Prompt).Watch(input.readAvailable, 0)
		expected := buildRandomBytes(sizeBytes)
		recorder.isRecording = true
		for message := range slices.Chunk(expected, sizeBytes/3) {
			mustWrite(t, client, message)
		}
		for fragment := range slices.Chunk(recorder.recorded, fragmentBytes) {
			mustWrite(t, recorder.Conn, fragment)
			previousCount := input.callCount
			pollUntil(t, poller, "the fragment is read", func() bool { return input.callCount > previousCount })
		}
		pollUntil(t, poller, "all records are read", func() bool { return len(input.data) >= sizeBytes || input.err != nil })
		if !bytes.Equal(input.data, expected) || input.err != nil {
			t.Errorf("fragments of %d bytes: read %d bytes and error %v, expected %d equal bytes", fragmentBytes, len(input.data), input.err, sizeBytes)
		}
	}
}

func TestWatchDeliversBytesThatTLSReadAhead(t *testing.T) {
	poller := newPoller(t)
	server, client, _ := connectTLS(t)
	mustWrite(t, client, []byte("ab"))
	_, err := server.Read(make([]byte, 1))
	requireNoError(t, err)
	input := &collector{conn: server}
	poller.Attach(server, Prompt).Watch(input.readAvailable, 0)
	pollUntil(t, poller, "the second byte is read", func() bool { return string(input.data) == "b" })
}

func TestBacklogKeepsTheOrderOfTLSRecords(t *testing.T) {
	poller := newPoller(t)
	server, client, _ := connectTLS(t)
	socket := poller.Attach(server, Prompt)
	input := &collector{conn: server}
	socket.Watch(input.readAvailable, 0)
	expected := buildRandomBytes(16 << 20)
	mustWrite(t, server, expected[:len(expected)/2])
	if socket.CountQueuedBytes() == 0 {
		t.Fatal("the backlog is empty although the other end has not read")
	}
	received := make(chan []byte, 1)
	go func() {
		data, _ := io.ReadAll(io.LimitReader(client, int64(len(expected)))) // The comparison below detects an error.
		received <- data
	}()
	for chunk := range slices.Chunk(expected[len(expected)/2:], 50_000) {
		mustWrite(t, server, chunk)
		poller.Wait(0)
	}
	pollUntil(t, poller, "the backlog is sent", func() bool { return socket.CountQueuedBytes() == 0 })
	if data := <-received; !bytes.Equal(data, expected) {
		t.Fatalf("received %d bytes, expected %d equal bytes", len(data), len(expected))
	}
	previousCount := input.callCount
	if poller.Wait(0); input.callCount != previousCount {
		t.Error("an idle socket is still reported as ready")
	}
}

func TestReadingPausesDuringABacklog(t *testing.T) {
	const pauseBytes = 1 << 20
	poller := newPoller(t)
	socket, remote := attachPair(t, poller)
	input := &collector{conn: socket}
	socket.Watch(input.readAvailable, pauseBytes)
	writtenBytes := fillBacklog(t, socket, 8*pauseBytes)
	mustWrite(t, remote, []byte("request"))
	for range 10 {
		poller.Wait(time.Millisecond)
	}
	if len(input.data) > 0 {
		t.Fatalf("read %q with a backlog of %d bytes", input.data, socket.CountQueuedBytes())
	}
	go io.CopyN(io.Discard, remote, int64(writtenBytes)) //nolint:errcheck // An error leaves the socket paused.
	pollUntil(t, poller, "reading resumes", func() bool { return string(input.data) == "request" })
}

func TestOnlyAStalledReaderIsDisconnected(t *testing.T) {
	poller := newPoller(t)
	var closed [3]<-chan struct{}
	var sockets [3]*Socket
	var remotes [3]net.Conn
	for index := range sockets {
		sockets[index], remotes[index] = attachPair(t, poller)
		closed[index] = sockets[index].Watch(func() {}, 0)
	}
	stalled, slow := sockets[0], sockets[1]
	fillBacklog(t, stalled, 16<<20)
	fillBacklog(t, slow, 16<<20)
	slow.progressAt = slow.progressAt.Add(-2 * stallTimeout)
	poller.sweepAt = time.Now().Add(time.Hour)
	backlogBytes := slow.CountQueuedBytes()
	go io.CopyN(io.Discard, remotes[1], 4<<20) //nolint:errcheck // An error leaves the backlog unchanged.
	pollUntil(t, poller, "the slow reader makes progress", func() bool { return slow.CountQueuedBytes() < backlogBytes })

	pollUntil(t, poller, "the stalled socket is closed", func() bool {
		stalled.progressAt, poller.sweepAt = time.Now().Add(-2*stallTimeout), time.Time{}
		return isClosed(closed[0])
	})
	if _, err := stalled.Write([]byte("x")); !errors.Is(err, net.ErrClosed) || stalled.CountQueuedBytes() != 0 {
		t.Errorf("the closed socket returned %v and queues %d bytes, expected ErrClosed and 0", err, stalled.CountQueuedBytes())
	}
	if isClosed(closed[1]) || isClosed(closed[2]) {
		t.Errorf("closed: slow socket %t, idle socket %t; expected neither", isClosed(closed[1]), isClosed(closed[2]))
	}
}

func TestResetClosesAPausedSocket(t *testing.T) {
	poller := newPoller(t)
	socket, remote := attachPair(t, poller)
	closed := socket.Watch((&collector{conn: socket}).readAvailable, 1)
	fillBacklog(t, socket, 8<<20)
	remote.Close() // Unread data makes this a reset.
	pollUntil(t, poller, "the socket is closed", func() bool { return isClosed(closed) })
}

// Descriptors are reused at once, so a write or read that outlived Close would reach another connection.
func TestCloseRacesWithEchoAndDescriptorReuse(t *testing.T) {
	poller := newPoller(t)
	var workers sync.WaitGroup
	for marker := range byte(4) {
		workers.Go(func() {
			for iteration := range 100 {
				runEchoUntilClosed(t, poller, marker, time.Duration(iteration)*5*time.Microsecond)
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	pollUntil(t, poller, "the workers have finished", func() bool { return isClosed(finished) })
	if count := len(poller.listSockets()); count != 0 {
		t.Errorf("the poller contains %d sockets, expected 0", count)
	}
}

func runEchoUntilClosed(t *testing.T, poller *Poller, marker byte, delay time.Duration) {
	socket, remote := attachPair(t, poller)
	defer remote.Close()
	message := bytes.Repeat([]byte{marker}, 100)
	closed := socket.Watch(func() { _, _ = io.Copy(socket, socket) }, 0) // It always ends with an error.
	var workers sync.WaitGroup
	workers.Go(func() {
		for _, err := socket.Write(message); err == nil; _, err = socket.Write(message) {
			_, _ = remote.Write(message) // It fails after Close.
		}
	})
	for range 2 {
		workers.Go(func() {
			time.Sleep(delay)
			socket.Close()
		})
	}
	if data, _ := io.ReadAll(remote); bytes.Count(data, message[:1]) != len(data) { // The error may be a reset.
		t.Errorf("connection %d received bytes of another connection", marker)
	}
	workers.Wait()
	<-closed
}

func TestRequestOnQuietConnectionDelaysTheAcknowledgementOfItsReply(t *testing.T) {
	socket, _ := attachPair(t, newPoller(t))
	requireQuickAck := func(expected int) {
		t.Helper()
		actual, err := unix.GetsockoptInt(socket.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		requireNoError(t, err)
		if actual != expected {
			t.Fatalf("TCP_QUICKACK is %d, expected %d", actual, expected)
		}
	}
	requireQuickAck(1)
	mustWrite(t, socket, []byte("request"))
	requireQuickAck(0)
}
