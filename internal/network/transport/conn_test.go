package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startEchoServer returns a dialer for a server that sends every frame back.
func startEchoServer(t testing.TB, useTLS bool) (Dialer, string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn, err := Accept(writer, request, http.Header{"Echo": {request.Header.Get("Echo")}})
		if err != nil {
			return
		}
		for payload, err := conn.Receive(); err == nil; payload, err = conn.Receive() {
			conn.Send(payload)
		}
	}))
	t.Cleanup(server.Close)
	var dialer Dialer
	if useTLS {
		server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		server.StartTLS()
		dialer.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	} else {
		server.Start()
	}
	return dialer, server.Listener.Addr().String()
}

func dialEcho(t testing.TB, dialer Dialer, address string) *Conn {
	conn, header, err := dialer.Dial(t.Context(), address, "/", http.Header{"Echo": {"value"}})
	if err != nil || header.Get("Echo") != "value" {
		t.Fatalf("Dial returned header %v, error %v", header, err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 4, 2000
	for _, useTLS := range []bool{false, true} {
		dialer, address := startEchoServer(t, useTLS)
		conn := dialEcho(t, dialer, address)
		var senders sync.WaitGroup
		for sender := range byte(senderCount) {
			senders.Go(func() {
				for sequence := range uint32(frameCount) {
					conn.Send(binary.LittleEndian.AppendUint32([]byte{sender}, sequence))
				}
			})
		}
		var expected [senderCount]uint32
		for range senderCount * frameCount {
			payload, err := conn.Receive()
			if err != nil || binary.LittleEndian.Uint32(payload[1:]) != expected[payload[0]] {
				t.Fatalf("TLS %t: payload %v, error %v; expected sequences %v", useTLS, payload, err, expected)
			}
			expected[payload[0]]++
		}
		senders.Wait()
	}
}

func TestNewerProtocolIsRefused(t *testing.T) {
	dialer, address := startEchoServer(t, false)
	_, _, err := dialer.Dial(t.Context(), address, "/", http.Header{"Upgrade": {"wqkv/2"}})
	refusal, ok := errors.AsType[*RefusalError](err)
	if !ok || refusal.StatusCode != http.StatusUpgradeRequired || !strings.Contains(refusal.Message, Protocol) {
		t.Fatalf("error is %v, expected status 426 with the supported version", err)
	}
}

func TestContextEndsHandshakeWithSilentServer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, _, err := (Dialer{}).Dial(ctx, listener.Addr().String(), "/", nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("error is %v, expected DeadlineExceeded", err)
	}
}

func TestSendRefusesWholeFrames(t *testing.T) {
	sender, receiver := Pipe()
	large := make([]byte, maxFrameBytes+1)
	if sender.Send(large) || !sender.Send(large[1:]) || sender.Send(large[1:]) || !sender.Send([]byte("last")) {
		t.Fatal("expected refusals for the oversized frame and for the one that overflows the queue")
	}
	for _, expected := range []int{maxFrameBytes, len("last")} {
		if payload, err := receiver.Receive(); err != nil || len(payload) != expected {
			t.Fatalf("received %d bytes, error %v; expected %d bytes", len(payload), err, expected)
		}
	}
	receiver.Close()
	if _, err := sender.Receive(); err == nil || sender.Send(nil) {
		t.Fatal("pipe is usable after its other end closed")
	}
}

func exchangeFrames(t testing.TB, conn *Conn, payload []byte, frameCount int) {
	for range frameCount {
		conn.Send(payload)
	}
	for range frameCount {
		if _, err := conn.Receive(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRoundTripDoesNotAllocate(t *testing.T) {
	dialer, address := startEchoServer(t, false)
	conn, payload := dialEcho(t, dialer, address), make([]byte, 200)
	if count := testing.AllocsPerRun(500, func() { exchangeFrames(t, conn, payload, 1) }); count > 0 {
		t.Fatalf("a round trip allocates %v times, expected 0", count)
	}
}

// BenchmarkEcho reports the time of one round trip of a batch of 128-byte frames.
func BenchmarkEcho(b *testing.B) {
	for _, useTLS := range []bool{false, true} {
		for _, batchSize := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("tls=%t/frames=%d", useTLS, batchSize), func(b *testing.B) {
				dialer, address := startEchoServer(b, useTLS)
				conn, payload := dialEcho(b, dialer, address), make([]byte, 128)
				b.ReportAllocs()
				for b.Loop() {
					exchangeFrames(b, conn, payload, batchSize)
				}
			})
		}
	}
}

// BenchmarkIdleConnection reports the heap and stack memory of both ends of a used connection.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 500
	measureMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	dialer, address := startEchoServer(b, false)
	before := measureMemory()
	for range connectionCount {
		exchangeFrames(b, dialEcho(b, dialer, address), make([]byte, 128), 1)
	}
	b.ReportMetric((measureMemory()-before)/connectionCount, "bytes/connection")
}
