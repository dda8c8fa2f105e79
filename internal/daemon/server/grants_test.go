package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/frontend/proxy"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// grantedRequests has a valid request of each method of wqkv.v1.KV, and the operations that it needs. KEY stands for a key, and ID for a new identity.
var grantedRequests = map[protoreflect.Name]struct{ body, operations string }{
	"Get":           {`{"key": "KEY"}`, "read"},
	"BatchGet":      {`{"keys": ["in/other", "KEY"]}`, "read"},
	"Put":           {`{"key": "KEY", "balance": 1, "overwrite": true, ID}`, "put"},
	"Delete":        {`{"key": "KEY", "overwrite": true, ID}`, "delete"},
	"Add":           {`{"key": "KEY", "delta": 1, ID}`, "add"},
	"Resolve":       {`{"delete": {"key": "KEY", "overwrite": true, ID}}`, "delete"},
	"Transfer":      {`{"legs": [{"from": "in/a", "to": "in/b", "amount": 1}, {"from": "in/a", "to": "KEY", "amount": 1}], ID}`, "transfer"},
	"Hold":          {`{"legs": [{"from": "in/a", "to": "in/b", "amount": 1}, {"from": "KEY", "to": "in/b", "amount": 1}], "hold_timeout": "1s", ID}`, "hold transfer_to"},
	"Capture":       {`{"from": "KEY", "capture_all": true, ID}`, "capture"},
	"Void":          {`{"from": "KEY", ID}`, "void"},
	"CreateAccount": {`{"key": "KEY/account", "asset": "USD", ID}`, "create_account"},
	"UpdateAccount": {`{"key": "KEY", "rules": {"debits_blocked": true}, ID}`, "update_account"},
	"GetAccount":    {`{"key": "KEY"}`, "read"},
	"ListHolds":     {`{"key": "KEY"}`, "read"},
	"Scan":          {`{"prefix": "KEY"}`, "scan"},
	"ListChanges":   {`{"key": "KEY"}`, "history"},
	"Lookup":        {`{"key": "KEY", ID}`, "read"},
	"Watch":         {`{"prefix": "KEY"}`, "watch"},
}

// grantedCluster is a cluster with a file of grants, and the callers of the write certificate "service".
type grantedCluster struct {
	nodes     []*testNode
	path      string
	callerTLS *tls.Config
	caller    *testNode
	http1     *http.Client
}

func formatGrant(name, prefix, operations string) string {
	return fmt.Sprintf("[[grant]]\nname = %q\nprefixes = [%q]\noperations = [\"%s\"]\n", name, prefix, strings.ReplaceAll(operations, " ", `", "`))
}

func startGrantedCluster(t *testing.T, directory, content string) *grantedCluster {
	c := &grantedCluster{path: filepath.Join(directory, "grants.toml")}
	c.writeGrants(t, content)
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	c.nodes = startTLSCluster(t, directory, adminTLS, func(config *Config) { config.GrantsFile = c.path })
	return c.connectAs(t, directory, "service")
}

func (c grantedCluster) connectAs(t *testing.T, directory, name string) *grantedCluster {
	_, c.callerTLS = issueCredential(t, directory, name, security.RoleWrite)
	c.caller = connectNode(t, c.nodes[0].config, c.callerTLS)
	c.http1 = &http.Client{Transport: &http.Transport{TLSClientConfig: c.callerTLS.Clone()}}
	t.Cleanup(c.http1.CloseIdleConnections)
	return &c
}

func (c *grantedCluster) writeGrants(t *testing.T, content string) {
	requireNoError(t, renameio.WriteFile(c.path, []byte(content), 0o600))
}

// postBody returns the headers and the beginning of the response as text, and does not wait for the end of a stream.
func (c *grantedCluster) postBody(t *testing.T, httpClient *http.Client, method protoreflect.Name, contentType, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.caller.url+"/wqkv.v1.KV/"+string(method), strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, _ := io.ReadAll(io.LimitReader(response.Body, 80)) // a stream may be cut, and its beginning is enough
	return fmt.Sprint(response.Header, response.Trailer, string(content))
}

