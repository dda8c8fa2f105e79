package h2server

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

const (
	testBudgetBytes    = 64 << 20
	stalledStreamCount = 2048
)

// testServer serves the unary methods /unary/Echo and /unary/Defer, and echoes any other request's body.
type testServer struct {
	*Server
	address      string
	pendingCalls chan *Call
	budget       *bufferlimit.Budget
}

func startServer(t testing.TB, idleTimeout time.Duration) *testServer {
	return startServerWithTimeouts(t, idleTimeout, time.Minute)
}

func startServerWithTimeouts(t testing.TB, idleTimeout, readTimeout time.Duration) *testServer {
	listener := listenOnLoopback(t)
	s := &testServer{address: listener.Addr().String(), pendingCalls: make(chan *Call, 2*maxHandlers), budget: bufferlimit.NewBudget(testBudgetBytes)}
	handlers := map[string]UnaryHandler{
		"/unary/Defer": func(call *Call, _ []byte) { s.pendingCalls <- call },
		"/unary/Echo": func(call *Call, message []byte) {
			var request wrapperspb.BytesValue
			if err := proto.Unmarshal(message, &request); err != nil {
				t.Error(err)
			}
			call.Reply(&request)
		},
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			<-t.Context().Done()
		}
		echoBody(writer, request)
	})
	httpServer := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 8 << 10}
	s.Server = Attach(httpServer, Options{
		SelectUnary:  func(request *http.Request) UnaryHandler { return handlers[request.RequestURI] },
		SelectBudget: func(*tls.ConnectionState) *bufferlimit.Budget { return s.budget },
		Logger:       slog.New(slog.DiscardHandler),
	})
	go httpServer.Serve(listener) //nolint:errcheck // Close ends it.
	t.Cleanup(func() {
		s.Close()
		for deadline := time.Now().Add(time.Minute); s.budget.GetStats().UsedBytes != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the closed server's budget has %+v, expected no used bytes", s.budget.GetStats())
			}
		}
	})
	return s
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/panic" {
		panic("requested by the test")
	}
	if request.URL.Path == "/refuse" {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	if request.URL.Path == "/large" {
		_, _ = writer.Write(make([]byte, 1<<20))
	}
	if request.URL.Path == "/stream" {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Time{}) // The test expects its effect.
	}
	if request.URL.Path == "/wait" {
		<-request.Context().Done()
	}
	writer.Header().Set("Content-Type", "application/grpc")
	writer.Header().Set("Served-By", "handler")
	if _, err := io.Copy(writer, request.Body); err == nil {
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	}
}

func (s *testServer) dialGRPC(t testing.TB) *grpc.ClientConn {
	// The smallest windows make large responses wait for WINDOW_UPDATE frames.
	client, err := grpc.NewClient("passthrough:///"+s.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticConnWindowSize(initialWindowBytes), grpc.WithStaticStreamWindowSize(initialWindowBytes))
	requireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestConcurrentCallsOfEverySizeShareAConnection(t *testing.T) {
	client := startServer(t, time.Minute).dialGRPC(t)
	var callers sync.WaitGroup
	for index, sizeBytes := range []int{0, 1, 4000, 16<<10 - 8, 16 << 10, 64 << 10, 112 << 10, 128 << 10, 1 << 20} {
		for repeat := range 16 {
			callers.Go(func() {
				request, response := wrapperspb.Bytes(bytes.Repeat([]byte{byte(index*16 + repeat)}, sizeBytes)), new(wrapperspb.BytesValue)
				method := []string{"/unary/Echo", "/handler/Echo"}[repeat%2]
				if err := client.Invoke(t.Context(), method, request, response); err != nil || !proto.Equal(request, response) {
					t.Errorf("%s of %d bytes returned %d bytes, error %v", method, sizeBytes, len(response.Value), err)
				}
			})
		}
	}
	callers.Wait()
}

func TestCallCarriesDeadlineAndError(t *testing.T) {
	server := startServer(t, time.Minute)
	const message = "key \"é\" is 100% invalid\n"
	go func() {
		call := <-server.pendingCalls
		if remaining := time.Until(call.GetDeadline()); remaining < 50*time.Minute || remaining > 61*time.Minute {
			t.Errorf("deadline is in %v, expected an hour", remaining)
		}
		call.Fail(BuildStatus(uint32(codes.InvalidArgument), message))
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	err := server.dialGRPC(t).Invoke(ctx, "/unary/Defer", wrapperspb.Bytes(nil), new(wrapperspb.BytesValue))
	if failure := status.Convert(err); failure.Code() != codes.InvalidArgument || failure.Message() != message {
		t.Errorf("call returned %v, expected InvalidArgument with %q", err, message)
	}
}

func TestShutdownWaitsForCallsInFlight(t *testing.T) {
	server := startServer(t, time.Minute)
	client := server.dialGRPC(t)
	callError, shutdownError := make(chan error), make(chan error)
	go func() {
		callError <- client.Invoke(t.Context(), "/unary/Defer", wrapperspb.Bytes(nil), new(wrapperspb.BytesValue))
	}()
	call := <-server.pendingCalls
	stateBefore := client.GetState()
	go func() { shutdownError <- server.Shutdown(t.Context()) }()
	client.WaitForStateChange(t.Context(), stateBefore)
	select {
	case err := <-shutdownError:
		t.Fatalf("Shutdown returned %v with a call in flight", err)
	default:
	}
	call.Reply(wrapperspb.Bytes(make([]byte, 1<<20)))
	requireNoError(t, <-callError)
	requireNoError(t, <-shutdownError)
}

func TestUnusualRequestsGoToTheHandler(t *testing.T) {
	server := startServer(t, time.Minute)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	const emptyMessage = "\x00\x00\x00\x00\x00"
	for _, test := range []struct{ headerName, headerValue, body, expectedServer string }{
		{"Grpc-Timeout", "99999999H", emptyMessage, ""},
		{"Grpc-Timeout", "1x", emptyMessage, "handler"},
		{"Origin", "http://page.example", emptyMessage, "handler"},
		{"Sec-Fetch-Site", "cross-site", emptyMessage, "handler"},
		{"Content-Type", "application/json", emptyMessage, "handler"},
		{"Grpc-Encoding", "gzip", "\x01\x00\x00\x00\x00", "handler"},
		{"Case", "no message", "", "handler"},
		{"Case", "two messages", emptyMessage + emptyMessage, "handler"},
		{"Case", "truncated message", "\x00\xff\xff\xff\xff", "handler"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("http://%s/unary/Echo", server.address), strings.NewReader(test.body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		request.Header.Set(test.headerName, test.headerValue)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		response.Body.Close()
		if string(body) != test.body || response.Header.Get("Served-By") != test.expectedServer || response.Trailer.Get("Grpc-Status") != "0" {
			t.Errorf("%+q returned %q with headers %v and trailers %v", test, body, response.Header, response.Trailer)
		}
	}
}
