package poll

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustWrite(t *testing.T, writer io.Writer, data []byte) {
	t.Helper()
	_, err := writer.Write(data)
	requireNoError(t, err)
}

func newPoller(t *testing.T) *Poller {
	poller, err := New()
	requireNoError(t, err)
	t.Cleanup(poller.Close)
	return poller
}

// connectPair returns both ends of a loopback connection. local is attachable.
func connectPair(t *testing.T) (local, remote net.Conn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer inner.Close()
	remote, err = net.Dial("tcp", inner.Addr().String())
	requireNoError(t, err)
	local, err = WrapListener(inner).Accept()
	requireNoError(t, err)
	t.Cleanup(func() {
		local.Close()
		remote.Close()
	})
	// Fixed buffers make the start of a backlog independent of the kernel's settings.
	requireNoError(t, errors.Join(
		local.(*Socket).Conn.(*net.TCPConn).SetWriteBuffer(128<<10), remote.(*net.TCPConn).SetReadBuffer(128<<10),
		remote.SetDeadline(time.Now().Add(testTimeout)),
	))
	return local, remote
}

func attachPair(t *testing.T, poller *Poller) (socket *Socket, remote net.Conn) {
	local, remote := connectPair(t)
	if socket = poller.Attach(local, Prompt); socket == nil {
		t.Fatal("Attach returned nil for an open socket")
	}
	return socket, remote
}

// pollUntil makes the test's goroutine the event loop.
func pollUntil(t *testing.T, poller *Poller, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); poller.Wait(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// A lost wake-up, or a raw system call that blocked a collection, would leave Wait blocked for testTimeout.
func TestNoWakeIsLost(t *testing.T) {
	const wakeCount = 5000
	poller, startTime := newPoller(t), time.Now()
	var hasInput atomic.Bool
	consumed := make(chan struct{}, 1)
	go func() {
		for index := range wakeCount {
			if index%500 == 0 {
				runtime.GC()
			}
			hasInput.Store(true)
			poller.Wake()
			<-consumed
		}
	}()
	for range wakeCount {
		for !hasInput.Swap(false) {
			poller.Wait(testTimeout)
		}
		consumed <- struct{}{}
		if time.Since(startTime) >= testTimeout {
			t.Fatal("Wait returned only at its timeout")
		}
	}
}

func TestWaitPromptLeavesDeferredSocketsToWait(t *testing.T) {
	poller := newPoller(t)
	var receivedBytes [2]int
	var remotes [2]net.Conn
	for _, priority := range []Priority{Prompt, Deferred} {
		var local net.Conn
		local, remotes[priority] = connectPair(t)
		socket := poller.Attach(local, priority)
		socket.Watch(func() {
			count, _ := socket.Read(make([]byte, 8))
			receivedBytes[priority] += count
		}, 0)
	}
	for _, priority := range []Priority{Deferred, Prompt} {
		_, err := remotes[priority].Write([]byte{1})
		requireNoError(t, err)
	}
	for receivedBytes[Prompt] == 0 && poller.WaitPrompt(testTimeout) {
		continue
	}
	if receivedBytes != [2]int{Prompt: 1} {
		t.Fatalf("WaitPrompt read %v bytes by priority; expected only the prompt socket's", receivedBytes)
	}
	if poller.Wake(); !poller.WaitPrompt(testTimeout) {
		t.Error("WaitPrompt missed a Wake")
	}
	pollUntil(t, poller, "Wait reads the deferred socket", func() bool { return receivedBytes[Deferred] == 1 })
}

func TestAttachRefusesUnusableConnections(t *testing.T) {
	poller := newPoller(t)
	closedConn, unwrapped := connectPair(t)
	closedConn.Close()
	attached, _ := attachPair(t, poller)
	for name, conn := range map[string]net.Conn{"closed": closedConn, "unwrapped": unwrapped, "attached": attached} {
		if poller.Attach(conn, Prompt) != nil {
			t.Errorf("Attach accepted the %s connection", name)
		}
	}
}

func TestPollerCloseRacesWithItsUsers(t *testing.T) {
	maxProcs := runtime.GOMAXPROCS(0)
	for range 50 {
		poller, err := New()
		requireNoError(t, err)
		var workers sync.WaitGroup
		for range 3 {
			local, remote := connectPair(t)
			workers.Go(func() {
				poller.Wake()
				socket := poller.Attach(local, Prompt)
				if socket == nil { // The connection must remain usable without a poller.
					if _, err := local.Write([]byte("x")); err != nil {
						t.Errorf("Write after a refused Attach returned %v", err)
					}
					return
				}
				<-socket.Watch(func() {}, 0)
				if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
					t.Errorf("the other end read error %v, expected EOF", err)
				}
			})
		}
		poller.Close()
		workers.Wait()
	}
	if actual := runtime.GOMAXPROCS(0); actual != maxProcs {
		t.Errorf("GOMAXPROCS is %d, expected %d", actual, maxProcs)
	}
}
