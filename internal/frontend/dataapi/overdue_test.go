package dataapi

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
)

func TestStreamRefusesAnOverdueOperation(t *testing.T) {
	const timeout = 5 * time.Second
	for lateness, expected := range map[h2server.Lateness]*refusal{h2server.Timely: nil, h2server.Late: &overdueRefusal} {
		stream, now := &operationStream{window: newStreamWindow()}, time.UnixMilli(0)
		stream.window.takeShare(stream.window.getFlow(flowID{}), &queuedOperation{encoded: make([]byte, minActiveBytes)}, now)
		share, refused := stream.admitOperation(flowID{}, queuedOperation{messageTiming: &messageTiming{now, now.Add(timeout), timeout, lateness}})
		if isStarted := share.flow != nil; refused != expected || isStarted != (expected == nil) {
			t.Errorf("with lateness %v the share is %v and the refusal %v, expected refusal %v", lateness, share, refused, expected)
		}
	}
}

// The last calls wait for over twice their timeout.
func TestOverdueUnaryCallIsRefused(t *testing.T) {
	if countRefusedCalls(t, 600, "250m") == 0 {
		t.Error("no call was refused, expected resource_exhausted for the overdue ones")
	}
}

// Two calls are fewer than the measurements that show an overload, however slow the machine is.
func TestTimelyUnaryCallIsNotRefused(t *testing.T) {
	for timeout, callCount := range map[string]uint32{"": 600, "1H": 2} {
		if refusedCount := countRefusedCalls(t, callCount, timeout); refusedCount > 0 {
			t.Errorf("%d of %d calls with the grpc-timeout %q were refused, expected none", refusedCount, callCount, timeout)
		}
	}
}

// countRefusedCalls sends a burst of calls, each of which occupies the connection's reader for at least a millisecond. An empty timeout is omitted.
func countRefusedCalls(t *testing.T, callCount uint32, timeout string) int64 {
	f, handledCalls := newFixture(t, security.RoleRead), make(chan struct{}, callCount)
	var refusalCount atomic.Int64
	f.service.config.ObserveCall = func(_, code string, _ time.Duration) {
		if code == connect.CodeResourceExhausted.String() {
			refusalCount.Add(1)
		}
	}
	selectSlowHandler := func(request *http.Request) h2server.UnaryHandler {
		handler := f.service.SelectUnary(request)
		return func(call *h2server.Call, message []byte) {
			time.Sleep(time.Millisecond)
			handler(call, message)
			handledCalls <- struct{}{}
		}
	}
	server := port.New(port.Config{Handler: http.NotFoundHandler(), SelectUnary: selectSlowHandler, Health: f.health, BufferBytes: testBufferBytes, Logger: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go server.Serve(t.Context(), listener) //nolint:errcheck // Close ends it.
	defer server.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer connection.Close()
	go io.Copy(io.Discard, connection) //nolint:errcheck // Close ends it.
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	requireNoError(t, framer.WriteSettings())
	var headers bytes.Buffer
	encoder, message := hpack.NewEncoder(&headers), mustMarshal(&wqkvv1.GetRequest{Key: "k"})
	for index := range callCount {
		headers.Reset()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", formatProcedure("Get")}, {"content-type", "application/grpc"}, {"grpc-timeout", timeout},
		} {
			if field[1] != "" {
				requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
		}
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
		requireNoError(t, framer.WriteData(2*index+1, true, append([]byte{0, 0, 0, 0, byte(len(message))}, message...)))
	}
	_, err = frames.WriteTo(connection)
	requireNoError(t, err)
	for range callCount {
		<-handledCalls
	}
	return refusalCount.Load()
}
