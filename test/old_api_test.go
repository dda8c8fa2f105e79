package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/tools/rpcclient"
	"bunting.example/wqkv/test/workload"
)

// sendFunc sends the request of a method of KV, given as JSON, and returns its error. Like grpcurl, it decodes the JSON itself.
type sendFunc func(method, body string) error

// listSendFuncs returns one function for each of gRPC, JSON and the stream, by name.
func (c *testCluster) listSendFuncs(endpoint string) map[string]sendFunc {
	sendFuncs := map[string]sendFunc{}
	for name, call := range c.listCallFuncs(endpoint) {
		sendFuncs[name] = func(method, body string) error {
			_, err := call(method, body)
			return err
		}
	}
	return sendFuncs
}

// callFunc is a sendFunc that also returns the response.
type callFunc func(method, body string) (proto.Message, error)

func (c *testCluster) listCallFuncs(endpoint string) map[string]callFunc {
	buildOperation := func(method, body string) (operation *wqkvv1.StreamOperation, request, response proto.Message) {
		name := protoreflect.Name(strings.ToLower(regexp.MustCompile(`\B[A-Z]`).ReplaceAllString(method, "_$0")))
		operation = &wqkvv1.StreamOperation{}
		requireNoError(c.t, protojson.Unmarshal(fmt.Appendf(nil, `{%q: %s}`, name, body), operation))
		result := new(wqkvv1.StreamResult).ProtoReflect()
		request = operation.ProtoReflect().Get(operation.ProtoReflect().Descriptor().Fields().ByName(name)).Message().Interface()
		return operation, request, result.NewField(result.Descriptor().Fields().ByName(name)).Message().Interface()
	}
	adaptChannel := func(channel rpcclient.Channel) callFunc {
		c.t.Cleanup(func() { requireNoError(c.t, channel.Close()) })
		return func(method, body string) (proto.Message, error) {
			_, request, response := buildOperation(method, body)
			return response, channel.Invoke(c.t.Context(), "/wqkv.v1.KV/"+method, request, response)
		}
	}
	streams := wqkvv1connect.NewKVStreamClient(workload.NewHTTPClient(nil, true), endpoint, connect.WithGRPC())
	return map[string]callFunc{
		"grpc": adaptChannel(rpcclient.NewGRPCChannel([]string{endpoint}, nil, false)),
		"json": adaptChannel(rpcclient.NewJSONChannel(endpoint, nil)),
		"stream": func(method, body string) (proto.Message, error) {
			operation, _, _ := buildOperation(method, body)
			ctx, cancel := context.WithCancel(c.t.Context())
			defer cancel()
			stream := streams.Execute(ctx)
			requireNoError(c.t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{operation}}))
			response, err := stream.Receive()
			requireNoError(c.t, err)
			if failure := response.Results[0].GetError(); failure != nil {
				return nil, connect.NewError(connect.Code(failure.Code), fmt.Errorf("%s", failure.Message))
			}
			result := response.Results[0].ProtoReflect()
			return result.Get(result.WhichOneof(result.Descriptor().Oneofs().ByName("outcome"))).Message().Interface(), nil
		},
	}
}

// checkOldForms sends each old form on each path, under a new key. They must all be refused without an effect.
func (c *testCluster) checkOldForms(keyPrefix string, endpoints ...string) {
	ctx, store := c.t.Context(), c.openClient()
	// checkForm gives key the balance 60, and an open hold of 40 that is called "open".
	checkForm := func(key, expectedText string, send func() error) {
		c.t.Helper()
		for balanceKey, balance := range map[string]int64{key: 100, key + "/to": 0} {
			_, err := store.Put(ctx, client.PutRequest{Key: balanceKey, Balance: &balance})
			requireNoError(c.t, err)
		}
		_, err := store.Hold(ctx, client.TransferRequest{From: key, To: key + "/to", Amount: 40, HoldTimeout: time.Hour, IdempotencyKey: "open"})
		requireNoError(c.t, err)
		const expected = "60 0"
		if err := send(); err == nil || !strings.Contains(err.Error(), "invalid_argument") || !strings.Contains(err.Error(), expectedText) {
			c.t.Errorf("%s: the error is %v, expected invalid_argument and %q", key, err, expectedText)
		}
		entries, err := store.BatchGet(ctx, []string{key, key + "/to"})
		requireNoError(c.t, err)
		if actual := fmt.Sprintf("%s %s", entries[0].Value, entries[1].Value); actual != expected {
			c.t.Errorf("%s: the balances are %q, expected %q", key, actual, expected)
		}
	}
	for endpointIndex, endpoint := range endpoints {
		for path, send := range c.listSendFuncs(endpoint) {
			for _, form := range []struct{ method, body, expectedText string }{
				{"Transfer", `{"from": "KEY", "to": "KEY/to", "amount": 5, "hold_timeout": "3600s", "idempotency_key": "new"}`, "call Hold"},
				{"Capture", `{"from": "KEY", "idempotency_key": "open"}`, "capture_all"},
				{"Resolve", `{"key": "KEY", "idempotency_key": "open"}`, "original write"},
				{"Put", `{"key": "KEY", "value": "1250", "overwrite": true, "idempotency_key": "new"}`, "use balance"},
			} {
				if path == "json" && form.method == "Put" {
					continue // its text is refused at every api_version
				}
				key := fmt.Sprint(keyPrefix, "/", endpointIndex, "/", path, "/", form.method)
				checkForm(key, form.expectedText, func() error { return send(form.method, strings.ReplaceAll(form.body, "KEY", key)) })
			}
		}
	}
}