// callThroughEachPath returns the answer of each path that serves method, by the path's name.
func (c *grantedCluster) callThroughEachPath(t *testing.T, method protoreflect.MethodDescriptor, key string) map[string]string {
	buildBody := func() string {
		return strings.NewReplacer("KEY", key, "ID", fmt.Sprintf(`"request_id": %q`, newRequestID())).Replace(grantedRequests[method.Name()].body)
	}
	buildMessage := func() proto.Message {
		message := dynamicpb.NewMessage(method.Input())
		requireNoError(t, protojson.Unmarshal([]byte(buildBody()), message))
		return message
	}
	encodeMessage := func(isEnveloped bool) string {
		encoded, err := proto.Marshal(buildMessage())
		requireNoError(t, err)
		if isEnveloped {
			encoded = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
		}
		return string(encoded)
	}
	answers := map[string]string{
		"gRPC":             c.postBody(t, c.caller.httpClient, method.Name(), "application/grpc", encodeMessage(true)),
		"JSON over HTTP/1": c.postBody(t, c.http1, method.Name(), "application/json", buildBody()),
		"JSON over HTTP/2": c.postBody(t, c.caller.httpClient, method.Name(), "application/json", buildBody()),
	}
	if !method.IsStreamingServer() {
		answers["connect"] = c.postBody(t, c.caller.httpClient, method.Name(), "application/proto", encodeMessage(false))
	}
	operation := &wqkvv1.StreamOperation{}
	fields := operation.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == method.Input() {
			proto.Merge(operation.ProtoReflect().Mutable(field).Message().Interface(), buildMessage())
			stream := wqkvv1connect.NewKVStreamClient(c.caller.httpClient, c.caller.url, connect.WithGRPC()).Execute(t.Context())
			requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{operation}}))
			response, err := stream.Receive()
			requireNoError(t, errors.Join(err, stream.CloseRequest(), stream.CloseResponse()))
			answers["stream"] = response.String()
		}
	}
	return answers
}

// A method that is added to kv.proto fails this test until it has a row in grantedRequests, and then unless every path denies it.
func TestEveryMethodNeedsItsGrantOnEveryPath(t *testing.T) {
	directory := t.TempDir()
	var content string
	for name, request := range grantedRequests {
		content += formatGrant(string(name), "in/", request.operations)
	}
	// Each operation is left out of one of the two.
	content += formatGrant("reader", "", "read scan history watch export") + formatGrant("writer", "", "put delete add import transfer overdraw hold capture void create_account update_account")
	cluster := startGrantedCluster(t, directory, content)
	reader, writer := cluster.connectAs(t, directory, "reader"), cluster.connectAs(t, directory, "writer")
	methods := wqkvv1.File_wqkv_v1_kv_proto.Services().ByName("KV").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		request, isListed := grantedRequests[method.Name()]
		if !isListed {
			t.Fatalf("grantedRequests lacks %s", method.Name())
		}
		granted, otherwiseGranted := cluster.connectAs(t, directory, string(method.Name())), reader
		if strings.Contains("read scan history watch", request.operations) {
			otherwiseGranted = writer
		}
		for _, test := range []struct {
			name, key string
			caller    *grantedCluster
			isDenied  bool
		}{{"granted", "in/key", granted, false}, {"other prefix", "out/key", granted, true}, {"other operations", "in/key", otherwiseGranted, true}, {"no grant", "in/key", cluster, true}} {
			for path, answer := range test.caller.callThroughEachPath(t, method, test.key) {
				if strings.Contains(answer, "certificate") != test.isDenied || strings.Contains(answer, "invalid_argument") {
					t.Errorf("%s, %s, through %s: the answer is %q, expected a denial: %v", method.Name(), test.name, path, answer, test.isDenied)
				}
			}
		}
	}

	rows, err := wqkvv1connect.NewSnapshotsClient(writer.caller.httpClient, writer.caller.url, connect.WithGRPC()).
		ReadShardRows(t.Context(), connect.NewRequest(&wqkvv1.ReadShardRequest{Shard: 1, Prefix: "in/", FormatVersion: uint32(protocol.Latest)}))
	requireNoError(t, err)
	if rows.Receive() || connect.CodeOf(rows.Err()) != connect.CodePermissionDenied {
		t.Errorf("the rows of a shard without the grant of export gave %v, expected permission_denied", rows.Err())
	}
}

