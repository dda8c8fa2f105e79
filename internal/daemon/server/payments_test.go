package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// expectJSON sends body to a method, and requires the response to have the fields of expected, which is a JSON object.
func (n *testNode) expectJSON(t *testing.T, method, body, expected string) {
	t.Helper()
	_, response := n.sendHTTP(t, "/wqkv.v1.KV/"+method, body, nil)
	var actualFields, expectedFields map[string]json.RawMessage
	requireNoError(t, errors.Join(json.Unmarshal([]byte(response), &actualFields), json.Unmarshal([]byte(expected), &expectedFields)))
	for name, value := range expectedFields {
		if string(actualFields[name]) != string(value) {
			t.Errorf("%s %s returned %s, expected %s", method, body, response, expected)
		}
	}
}

func TestPaymentAPI(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 6))
	first, last := nodes[0], nodes[5]

	t.Run("ambiguous requests change nothing", func(t *testing.T) {
		first.expectJSON(t, "Put", `{"key":"k","balance":-100,"overwrite":true,"idempotency_key":"open"}`, `{"applied":true}`)
		for _, test := range []struct{ method, fields, substring string }{
			{"Put", `"overwrite":true,"value":"1250"`, `use \"balance\"`},
			{"Put", `"overwrite":true,"value":"-125"`, `use \"balance\"`},
			{"Put", `"overwrite":true,"value":"125"`, `use \"balance\"`},
			{"Put", `"overwrite":true,"value":"1250\n"`, "value"},
			{"Put", `"overwrite":true,"value":1250`, "value"},
			{"Put", `"overwrite":true,"value":null`, "value is null"},
			{"Put", `"overwrite":true`, "exactly one of value"},
			{"Put", `"overwrite":true,"value":"MQ==","balance":1`, "exactly one of value"},
			{"Add", `"create":true`, "delta is required"},
			{"Add", `"delta":1,"request_id":"` + newRequestID() + `"`, "both set"},
		} {
			body := `{"key":"k","idempotency_key":"ambiguous",` + test.fields + `}`
			if statusCode, response := first.sendHTTP(t, "/wqkv.v1.KV/"+test.method, body, nil); statusCode != http.StatusBadRequest || !strings.Contains(response, test.substring) {
				t.Errorf("%s %s returned %d %s, expected invalid_argument containing %q", test.method, body, statusCode, response, test.substring)
			}
		}
		expectCallError(t, first.kv.Put, &wqkvv1.PutRequest{Key: "k", Overwrite: true, RequestId: newRequestID()}, connect.CodeInvalidArgument, "exactly one of value")
		expectCallError(t, first.kv.Add, &wqkvv1.AddRequest{Key: "k", RequestId: newRequestID()}, connect.CodeInvalidArgument, "delta is required")
		first.expectJSON(t, "Add", `{"key":"k","delta":0,"idempotency_key":"zero"}`, `{"applied":true,"balance":"-100"}`)
		first.expectJSON(t, "Put", `{"key":"binary","binary_value":"1250","overwrite":true,"idempotency_key":"b"}`, `{"applied":true}`)
		first.expectJSON(t, "Get", `{"key":"binary"}`, `{"value":"1250"}`)
	})

	t.Run("the default minimum stops only debits", func(t *testing.T) {
		first.expectJSON(t, "Add", `{"key":"k","delta":30,"idempotency_key":"credit"}`, `{"applied":true,"balance":"-70"}`)
		first.expectJSON(t, "Add", `{"key":"k","delta":-1,"idempotency_key":"debit"}`, `{"reason":"below_min_balance"}`)
		first.expectJSON(t, "Add", `{"key":"k","delta":30,"min_balance":0,"idempotency_key":"explicit"}`, `{"reason":"below_min_balance"}`)
		last.expectJSON(t, "Add", `{"key":"k","delta":30,"idempotency_key":"credit"}`, `{"applied":true,"balance":"-70"}`)
		last.expectJSON(t, "Add", `{"key":"k","delta":31,"idempotency_key":"credit"}`, `{"code":"failed_precondition"}`)
	})

	t.Run("resolve", func(t *testing.T) {
		last.expectJSON(t, "Resolve", `{"add":{"key":"k","delta":30,"idempotency_key":"credit"}}`, `{"outcome":"applied","applied":true,"balance":"-70"}`)
		last.expectJSON(t, "Resolve", `{"add":{"key":"k","delta":-1,"idempotency_key":"debit"}}`, `{"outcome":"rejected","applied":false,"reason":"below_min_balance"}`)
		id := newRequestID()
		last.expectJSON(t, "Resolve", fmt.Sprintf(`{"add":{"key":"k","delta":5,"request_id":%q}}`, id), `{"outcome":"canceled","applied":false}`)
		first.expectJSON(t, "Add", fmt.Sprintf(`{"key":"k","delta":5,"request_id":%q}`, id), `{"applied":false,"reason":"canceled","balance":"-70"}`)
		future := &wqkvv1.AddRequest{Key: "k", Delta: new(int64(1)), IdempotencyKey: "later", FirstSentAt: timestamppb.New(time.Now().Add(time.Hour))}
		resolve := &wqkvv1.ResolveRequest{Write: &wqkvv1.ResolveRequest_Add{Add: future}}
		expectCallError(t, first.kv.Resolve, resolve, connect.CodeInvalidArgument, "first_sent_at")
		future.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
		expectCallError(t, first.kv.Resolve, resolve, connect.CodeInvalidArgument, "add: request has unknown field number 15")

		// The refused debit has the identity of an applied credit.
		last.expectJSON(t, "Resolve", `{"add":{"key":"k","delta":-500,"idempotency_key":"credit"}}`, `{"code":"failed_precondition"}`)
		// The bytes of "150=" are those of the number "150".
		put := `{"key":"text","value":"150=","overwrite":true,"idempotency_key":"put"}`
		first.expectJSON(t, "Put", put, `{"applied":true}`)
		last.expectJSON(t, "Resolve", `{"put":`+put+`}`, `{"outcome":"applied"}`)
		for _, body := range []string{
			`{}`, `{"add":{}}`, `{"key":"k","idempotency_key":"credit"}`, `{"key":"text","put":` + put + `}`,
			`{"put":` + strings.Replace(put, "150=", "1250", 1) + `}`, `{"add":{"key":"k","delta":30}}`,
			`{"transfer":{"from":"k","to":"k","amount":1,"idempotency_key":"t"}}`, `{"capture":{"from":"k","idempotency_key":"t"}}`,
		} {
			last.expectJSON(t, "Resolve", body, `{"code":"invalid_argument"}`)
		}
	})

	t.Run("transfers and holds", func(t *testing.T) {
		first.expectJSON(t, "Put", `{"key":"payer","balance":"100","expected_version":0,"idempotency_key":"open"}`, `{"applied":true}`)
		for range 2 {
			first.expectJSON(t, "Transfer", `{"from":"payer","to":"k","amount":30,"idempotency_key":"t1"}`, `{"applied":true,"from_balance":"70"}`)
			last.expectJSON(t, "Transfer", `{"from":"payer","to":"missing","amount":30,"idempotency_key":"t2"}`, `{"reason":"destination_not_found","from_balance":"70"}`)
			last.expectJSON(t, "Transfer", `{"from":"payer","to":"binary","amount":30,"idempotency_key":"t3"}`, `{"reason":"destination_not_a_number"}`)
		}
		for _, fields := range []string{`"to":"k"`, `"to":"k","amount":-1`, `"to":"payer","amount":1`, `"amount":1`, `"to":"k","amount":1,"hold_timeout":"0s"`} {
			first.expectJSON(t, "Transfer", `{"from":"payer","idempotency_key":"invalid",`+fields+`}`, `{"code":"invalid_argument"}`)
		}
		id := newRequestID()
		hold := &wqkvv1.HoldRequest{From: "payer", To: "k", Amount: 50, RequestId: id, HoldTimeout: durationpb.New(time.Hour)}
		held := mustCall(t, first.kv.Hold, hold)
		if remaining := time.Until(held.ExpiresAt.AsTime()); remaining < 55*time.Minute || remaining > time.Hour {
			t.Errorf("expires_at is %v, expected it in one hour", held.ExpiresAt.AsTime())
		}
		expectMessage(t, mustCall(t, last.kv.Hold, hold), held)
		expectMessage(t, held, &wqkvv1.HoldResponse{Applied: true, ExpiresAt: held.ExpiresAt, FromBalance: 20, Version: mustCall(t, last.kv.Get, &wqkvv1.GetRequest{Key: "payer"}).Version})
		resolved := mustCall(t, last.kv.Resolve, &wqkvv1.ResolveRequest{Write: &wqkvv1.ResolveRequest_Hold{Hold: hold}})
		expectMessage(t, resolved, &wqkvv1.ResolveResponse{Outcome: "applied", Applied: new(true), Balance: 20, Version: held.Version, ExpiresAt: held.ExpiresAt})
		waitForStatus(t, last, "the status shows the hold", func(status *wqkvv1.ClusterStatus) bool { return status.GetPayments().GetHeldAmount() == 50 })
		expectCallError(t, last.kv.Capture, &wqkvv1.CaptureRequest{From: "payer", RequestId: id, Amount: new(int64(0))}, connect.CodeInvalidArgument, "amount")
		captured := mustCall(t, last.kv.Capture, &wqkvv1.CaptureRequest{From: "payer", RequestId: id, Amount: new(int64(40))})
		expectMessage(t, captured, &wqkvv1.CaptureResponse{Applied: true, FromBalance: 30, Version: mustCall(t, last.kv.Get, &wqkvv1.GetRequest{Key: "payer"}).Version})
		expectMessage(t, mustCall(t, last.kv.Void, &wqkvv1.VoidRequest{From: "payer", RequestId: id}), &wqkvv1.VoidResponse{Reason: "hold_captured"})
		first.expectJSON(t, "Hold", `{"from":"payer","to":"k","amount":5,"hold_timeout":"0.05s","idempotency_key":"short"}`, `{"from_balance":"25"}`)
		waitUntil(t, "the hold has expired", func() bool { return string(mustCall(t, last.kv.Get, &wqkvv1.GetRequest{Key: "payer"}).Value) == "30" })
		first.expectJSON(t, "Get", `{"key":"k"}`, `{"value":"MA=="}`)
	})

	t.Run("a refusal has a detail", func(t *testing.T) {
		for _, node := range nodes[2:] {
			node.stop()
		}
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			// Only the node has the timeout, so a late answer still arrives. Each protocol reads its own header.
			request := connect.NewRequest(&wqkvv1.GetRequest{Key: "k"})
			request.Header().Set("Grpc-Timeout", "3S")
			request.Header().Set("Connect-Timeout-Ms", "3000")
			_, err := wqkvv1connect.NewKVClient(first.httpClient, first.url, protocol).Get(t.Context(), request)
			failure, isFailure := errors.AsType[*connect.Error](err)
			if !isFailure || len(failure.Details()) != 1 {
				t.Fatalf("Get returned %v, expected an error with one detail", err)
			}
			detail, err := failure.Details()[0].Value()
			requireNoError(t, err)
			expectMessage(t, detail, &errdetails.ErrorInfo{Domain: "wqkv", Reason: "NO_QUORUM", Metadata: map[string]string{"attempt_effect": "none"}})
		}
	})
}

