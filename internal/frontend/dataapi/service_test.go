package dataapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

const testBufferBytes = 16 << 20

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a Service on a port, over scripted nodes.
type fixture struct {
	cluster    *routertest.Cluster
	service    *Service
	port       *port.Server
	health     *port.Health
	url        string
	httpClient *http.Client
	kv         wqkvv1connect.KVClient
}

func newFixture(t testing.TB, callerRole security.Role) *fixture {
	return newLimitedFixture(t, callerRole, router.DefaultMaxInFlight)
}

func newLimitedFixture(t testing.TB, callerRole security.Role, maxInFlight int) *fixture {
	f, logger := &fixture{cluster: routertest.NewCluster(t, 7, 8)}, slog.New(slog.DiscardHandler)
	client := router.New(router.Config{Endpoints: f.cluster.ListEndpoints(), MaxInFlight: maxInFlight})
	t.Cleanup(client.Close)
	_, err := client.LoadMap(t.Context())
	requireNoError(t, err)
	f.service = New(Config{
		Router: client, Timeout: time.Minute,
		IsAllowed: func(_ *http.Request, required security.Role) bool { return callerRole >= required },
	})
	mux := http.NewServeMux()
	f.service.AddRoutes(func(_ security.Role, handler http.Handler, patterns ...string) { mux.Handle(patterns[0], handler) })
	f.health = port.NewHealth(func(context.Context) error { return nil }, nil, nil, logger)
	f.port = port.New(port.Config{Handler: mux, SelectUnary: f.service.SelectUnary, SelectJSON: f.service.SelectJSON, Health: f.health, BufferBytes: testBufferBytes, Logger: logger})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go f.port.Serve(t.Context(), listener) //nolint:errcheck // Close ends it.
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(func() {
		f.port.Close()
		transport.CloseIdleConnections()
		routertest.WaitUntil(t, "no buffer is charged", func() bool { return f.port.GetBufferStats().UsedBytes == 0 })
	})
	f.url, f.httpClient = "http://"+listener.Addr().String(), &http.Client{Transport: transport}
	f.kv = wqkvv1connect.NewKVClient(f.httpClient, f.url, connect.WithGRPC())
	return f
}

func TestEveryMethodIsServedOnEveryPath(t *testing.T) {
	routed := map[string]bool{}
	New(Config{}).AddRoutes(func(_ security.Role, _ http.Handler, patterns ...string) { routed[patterns[0]] = true })
	methods := wqkvv1.File_wqkv_v1_kv_proto.Services().ByName("KV").Methods()
	for index := range methods.Len() {
		if name := string(methods.Get(index).Name()); !routed[formatProcedure(name)] {
			t.Errorf("method %s has no route", name)
		}
	}
	if fieldCount := requestOneof.Fields().Len(); fieldCount != len(keyMethods) {
		t.Errorf("StreamOperation has %d requests for %d single-key methods", fieldCount, len(keyMethods))
	}
	for _, method := range keyMethods {
		number := protoreflect.FieldNumber(slices.Index(streamMethods[:], method))
		if number < 0 {
			t.Fatalf("StreamOperation has no request for %s", method.name)
		}
		declared, requestField := methods.ByName(protoreflect.Name(method.name)), requestOneof.Fields().ByNumber(number)
		resultField := new(wqkvv1.StreamResult).ProtoReflect().Descriptor().Fields().ByNumber(number)
		if declared.Input() != requestField.Message() || declared.Output() != resultField.Message() || requestField.Name() != resultField.Name() {
			t.Errorf("field %d of StreamOperation and StreamResult is not the request and the response of %s", number, method.name)
		}
	}
}

func TestGRPCLibraryRetriesARefusalOfEveryMethod(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	var attemptCount atomic.Int64
	f.setScripts(func(call *routertest.Call) { call.Reply(command.Result{Status: command.StatusExhausted}) })
	f.service.config.ObserveCall = func(string, string, time.Duration) { attemptCount.Add(1) }
	serviceConfig, err := os.ReadFile("../../../examples/service_config.json")
	requireNoError(t, err)
	client, err := grpc.NewClient(strings.TrimPrefix(f.url, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDefaultServiceConfig(string(serviceConfig)))
	requireNoError(t, err)
	defer client.Close()
	// A compressed call takes connect's path.
	for name, compressor := range map[string]string{"Get": "identity", "Scan": gzip.Name} {
		// The key is also a valid prefix.
		err := client.Invoke(t.Context(), formatProcedure(name), &wqkvv1.GetRequest{Key: "k"}, new(wqkvv1.GetResponse), grpc.UseCompressor(compressor))
		if count := attemptCount.Swap(0); status.Code(err) != codes.ResourceExhausted || count != 4 {
			t.Errorf("%s returned %v after %d attempts, expected resource_exhausted after 4", name, err, count)
		}
	}
}