func TestChangeOfGrantsAppliesToOpenConnections(t *testing.T) {
	ctx := t.Context()
	c := startGrantedCluster(t, t.TempDir(), formatGrant("service", "account/", "read transfer watch scan"))
	for _, key := range []string{"account/1", "account/2", "bank"} {
		mustCall(t, c.nodes[0].kv.Put, buildOverwrite(key, "100"))
	}
	store, err := client.New(ctx, client.Config{Endpoints: []string{c.caller.url}, TLS: c.callerTLS, Timeout: waitTimeout})
	requireNoError(t, err)
	defer store.Close()
	result, err := store.Transfer(ctx, client.TransferRequest{From: "account/1", To: "account/2", Amount: 30})
	if err != nil || !result.Applied {
		t.Fatalf("the transfer gave %+v, error %v", result, err)
	}
	addMoney := func() error {
		_, err := store.Add(ctx, client.AddRequest{Key: "account/1", Delta: 1000})
		return err
	}
	_, transferErr := store.Transfer(ctx, client.TransferRequest{From: "bank", To: "account/2", Amount: 30})
	_, scanErr := store.Scan(ctx, client.ScanRequest{})
	_, batchErr := store.BatchGet(ctx, []string{"account/1", "bank"})
	for index, err := range []error{addMoney(), transferErr, scanErr, batchErr} {
		if !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("request %d gave %v, expected ErrPermissionDenied", index, err)
		}
	}
	if balances := scanKeys(t, c.caller, "account/"); balances["account/1"] != "70" || balances["account/2"] != "130" {
		t.Errorf("the balances are %v, expected 70 and 130", balances)
	}
	waitUntil(t, "the hot keys include the granted key", func() bool {
		mustCall(t, c.nodes[0].kv.BatchGet, &wqkvv1.BatchGetRequest{Keys: []string{"account/1", "bank"}})
		keys := fmt.Sprint(mustCall(t, c.caller.admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeHotKeys: true}).HotKeys)
		if strings.Contains(keys, "bank") {
			t.Fatalf("the hot keys are %s", keys)
		}
		return strings.Contains(keys, "account/1")
	})

	watchContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	watch, err := c.caller.kv.Watch(watchContext, connect.NewRequest(&wqkvv1.WatchRequest{Prefix: "account/"}))
	requireNoError(t, err)
	if !watch.Receive() {
		t.Fatal(watch.Err())
	}
	c.writeGrants(t, "[[grant")
	waitUntil(t, "every node reports the invalid file", func() bool { return sumMetric(t, c.nodes, "wqkv_grants_invalid ") == float64(len(c.nodes)) })
	if _, err := store.Get(ctx, "account/1"); err != nil || addMoney() == nil {
		t.Errorf("an invalid file has changed the grants; the error of a Get is %v", err)
	}
	c.writeGrants(t, formatGrant("service", "account/", "add"))
	waitUntil(t, "the new grant applies", func() bool { return addMoney() == nil })
	waitUntil(t, "the node of the stream has the new grants", func() bool { return sumMetric(t, c.nodes, "wqkv_grants_invalid ") == 0 })
	requireNoError(t, addMoney())
	for watch.Receive() {
	}
	if connect.CodeOf(watch.Err()) != connect.CodePermissionDenied {
		t.Errorf("the stream ended with %v, expected permission_denied", watch.Err())
	}
}

func TestProxyIsReadyWithoutAGrantToRead(t *testing.T) {
	c := startGrantedCluster(t, t.TempDir(), formatGrant("service", "account/", "transfer"))
	for _, key := range []string{"account/1", "account/2", "bank"} {
		mustCall(t, c.nodes[0].kv.Put, buildOverwrite(key, "100"))
	}
	listener, err := proxy.Listen("127.0.0.1:0", 0)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	runErrors := make(chan error, 1)
	go func() {
		runErrors <- proxy.Run(ctx, proxy.Config{
			Listener: listener, ShutdownTimeout: waitTimeout, Logger: slog.New(slog.DiscardHandler),
			Router: router.Config{Endpoints: []string{c.nodes[0].config.ListenAddress}, Dialer: transport.Dialer{TLS: c.callerTLS}, Timeout: waitTimeout},
		})
	}()
	defer func() {
		cancel()
		requireNoError(t, <-runErrors)
	}()
	url, httpClient := "http://"+listener.Addr().String(), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	waitUntil(t, "the proxy is ready", func() bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
		requireNoError(t, err)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
	kv := wqkvv1connect.NewKVClient(httpClient, url)
	if response := mustCall(t, kv.Transfer, &wqkvv1.TransferRequest{From: "account/1", To: "account/2", Amount: 30, IdempotencyKey: "order"}); !response.Applied {
		t.Errorf("the transfer gave %v, expected it to apply", response)
	}
	expectCallError(t, kv.Transfer, &wqkvv1.TransferRequest{From: "bank", To: "account/2", Amount: 30, IdempotencyKey: "order"}, connect.CodePermissionDenied, "transfer_from")
	expectCallError(t, kv.Get, &wqkvv1.GetRequest{Key: "account/1"}, connect.CodePermissionDenied, "read")
}