func TestNewClusterRefusesOldFormsOnEveryPath(t *testing.T) {
	c := startCluster(t, 5, 5)
	c.checkOldForms("new", c.Endpoints[0], c.startProxy().APIURL, c.startProxyOf(c.getReleasedBuild().binaryPath).APIURL)
	for path, send := range c.listSendFuncs(c.Endpoints[1]) {
		for _, request := range []struct {
			method, body string
			isValid      bool
		}{
			{"Put", `{"key": "k", "compiled_value": "1250", "overwrite": true, "idempotency_key": "compiled"}`, true},
			{"Put", `{"key": "k", "value": "MTAw", "overwrite": true, "idempotency_key": "text"}`, true},
			{"Hold", `{"from": "k", "to": "l", "amount": 1, "hold_timeout": "60s", "idempotency_key": "hold"}`, true},
			{"Hold", `{"from": "k", "to": "l", "amount": 1, "idempotency_key": "no timeout"}`, false},
			{"Capture", `{"from": "k", "capture_all": false, "idempotency_key": "hold"}`, false},
			{"Capture", `{"from": "k", "capture_all": true, "amount": 1, "idempotency_key": "hold"}`, false},
			{"Capture", `{"from": "k", "capture_all": true, "idempotency_key": "hold"}`, true},
		} {
			err := send(request.method, request.body)
			if request.isValid && err != nil || !request.isValid && connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%s: %s %s gave the error %v, expected validity %t", path, request.method, request.body, err, request.isValid)
			}
		}
	}
	if output, _ := c.runBinary("status", "--endpoints", c.Endpoints[0]); strings.Contains(output, "api_version") {
		t.Errorf("the status of a new cluster names api_version: %s", output)
	}
}

func TestRefusedReleaseIsUpgradedByStoppingAllNodes(t *testing.T) {
	c := startClusterOf(t, refusedRelease, 5, 5)
	if output, exitCode := c.runReleasedCommand("add", "balance", "5", "--create", "--endpoints", c.Endpoints[0]); exitCode != 0 {
		t.Fatalf("the Add failed: %s", output)
	}
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes[0]), os.Remove(c.installedPath), os.Symlink(binaryPath, c.installedPath)))
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes[0]))
	c.waitForLogLine(c.Nodes[0], "no longer supported")

	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(t.Context(), c.Nodes...), c.WaitForRecovery(t.Context())))
	c.waitForProtocolVersion(protocol.Latest, c.Nodes...)
	requireNoError(t, checkBalance(t.Context(), c.openClient(), "balance", 5))
	for _, arguments := range [][]string{{"get", "balance"}, {"export"}, {"backup", filepath.Join(c.directory, "backup")}} {
		output, exitCode := c.runReleasedCommand(append(arguments, "--timeout", "2s", "--endpoints", c.Endpoints[0])...)
		if exitCode == 0 || !strings.Contains(output, "no longer supported") {
			t.Errorf("the old %q exited with %d and printed %q, expected a refusal of its version", arguments, exitCode, output)
		}
	}

	c.waitForOutput("The upgrade is unfinished", "status")
	c.checkOldForms("unfinished", c.Endpoints[0])
	if output, _ := c.runBinary("settings", "set", "api_version=5", "--endpoints", c.Endpoints[0]); !strings.Contains(output, "needs a choice") {
		t.Errorf("api_version=5 alone printed %q, expected a request to choose idempotency_retention", output)
	}
	requireNoError(t, c.runCommand("settings", "set", "api_version=5", "idempotency_retention=unlimited"))
	if output, _ := c.runBinary("status", "--endpoints", c.Endpoints[0]); strings.Contains(output, "unfinished") {
		t.Errorf("the status still shows the step: %s", output)
	}
}
