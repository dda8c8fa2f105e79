package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startProxy returns the listener's address, and a function that stops the proxy and returns the error of Run.
func startProxy(t *testing.T, address string, endpoints []string) (string, func() error) {
	listener, err := Listen(address, 0o600)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	var runError error
	go func() {
		defer close(finished)
		runError = Run(ctx, Config{
			Listener: listener, Router: router.Config{Endpoints: endpoints, Timeout: time.Minute}, ShutdownTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	stop := func() error {
		cancel()
		<-finished
		return runError
	}
	t.Cleanup(func() { requireNoError(t, stop()) })
	return listener.Addr().String(), stop
}

// sendHTTP makes a GET request, or a JSON POST if body is not empty. It returns the status and the body.
func sendHTTP(t *testing.T, address, path, body string, header http.Header) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+path, strings.NewReader(body))
	requireNoError(t, err)
	if request.Close = true; header != nil {
		request.Header, request.Host = header, header.Get("Host")
	}
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := new(http.Transport).RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.Status[:4] + string(content)
}

func TestProxyServesOnlyTheDataAPIAndOnlyToPrograms(t *testing.T) {
	address, _ := startProxy(t, "127.0.0.1:0", routertest.NewCluster(t, 7, 8).ListEndpoints())
	add := `{"key":"k","delta":5,"create":true,"request_id":"` + command.NewRequestID().String() + `"}`
	for _, test := range []struct {
		path, body string
		header     http.Header
		expected   string
	}{
		{"/readyz", "", nil, "200 ok"},
		{"/wqkv.v1.KV/Add", add, http.Header{"Origin": {"http://page.example"}}, "403"},
		{"/wqkv.v1.KV/Add", add, http.Header{"Host": {"page.example:7390"}}, "403"},
		{"/wqkv.v1.KV/Add", add, http.Header{"Wqkv-Cluster-Id": {"00000000000000ff"}}, "wrong node"},
		{"/wqkv.v1.KV/Get", `{"key":"k"}`, nil, `"found":false`},
		{"/wqkv.v1.KV/Add", add, nil, "200"},
		{"/wqkv.v1.KV/BatchGet", `{"keys":["k"]}`, nil, `"value":"NQ=="`},
		{"/wqkv.v1.Admin/GetNodeInfo", "{}", nil, "404"},
		{"/debug/pprof/", "", nil, "404"},
		{"/metrics", "", nil, `wqkv_proxy_request_duration_seconds_count{code="ok",method="Add"} 1`},
	} {
		if response := sendHTTP(t, address, test.path, test.body, test.header); !strings.Contains(response, test.expected) {
			t.Errorf("%s with headers %v returned %.200q, expected %q", test.path, test.header, response, test.expected)
		}
	}
}

func TestProxyWithoutItsClusterIsNotReady(t *testing.T) {
	closedAddress := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t))
	address, _ := startProxy(t, "127.0.0.1:0", []string{closedAddress})
	for path, expected := range map[string]string{"/healthz": "200", "/readyz": "503"} {
		if response := sendHTTP(t, address, path, "", nil); !strings.HasPrefix(response, expected) {
			t.Errorf("%s returned %q, expected %s", path, response, expected)
		}
	}
}

func TestShutdownAnswersTheWriteInFlight(t *testing.T) {
	cluster, path := routertest.NewCluster(t, 7, 8), filepath.Join(t.TempDir(), "socket")
	_, stop := startProxy(t, "unix:"+path, cluster.ListEndpoints())
	writes := make(chan *routertest.Call, 64)
	for _, node := range cluster.ListReplicas("k") {
		node.SetScript(func(call *routertest.Call) {
			if command.PeekKind(call.Request.Body).IsRead() {
				call.Reply(command.Result{Status: command.StatusNotFound})
			} else {
				writes <- call
			}
		})
	}
	client, err := grpc.NewClient("unix://"+path, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer client.Close()
	callError, response := make(chan error), new(wqkvv1.PutResponse)
	go func() {
		put := &wqkvv1.PutRequest{Key: "k", Value: []byte("v"), Overwrite: true, RequestId: command.NewRequestID().String()}
		callError <- client.Invoke(t.Context(), wqkvv1connect.KVPutProcedure, put, response)
	}()
	write, stateBefore := <-writes, client.GetState()
	go stop() //nolint:errcheck // The cleanup checks it.
	client.WaitForStateChange(t.Context(), stateBefore)
	write.Reply(command.Result{Version: 7})
	if err := <-callError; err != nil || !response.Applied || response.Version != 7 {
		t.Errorf("the write returned {%v} and error %v, expected version 7", response, err)
	}
}

func TestListenRefusesAddressesBeyondTheMachine(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:7390", "", "7390", "unix:", "unix:@abstract"} {
		if _, err := Listen(address, 0o600); !errors.Is(err, ErrInvalidAddress) {
			t.Errorf("address %q returned %v, expected a refusal", address, err)
		}
	}
}

func TestSocketIsPrivateAndReplacesOnlyAStaleSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "socket")
	first, err := Listen("unix:"+path, 0o600)
	requireNoError(t, err)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the socket is %v with error %v, expected permissions 600", info, err)
	}
	if _, err := Listen("unix:"+path, 0o600); err == nil {
		t.Error("a live socket was replaced")
	}
	first.(*net.UnixListener).SetUnlinkOnClose(false)
	requireNoError(t, first.Close())
	second, err := Listen("unix://"+path, 0o600)
	requireNoError(t, err)
	requireNoError(t, errors.Join(second.Close(), os.WriteFile(path, []byte("data"), 0o600)))
	if _, err := Listen("unix:"+path, 0o600); err == nil {
		t.Error("a regular file was replaced")
	}
}
