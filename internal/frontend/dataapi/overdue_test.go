package dataapi

import (
	"bytes"
	"errors"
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
	for readDelay, expected := range map[time.Duration]*refusal{0: nil, time.Second: &overdueRefusal} {
		stream, now := &operationStream{window: newStreamWindow()}, time.UnixMilli(0)
		stream.window.takeShare(stream.window.getFlow(flowID{}), &queuedOperation{encoded: make([]byte, minActiveBytes)}, now)
		share, refused := stream.admitOperation(flowID{}, queuedOperation{messageTiming: &messageTiming{now, now.Add(timeout), timeout, readDelay}})
		if isStarted := share.flow != nil; refused != expected || isStarted != (expected == nil) {
			t.Errorf("with readDelay %v the share is %v and the refusal %v, expected refusal %v", readDelay, share, refused, expected)
		}
	}
}

// The caller acknowledges no PING, and each call occupies the connection's reader for at least a millisecond.
func TestOverdueUnaryCallIsRefused(t *testing.T) {
	const callCount, timelyCallCount = 600, 500 // Calls are overdue from the 512th.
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
	framer := http2.NewFramer(connection, nil)
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireNoError(t, errors.Join(err, framer.WriteSettings()))
	var headers bytes.Buffer
	encoder, message := hpack.NewEncoder(&headers), mustMarshal(&wqkvv1.GetRequest{Key: "k"})
	for index := range uint32(callCount) {
		headers.Reset()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", formatProcedure("Get")}, {"content-type", "application/grpc"}, {"grpc-timeout", "2S"},
		} {
			requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
		requireNoError(t, framer.WriteData(2*index+1, true, append([]byte{0, 0, 0, 0, byte(len(message))}, message...)))
		if <-handledCalls; index < timelyCallCount && refusalCount.Load() > 0 {
			t.Fatalf("a call was refused by index %d, expected none before %d", index, timelyCallCount)
		}
	}
	if refusalCount.Load() == 0 {
		t.Errorf("none of %d calls was refused, expected resource_exhausted for the overdue ones", callCount)
	}
}
