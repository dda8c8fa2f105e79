package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/identity"
)

const (
	testShardCount = 4
	waitTimeout    = time.Minute
)

// testNode is a server in the test's process, with gRPC clients.
type testNode struct {
	config       Config
	address, url string
	httpClient   *http.Client
	admin        wqkvv1connect.AdminClient
	kv           wqkvv1connect.KVClient
	stop         func()
}

func buildTestConfig(t testing.TB, name string) Config {
	config := DefaultConfig()
	config.Name, config.DataDirectory, config.ListenAddress = name, t.TempDir(), reserveAddress(t)
	config.RuntimeDirectory = getRuntimeDirectory(t)
	config.EnableFaultInjection, config.AllowVolatileStorage, config.MinFreeDiskBytes = true, true, 1
	config.ShutdownTimeout, config.RequestTimeout = 200*time.Millisecond, 20*time.Second
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	return config
}

// startNode runs a node until the test ends. clientTLS is the credential of its clients.
func startNode(t testing.TB, config Config, clientTLS *tls.Config) *testNode {
	t.Helper()
	listener, err := net.Listen("tcp", config.ListenAddress)
	requireNoError(t, err)
	config.Listener, config.ListenAddress = listener, listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	runError := make(chan error, 1)
	go func() { runError <- Run(ctx, config) }()
	node := connectNode(t, config, clientTLS)
	node.stop = sync.OnceFunc(func() {
		node.httpClient.CloseIdleConnections()
		cancel()
		if err := <-runError; err != nil {
			t.Errorf("node %s: %v", config.Name, err)
		}
	})
	t.Cleanup(node.stop)
	waitForFirstResponse(t, node.address)
	return node
}

// waitForFirstResponse returns once the node has opened its directory, or has failed. Its listener queues connections until
// then, so on a busy disk the 2 s of another node's query could end first. The response does not matter: with TLS it is an error.
func waitForFirstResponse(t testing.TB, address string) {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return // Run has returned, which stop reports
	}
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, _ = io.WriteString(connection, "GET /healthz HTTP/1.0\r\n\r\n")
	_, _ = connection.Read(make([]byte, 1))
}

func connectNode(t testing.TB, config Config, clientTLS *tls.Config) *testNode {
	roundTripper := &http.Transport{TLSClientConfig: clientTLS.Clone(), Protocols: new(http.Protocols)}
	roundTripper.Protocols.SetHTTP2(true)
	roundTripper.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(roundTripper.CloseIdleConnections)
	node := &testNode{config: config, address: config.ListenAddress, url: "http://" + config.ListenAddress}
	if clientTLS != nil {
		node.url = "https://" + node.address
	}
	node.httpClient = &http.Client{Transport: roundTripper}
	node.admin = wqkvv1connect.NewAdminClient(node.httpClient, node.url, connect.WithGRPC())
	node.kv = wqkvv1connect.NewKVClient(node.httpClient, node.url, connect.WithGRPC())
	return node
}

func startNodes(t testing.TB, count int, modifiers ...func(*Config)) []*testNode {
	nodes := make([]*testNode, count)
	for index := range nodes {
		config := buildTestConfig(t, fmt.Sprintf("n%d", index+1))
		for _, modify := range modifiers {
			modify(&config)
		}
		nodes[index] = startNode(t, config, nil)
	}
	return nodes
}

func buildInitRequest(nodes []*testNode) *wqkvv1.InitRequest {
	request := &wqkvv1.InitRequest{Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: testShardCount}}
	for _, node := range nodes {
		request.Addresses = append(request.Addresses, node.address)
	}
	return request
}

// initCluster sets RejoinClusterID for the nodes' next starts.
func initCluster(t testing.TB, nodes []*testNode) []*testNode {
	t.Helper()
	response := mustCall(t, nodes[0].admin.Init, buildInitRequest(nodes))
	for _, node := range nodes {
		node.config.RejoinClusterID = identity.ClusterID(response.ClusterId)
	}
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	return nodes
}

type boundMethod[Request, Response any] = func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

func mustCall[Request, Response any](t testing.TB, method boundMethod[Request, Response], request *Request) *Response {
	t.Helper()
	response, err := method(t.Context(), connect.NewRequest(request))
	requireNoError(t, err)
	return response.Msg
}

func expectCallError[Request, Response any](t testing.TB, method boundMethod[Request, Response], request *Request, code connect.Code, substring string) {
	t.Helper()
	_, err := method(t.Context(), connect.NewRequest(request))
	if err == nil || connect.CodeOf(err) != code || !strings.Contains(err.Error(), substring) {
		t.Errorf("%T returned %v, expected %s containing %q", request, err, code, substring)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func waitForStatus(t testing.TB, node *testNode, description string, isDone func(*wqkvv1.ClusterStatus) bool) {
	t.Helper()
	var status *wqkvv1.ClusterStatus
	defer func() {
		if t.Failed() {
			t.Logf("last status: %v", status)
		}
	}()
	waitUntil(t, description, func() bool {
		status = mustCall(t, node.admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeShards: true})
		return isDone(status)
	})
}

// sendHTTP makes a GET request, or a JSON POST if body is not empty.
func (n *testNode) sendHTTP(t testing.TB, path, body string, header http.Header) (statusCode int, responseBody string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.url+path, strings.NewReader(body))
	requireNoError(t, err)
	if header != nil {
		request.Header, request.Host = header, header.Get("Host")
	}
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := n.httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func newRequestID() string { return command.NewRequestID().String() }

func buildOverwrite(key, value string) *wqkvv1.PutRequest {
	return &wqkvv1.PutRequest{Key: key, Value: []byte(value), Overwrite: true, RequestId: newRequestID()}
}

// putKeys writes count keys and returns their values.
func putKeys(t testing.TB, node *testNode, count int) map[string]string {
	values := map[string]string{}
	for index := range count {
		key := fmt.Sprintf("account/%d", index)
		values[key] = fmt.Sprint(index)
		mustCall(t, node.kv.Put, buildOverwrite(key, values[key]))
	}
	return values
}

func scanKeys(t testing.TB, node *testNode, prefix string) map[string]string {
	values, request := map[string]string{}, &wqkvv1.ScanRequest{Prefix: prefix, Limit: 7}
	for {
		page := mustCall(t, node.kv.Scan, request)
		for _, entry := range page.Entries {
			values[entry.Key] = string(entry.Value)
		}
		if request.Cursor = page.Cursor; page.Cursor == "" {
			return values
		}
	}
}