func TestOnlyNodesDeliverCreditsUnderTLS(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, writerTLS := issueCredential(t, directory, "writer", security.RoleWrite)
	nodes := startTLSCluster(t, directory, adminTLS)
	writer := connectNode(t, nodes[0].config, writerTLS)
	const payeeCount = 20 // some are led by another node than the payer
	mustCall(t, writer.kv.Put, buildOverwrite("payer", "100"))
	for index := range payeeCount {
		transfer := &wqkvv1.TransferRequest{From: "payer", To: fmt.Sprint("payee/", index), Amount: 1, RequestId: newRequestID()}
		mustCall(t, writer.kv.Put, buildOverwrite(transfer.To, "0"))
		response := mustCall(t, writer.kv.Transfer, transfer)
		version := mustCall(t, writer.kv.Get, &wqkvv1.GetRequest{Key: "payer"}).Version
		expectMessage(t, response, &wqkvv1.TransferResponse{Applied: true, FromBalance: int64(99 - index), Version: version})
	}
	framed := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: transport.Dialer{TLS: writerTLS}})
	defer framed.Close()
	payer := []byte("payer")
	for request, expected := range map[*command.Command]command.Status{
		{Kind: command.Credit, Key: payer, Credit: command.CreditArguments{Amount: 1}}: command.StatusDenied,
		new(command.RefundArguments{}.BuildCommand(payer)):                             command.StatusInvalid,
		{Kind: command.Settle, Key: payer}:                                             command.StatusInvalid,
		{Kind: command.Release, Key: payer}:                                            command.StatusInvalid,
		new(command.AdvanceArguments{}.BuildCommand()):                                 command.StatusInvalid,
	} {
		result, _ := framed.Do(t.Context(), request)
		if result.Status != expected {
			t.Errorf("a client's %v gave %v, expected %v", request.Kind, result.Status, expected)
		}
	}
}
