package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/network/security"
)

func executeInStream(t *testing.T, node *testNode, operation *wqkvv1.StreamOperation) *wqkvv1.StreamResult {
	t.Helper()
	stream := wqkvv1connect.NewKVStreamClient(node.httpClient, node.url, connect.WithGRPC()).Execute(t.Context())
	requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{operation}}))
	response, err := stream.Receive()
	requireNoError(t, err)
	requireNoError(t, stream.CloseRequest())
	requireNoError(t, stream.CloseResponse())
	return response.Results[0]
}

func TestReadRoleGetsStatementsThroughEveryInterface(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, readerTLS := issueCredential(t, directory, "reader", security.RoleRead)
	nodes := startTLSCluster(t, directory, adminTLS)
	writer := nodes[0]
	reader := connectNode(t, nodes[1].config, readerTLS)
	mustCall(t, writer.admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: map[string]string{"history_retention": "720h"}})

	requestID := newRequestID()
	mustCall(t, writer.kv.Put, &wqkvv1.PutRequest{Key: "a", Balance: new(int64(100)), Overwrite: true, RequestId: requestID, Metadata: "gRPC"})
	writer.sendHTTP(t, "/wqkv.v1.KV/Put", `{"key": "b", "value": "", "overwrite": true, "idempotency_key": "p", "metadata": "\"<é>\u0000"}`, nil)
	mustCall(t, writer.kv.Delete, &wqkvv1.DeleteRequest{Key: "b", Overwrite: true, IdempotencyKey: "d", Metadata: "delete"})
	add := &wqkvv1.AddRequest{Key: "b", Delta: new(int64(5)), Create: true, IdempotencyKey: "add", Metadata: "stream"}
	executeInStream(t, writer, &wqkvv1.StreamOperation{Request: &wqkvv1.StreamOperation_Add{Add: add}})
	mustCall(t, writer.kv.Transfer, &wqkvv1.TransferRequest{From: "a", To: "b", Amount: 30, IdempotencyKey: "t", Metadata: "transfer"})
	hold := &wqkvv1.HoldRequest{From: "a", To: "b", Amount: 20, HoldTimeout: durationpb.New(time.Hour), IdempotencyKey: "h", Metadata: "hold"}
	mustCall(t, writer.kv.Hold, hold)
	mustCall(t, writer.kv.Capture, &wqkvv1.CaptureRequest{From: "a", IdempotencyKey: "h", CaptureAll: new(true), Metadata: "capture"})
	add.Metadata = strings.Repeat("é", 129)
	expectCallError(t, writer.kv.Add, add, connect.CodeInvalidArgument, "metadata has 258 bytes")

	for key, expected := range map[string][]*wqkvv1.Change{
		"a": {
			{Kind: "capture", Balance: new(int64(50)), Counterparty: "b", IdempotencyKey: "h", Metadata: "capture"},
			{Kind: "hold", Delta: -20, Balance: new(int64(50)), Counterparty: "b", IdempotencyKey: "h", Metadata: "hold"},
			{Kind: "transfer_out", Delta: -30, Balance: new(int64(70)), Counterparty: "b", IdempotencyKey: "t", Metadata: "transfer"},
			{Kind: "put", Delta: 100, Balance: new(int64(100)), RequestId: requestID, Metadata: "gRPC"},
		},
		"b": {
			{Kind: "transfer_in", Delta: 20, Balance: new(int64(55)), Counterparty: "a", IdempotencyKey: "h", Metadata: "capture"},
			{Kind: "transfer_in", Delta: 30, Balance: new(int64(35)), Counterparty: "a", IdempotencyKey: "t", Metadata: "transfer"},
			{Kind: "add", Delta: 5, Balance: new(int64(5)), IdempotencyKey: "add", Metadata: "stream"},
			{Kind: "delete", IdempotencyKey: "d", Metadata: "delete"},
			{Kind: "put", Value: []byte{}, IdempotencyKey: "p", Metadata: "\"<é>\x00"},
		},
		"missing": nil,
	} {
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			page := mustCall(t, wqkvv1connect.NewKVClient(reader.httpClient, reader.url, protocol).ListChanges, &wqkvv1.ListChangesRequest{Key: key})
			isEqual := slices.EqualFunc(page.Changes, expected, func(actual, expected *wqkvv1.Change) bool {
				expected.Key = key
				expected.Version = actual.Version
				expected.Time = actual.Time
				return proto.Equal(actual, expected) && actual.Version > 0 && time.Since(actual.Time.AsTime()).Abs() < time.Hour
			})
			if !isEqual || page.Cursor != "" || time.Since(page.RetainedSince.AsTime()).Abs() > time.Hour {
				t.Errorf("the page of %s is %v, expected the changes %v", key, page, expected)
			}
		}
	}
	reversed := &wqkvv1.ListChangesRequest{Key: "a", StartTime: timestamppb.Now(), EndTime: &timestamppb.Timestamp{}}
	expectCallError(t, reader.kv.ListChanges, reversed, connect.CodeInvalidArgument, "start_time is after end_time")
	if page := mustCall(t, reader.kv.ListChanges, &wqkvv1.ListChangesRequest{Key: "a", EndTime: timestamppb.New(time.Time{})}); len(page.Changes) > 0 {
		t.Errorf("the earliest end_time selects %v, expected no change", page.Changes)
	}
	expectCallError(t, reader.kv.Lookup, &wqkvv1.LookupRequest{Key: "a"}, connect.CodeInvalidArgument, "both empty")

	lookup := &wqkvv1.LookupRequest{Key: "a", IdempotencyKey: "t"}
	streamed := executeInStream(t, reader, &wqkvv1.StreamOperation{Request: &wqkvv1.StreamOperation_Lookup{Lookup: lookup}})
	for _, response := range []*wqkvv1.LookupResponse{mustCall(t, reader.kv.Lookup, lookup), streamed.GetLookup()} {
		if response.GetState() != "applied" || response.Balance != 70 {
			t.Errorf("the lookup has the response %v, expected applied with the balance 70", response)
		}
	}
	statusCode, body := reader.sendHTTP(t, "/wqkv.v1.KV/Lookup", `{"key": "a", "idempotency_key": "h"}`, nil)
	if statusCode != http.StatusOK || !strings.Contains(body, `"captured"`) {
		t.Errorf("the JSON lookup returned %d %s, expected the state captured", statusCode, body)
	}

	store, err := client.New(t.Context(), client.Config{Endpoints: []string{reader.url}, TLS: readerTLS, Timeout: waitTimeout})
	requireNoError(t, err)
	defer store.Close()
	found, err := store.Lookup(t.Context(), client.LookupRequest{Key: "b", IdempotencyKey: "add"})
	requireNoError(t, err)
	page, err := store.ListChanges(t.Context(), client.ListChangesRequest{Key: "b"})
	if err != nil || found.State != client.StateApplied || len(page.Changes) != 5 || page.Changes[2].Version != found.Version {
		t.Errorf("the Go client got %+v and %+v with the error %v, expected the add in both", found, page, err)
	}
}
