package test

import (
	"context"
	"errors"
	"fmt"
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

// checkOldForms sends each old form on each path, under a new key. They must all apply, or all be refused without an effect.
func (c *testCluster) checkOldForms(keyPrefix string, isAccepted bool, endpoints ...string) {
	ctx, store := c.t.Context(), c.openClient()
	// checkForm gives key the balance 60, and an open hold of 40 that is called "open".
	checkForm := func(key, expectedText, balanceIfAccepted string, send func() error) {
		c.t.Helper()
		for balanceKey, balance := range map[string]int64{key: 100, key + "/to": 0} {
			_, err := store.Put(ctx, client.PutRequest{Key: balanceKey, Balance: &balance})
			requireNoError(c.t, err)
		}
		_, err := store.Hold(ctx, client.TransferRequest{From: key, To: key + "/to", Amount: 40, HoldTimeout: time.Hour, IdempotencyKey: "open"})
		requireNoError(c.t, err)
		expected := "60 0"
		if err := send(); isAccepted {
			requireNoError(c.t, err)
			expected = balanceIfAccepted
		} else if err == nil || !strings.Contains(err.Error(), "invalid_argument") || !strings.Contains(err.Error(), expectedText) {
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
			for _, form := range []struct{ method, body, expectedText, balanceIfAccepted string }{
				{"Transfer", `{"from": "KEY", "to": "KEY/to", "amount": 5, "hold_timeout": "3600s", "idempotency_key": "new"}`, "call Hold", "55 0"},
				{"Capture", `{"from": "KEY", "idempotency_key": "open"}`, "capture_all", "60 40"},
				{"Resolve", `{"key": "KEY", "idempotency_key": "open"}`, "original write", "60 0"},
				{"Put", `{"key": "KEY", "value": "1250", "overwrite": true, "idempotency_key": "new"}`, "use balance", "\xd7nt 0"},
			} {
				if path == "json" && form.method == "Put" {
					continue // its text is refused at every api_version
				}
				key := fmt.Sprint(keyPrefix, "/", endpointIndex, "/", path, "/", form.method)
				checkForm(key, form.expectedText, form.balanceIfAccepted, func() error { return send(form.method, strings.ReplaceAll(form.body, "KEY", key)) })
			}
		}
	}
	// The released command contains the released Go client.
	runReleased := func(arguments ...string) error {
		arguments = append(arguments, "--json", "--endpoints", c.Endpoints[0])
		if output, exitCode := c.runExecutable(c.getReleasedBuild().binaryPath, arguments...); exitCode != 0 {
			return fmt.Errorf("exit code %d: %s", exitCode, output)
		}
		return nil
	}
	key := keyPrefix + "/released/Capture"
	checkForm(key, "capture_all", "60 40", func() error { return runReleased("capture", key, "--idempotency-key=open") })
	key = keyPrefix + "/released/Resolve"
	checkForm(key, "original write", "60 0", func() error { return runReleased("resolve", key, "--idempotency-key=open") })
}

func TestNewClusterRefusesOldFormsOnEveryPath(t *testing.T) {
	c := startCluster(t, 5, 5)
	c.checkOldForms("new", false, c.Endpoints[0], c.startProxy().APIURL)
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

func TestUpgradedClusterAcceptsOldFormsUntilAPIVersionIsSet(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	if output, _ := c.runBinary("settings", "--endpoints", c.Endpoints[0]); !strings.Contains(output, "runs the previous release") {
		t.Errorf("`wqkv settings` printed %q at a released node, expected the cause", output)
	}
	c.restartWith(binaryPath, c.Nodes[:3]...)
	c.checkOldForms("mixed", true, c.Endpoints[0])
	if err := c.runCommand("settings", "set", "api_version=5"); err == nil {
		t.Error("api_version was set below protocol version 5")
	}
	_, err := c.openClient().Resolve(t.Context(), client.AddRequest{Key: "k", Delta: 1, IdempotencyKey: "early"})
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "requires protocol version 5") {
		t.Errorf("the Resolve of a write returned %v at protocol version 4, expected a refusal with the cause", err)
	}
	c.restartWith(binaryPath, c.Nodes[3:]...)
	c.waitForProtocolVersion(protocol.Version5, c.Nodes...)
	c.waitForOutput("The upgrade is unfinished", "status")

	// The released nodes have computed this hold's fingerprint.
	hold := client.TransferRequest{From: "mixed/0/grpc/Transfer", To: "mixed/0/grpc/Transfer/to", Amount: 5, HoldTimeout: time.Hour, IdempotencyKey: "new"}
	if result, err := c.openClient().Resolve(t.Context(), hold); err != nil || result.Outcome != client.OutcomeApplied {
		t.Errorf("the Resolve of a hold in the old form returned %+v, error %v; expected applied", result, err)
	}

	// Only the proxy sends the first two forms, so their counts prove that its mark arrives.
	proxy := c.startProxy()
	c.checkOldForms("raised", true, proxy.APIURL)
	for _, form := range []string{"transfer_with_hold_timeout", "decimal_value", "capture_without_amount", "resolve_by_key"} {
		c.waitForOutput(form+" (last ", "status")
	}

	if output, _ := c.runBinary("settings", "set", "api_version=5", "--endpoints", c.Endpoints[0]); !strings.Contains(output, "needs a choice") {
		t.Errorf("api_version=5 alone printed %q, expected a request to choose idempotency_retention", output)
	}
	requireNoError(t, c.runCommand("settings", "set", "api_version=5", "idempotency_retention=unlimited"))
	c.checkOldForms("finished", false, c.Endpoints[4], proxy.APIURL)
	c.restartWith(binaryPath, c.Nodes[0])
	c.checkOldForms("restarted", false, c.Endpoints[0])
	if output, _ := c.runBinary("status", "--endpoints", c.Endpoints[0]); strings.Contains(output, "unfinished") {
		t.Errorf("the status still shows the step: %s", output)
	}
}
