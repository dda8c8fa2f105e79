package port

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"bunting.example/wqkv/internal/network/poll"
)

// recordingListener reports the accepted connections.
type recordingListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l recordingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn.(*net.TCPConn)
	}
	return conn, err
}

// startWrappedServer serves handler through the wrapper that a node's connections have.
func startWrappedServer(t *testing.T, handler http.HandlerFunc) recordingListener {
	logger := slog.New(slog.DiscardHandler)
	health := NewHealth(func(context.Context) error { return nil }, nil, nil, logger)
	server := New(Config{Handler: handler, Health: health, BufferBytes: minBufferBytes, Logger: logger})
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := recordingListener{inner, make(chan *net.TCPConn, 100)}
	go server.Serve(t.Context(), poll.WrapListener(listener)) //nolint:errcheck // Close ends it.
	t.Cleanup(func() { server.Close() })
	return listener
}

func TestSocketOfAWatchHasTheStallTimeout(t *testing.T) {
	listener := startWrappedServer(t, func(http.ResponseWriter, *http.Request) {})
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Post("http://"+listener.Addr().String()+watchPath, "application/json", nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		raw, _ := (<-listener.accepted).SyscallConn()
		var timeoutMs, unsentBytes int
		err = raw.Control(func(descriptor uintptr) {
			timeoutMs, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			unsentBytes, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		})
		if timeoutMs != 30_000 || unsentBytes != 128<<10 {
			t.Errorf("%s: the socket allows %d ms and %d unsent bytes, error %v; expected 30 s and 128 KiB", response.Proto, timeoutMs, unsentBytes, err)
		}
	}
}

func TestOnlyAnAbortedWatchIsResourceExhausted(t *testing.T) {
	// The server aborts a stalled stream in the same way.
	listener := startWrappedServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for path, expected := range map[string]codes.Code{watchPath: codes.ResourceExhausted, dataPathPrefix + "/Transfer": codes.Internal} {
		if err := conn.Invoke(t.Context(), path, new(emptypb.Empty), new(emptypb.Empty)); status.Code(err) != expected {
			t.Errorf("%s has the error %v, expected %v", path, err, expected)
		}
	}
}

// sizeRecorder records the size of each write.
type sizeRecorder struct {
	http.ResponseWriter
	sizes []int
}

func (r *sizeRecorder) Write(data []byte) (int, error) {
	r.sizes = append(r.sizes, len(data))
	return len(data), nil
}

func TestWatchIsWrittenInParts(t *testing.T) {
	const sizeBytes = 2*watchWriteBytes + 1
	handler := newStallGuard(&Config{BufferBytes: minBufferBytes}).wrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if count, err := writer.Write(make([]byte, sizeBytes)); count != sizeBytes || err != nil {
			t.Errorf("Write returned %d and %v, expected %d", count, err, sizeBytes)
		}
	}))
	for path, expected := range map[string][]int{watchPath: {watchWriteBytes, watchWriteBytes, 1}, dataPathPrefix + "/Scan": {sizeBytes}} {
		recorder := &sizeRecorder{ResponseWriter: httptest.NewRecorder()}
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, nil))
		if !slices.Equal(recorder.sizes, expected) {
			t.Errorf("%s has writes of %v bytes, expected %v", path, recorder.sizes, expected)
		}
	}
}
