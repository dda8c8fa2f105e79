package port

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"bunting.example/wqkv/internal/frontend/h1server"
	"bunting.example/wqkv/internal/frontend/h2server"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testServer struct {
	*Server
	health    *Health
	address   string
	isStarted atomic.Bool
	// stopServing ends Serve and waits for it.
	stopServing func()
}

func startServer(t *testing.T) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	s, logger, mux := &testServer{address: listener.Addr().String()}, slog.New(slog.DiscardHandler), http.NewServeMux()
	s.health = NewHealth(func(context.Context) error {
		if !s.isStarted.Load() {
			return errors.New("starting")
		}
		return nil
	}, nil, nil, logger)
	s.health.AddRoutes(mux)
	mux.HandleFunc(dataPathPrefix+"/Get", func(http.ResponseWriter, *http.Request) {})
	s.Server = New(Config{
		SelectJSON: func(*http.Request) h1server.Handler { return nil },
		Handler:    mux, SelectUnary: func(*http.Request) h2server.UnaryHandler { return nil }, Health: s.health, BufferBytes: minBufferBytes, Logger: logger,
	})
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error, 1)
	go func() { served <- s.Serve(ctx, listener) }()
	s.stopServing = func() {
		cancel()
		requireNoError(t, <-served)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func newTransport(t *testing.T, usesHTTP2 bool) *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	transport.Protocols.SetHTTP1(!usesHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// sendRequest returns the response's status, and the local address of the connection that carried it.
func (s *testServer) sendRequest(t *testing.T, transport *http.Transport, method, path string) (statusCode int, connection string) {
	t.Helper()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn.LocalAddr().String() }})
	request, err := http.NewRequestWithContext(ctx, method, "http://"+s.address+path, nil)
	requireNoError(t, err)
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	return response.StatusCode, connection
}

func TestProbesAndWatchFollowStartupFaultAndShutdown(t *testing.T) {
	s, transport := startServer(t), newTransport(t, false)
	client, err := grpc.NewClient("passthrough:///"+s.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	requireNoError(t, err)
	defer client.Close()
	watch, err := grpc_health_v1.NewHealthClient(client).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	requireNoError(t, err)
	for _, step := range []struct {
		name                       string
		change                     func()
		startupStatus, readyStatus int
	}{
		{"starting", func() {}, 503, 503},
		{"started", func() { s.isStarted.Store(true) }, 200, 200},
		{"slow", func() { s.health.SetFault(errors.New("slow")) }, 200, 503},
		{"recovered", func() { s.health.SetFault(nil) }, 200, 200},
		{"stopping", s.stopServing, 503, 503},
	} {
		step.change()
		event, err := watch.Recv()
		if err != nil || (event.Status == grpc_health_v1.HealthCheckResponse_SERVING) != (step.readyStatus == 200) {
			t.Errorf("%s: the watch received {%v} and error %v", step.name, event, err)
		}
		for path, expected := range map[string]int{"/healthz": 200, "/startupz": step.startupStatus, "/readyz": step.readyStatus} {
			if statusCode, _ := s.sendRequest(t, transport, http.MethodOptions, path); statusCode != expected {
				t.Errorf("%s: %s returned %d, expected %d", step.name, path, statusCode, expected)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.Shutdown(ctx); err != nil {
		t.Errorf("Shutdown with an open watch returned %v", err)
	}
}

func TestFaultMakesCallersReconnectWithoutFailingARequest(t *testing.T) {
	for name, usesHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, transport := startServer(t), newTransport(t, usesHTTP2)
			countConnections := func(duration time.Duration, enoughCount int) int {
				connections := map[string]bool{}
				for endTime := time.Now().Add(duration); time.Now().Before(endTime) && len(connections) < enoughCount; time.Sleep(time.Millisecond) {
					statusCode, connection := s.sendRequest(t, transport, http.MethodPost, dataPathPrefix+"/Get")
					if connections[connection] = true; statusCode != http.StatusOK {
						t.Fatalf("a request returned %d", statusCode)
					}
				}
				return len(connections)
			}
			if count := countConnections(2*shedInterval, 2); count != 1 {
				t.Errorf("a healthy server was called on %d connections, expected 1", count)
			}
			startTime := time.Now() // SetFault starts the interval
			s.health.SetFault(errors.New("slow"))
			if count := countConnections(time.Minute, 4); count != 4 || time.Since(startTime) < shedInterval {
				t.Errorf("%d connections were used in %v, expected a new one once per %v", count, time.Since(startTime), shedInterval)
			}
		})
	}
}

// A balancer that polls /readyz leaves open connections, and the server may be on the small side of a partition.
func TestCellFaultMakesCallersReconnectAndPassesGRPCHealth(t *testing.T) {
	for name, usesHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, transport := startServer(t), newTransport(t, usesHTTP2)
			s.isStarted.Store(true)
			s.health.SetCellFault(errors.New("most peers are unreachable"))
			connections := map[string]bool{}
			for endTime := time.Now().Add(30 * time.Second); len(connections) < 3; time.Sleep(time.Millisecond) {
				statusCode, connection := s.sendRequest(t, transport, http.MethodPost, dataPathPrefix+"/Get")
				if connections[connection] = true; statusCode != http.StatusOK || time.Now().After(endTime) {
					t.Fatalf("a request returned %d after %d connections, expected status 200 on 3 connections", statusCode, len(connections))
				}
			}
			if err := s.health.checkReady(t.Context(), false); err != nil {
				t.Errorf("the gRPC health check failed: %v", err)
			}
		})
	}
}
