package fault

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const testPeer quorum.NodeID = 7

// runWithLink runs test in virtual time, with an in-memory connection to testPeer.
func runWithLink(t *testing.T, settings Settings, test func(t *testing.T, injector *Injector, local, remote net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		injector := &Injector{}
		socket, remote := net.Pipe()
		local := injector.WrapConn(socket, testPeer)
		defer local.Close()
		setFaults(t, injector, settings)
		test(t, injector, local, remote)
	})
}

func setFaults(t *testing.T, injector *Injector, settings Settings) {
	if err := injector.Set(settings); err != nil {
		t.Errorf("set %+v: %v", settings, err)
	}
}

func writeText(t *testing.T, conn net.Conn, text string) {
	if _, err := io.WriteString(conn, text); err != nil {
		t.Errorf("write %q: %v", text, err)
	}
}

func expectText(t *testing.T, conn net.Conn, expected string, expectedTime time.Time) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || string(actual) != expected || !time.Now().Equal(expectedTime) {
		t.Fatalf("read %q at %v with error %v, expected %q at %v", actual, time.Now(), err, expected, expectedTime)
	}
}

func TestDelayIsPipelinedAndOutlivesClose(t *testing.T) {
	settings := Settings{
		NetworkDelay: 800 * time.Millisecond,
		LinkDelays:   map[quorum.NodeID]time.Duration{testPeer: 200 * time.Millisecond, testPeer + 1: time.Hour},
	}
	runWithLink(t, settings, func(t *testing.T, injector *Injector, local, remote net.Conn) {
		start := time.Now()
		writeText(t, local, "first")
		time.Sleep(time.Millisecond)
		writeText(t, local, "second")
		// tls.Conn.Close sets such a deadline.
		if err := errors.Join(local.SetWriteDeadline(time.Now()), local.Close()); err != nil {
			t.Fatal(err)
		}
		expectText(t, remote, "first", start.Add(time.Second))
		expectText(t, remote, "second", start.Add(time.Second+time.Millisecond))
		if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || len(injector.conns) != 0 {
			t.Fatalf("error is %v with %d registered connections, expected EOF and 0", err, len(injector.conns))
		}
	})
}

func TestClearReleasesDelayedWritesInOrder(t *testing.T) {
	runWithLink(t, Settings{NetworkDelay: time.Hour}, func(t *testing.T, injector *Injector, local, remote net.Conn) {
		writeText(t, local, "delayed")
		time.Sleep(time.Minute)
		setFaults(t, injector, Settings{})
		go writeText(t, local, "direct")
		expectText(t, remote, "delayeddirect", time.Now())
		synctest.Wait()
		if local.(*conn).intercepted.Load() {
			t.Fatal("writes are still intercepted with no fault")
		}
	})
}

func TestStreamWithDroppedBytesClosesOnClear(t *testing.T) {
	runWithLink(t, Settings{DropTo: []quorum.NodeID{testPeer}}, func(t *testing.T, injector *Injector, local, remote net.Conn) {
		if !injector.DropsTo(testPeer) || injector.DropsTo(testPeer+1) {
			t.Fatal("DropsTo disagrees with DropTo")
		}
		writeText(t, local, "dropped")
		go writeText(t, remote, "inbound")
		expectText(t, local, "inbound", time.Now())
		setFaults(t, injector, Settings{})
		if received, err := io.ReadAll(remote); len(received) > 0 || err != nil {
			t.Fatalf("received %q with error %v, expected only EOF", received, err)
		}
	})
}

func TestFlushDelayFollowsChanges(t *testing.T) {
	for changed, expected := range map[time.Duration]time.Duration{0: time.Second, time.Minute: time.Minute, time.Hour: time.Hour} {
		runWithLink(t, Settings{DiskDelay: time.Hour}, func(t *testing.T, injector *Injector, _, _ net.Conn) {
			start := time.Now()
			time.AfterFunc(time.Second, func() { setFaults(t, injector, Settings{DiskDelay: changed}) })
			if injector.DelayFlush(t.Context()); time.Since(start) != expected {
				t.Fatalf("flush took %v after a change to %v, expected %v", time.Since(start), changed, expected)
			}
		})
	}
}

func TestNilInjectorInjectsNothing(t *testing.T) {
	var injector *Injector
	socket, _ := net.Pipe()
	injector.DelayFlush(t.Context())
	injector.BindPeer("127.0.0.1:1", testPeer)
	if injector.DropsTo(testPeer) || injector.WrapConn(socket, testPeer) != socket {
		t.Fatal("nil injector changed the connection")
	}
}

func TestLimitedLinkReportsItsSegmentSize(t *testing.T) {
	for bitsPerSecond, expected := range map[uint64]int{0: 0, 500_000: SegmentBytes} {
		runWithLink(t, Settings{BitsPerSecond: bitsPerSecond}, func(t *testing.T, _ *Injector, local, _ net.Conn) {
			if actual := local.(*conn).GetSegmentBytes(); actual != expected {
				t.Errorf("a link of %d bit/s has segments of %d bytes, expected %d", bitsPerSecond, actual, expected)
			}
		})
	}
}
