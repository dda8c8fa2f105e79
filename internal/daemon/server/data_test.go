package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/dataapi"
)

func expectMessage(t *testing.T, actual, expected proto.Message) {
	t.Helper()
	if !proto.Equal(actual, expected) {
		t.Errorf("response is {%v}, expected {%v}", actual, expected)
	}
}

func TestDataAPI(t *testing.T) {
	// If votes moved between the last subtest's stops, its two survivors could be a read quorum.
	nodes := initCluster(t, startNodes(t, 6, func(config *Config) { config.Engine.Mechanisms.MoveVotes = false }))
	first, last := nodes[0].kv, nodes[5].kv

	t.Run("conditional writes", func(t *testing.T) {
		create := &wqkvv1.PutRequest{Key: "k", Value: []byte("a"), ExpectedVersion: new(uint64(0)), RequestId: newRequestID()}
		created := mustCall(t, first.Put, create)
		if !created.Applied || created.Version == 0 {
			t.Fatalf("create returned {%v}", created)
		}
		expectMessage(t, mustCall(t, last.Put, create), created)
		create.Value = []byte("b")
		expectCallError(t, last.Put, create, connect.CodeFailedPrecondition, "request_id")
		create.RequestId = newRequestID()
		expectMessage(t, mustCall(t, last.Put, create), &wqkvv1.PutResponse{Version: created.Version, Value: []byte("a"), Reason: "version_mismatch"})
		expectMessage(t, mustCall(t, last.BatchGet, &wqkvv1.BatchGetRequest{Keys: []string{"missing", "k"}}), &wqkvv1.BatchGetResponse{
			Results: []*wqkvv1.BatchGetResult{{Key: "missing"}, {Key: "k", Found: true, Value: []byte("a"), Version: created.Version}},
		})

		stale := &wqkvv1.DeleteRequest{Key: "k", ExpectedVersion: new(created.Version + 1), RequestId: newRequestID()}
		expectMessage(t, mustCall(t, first.Delete, stale), &wqkvv1.DeleteResponse{Version: created.Version, Reason: "version_mismatch"})
		if !mustCall(t, first.Delete, &wqkvv1.DeleteRequest{Key: "k", ExpectedVersion: &created.Version, RequestId: newRequestID()}).Applied {
			t.Error("delete at the current version was not applied")
		}
		expectMessage(t, mustCall(t, last.Get, &wqkvv1.GetRequest{Key: "k"}), &wqkvv1.GetResponse{})
	})

	t.Run("add bounds", func(t *testing.T) {
		for _, step := range []struct {
			request *wqkvv1.AddRequest
			balance int64
			reason  string
		}{
			{&wqkvv1.AddRequest{Delta: new(int64(10))}, 0, "not_found"},
			{&wqkvv1.AddRequest{Delta: new(int64(10)), Create: true}, 10, ""},
			{&wqkvv1.AddRequest{Delta: new(int64(-11))}, 10, "below_min_balance"},
			{&wqkvv1.AddRequest{Delta: new(int64(-1)), MaxBalance: new(int64(0))}, 10, "above_max_balance"},
			{&wqkvv1.AddRequest{Delta: new(int64(command.NoMaxBalance))}, 10, "overflow"},
			{&wqkvv1.AddRequest{Delta: new(int64(-11)), MinBalance: new(int64(-1))}, -1, ""},
		} {
			step.request.Key, step.request.RequestId = "balance", newRequestID()
			response := mustCall(t, first.Add, step.request)
			if response.Applied != (step.reason == "") || response.Balance != step.balance || response.Reason != step.reason {
				t.Errorf("{%v} returned {%v}, expected balance %d and reason %q", step.request, response, step.balance, step.reason)
			}
		}
	})

	t.Run("scan", func(t *testing.T) {
		if expected, actual := putKeys(t, nodes[0], 30), scanKeys(t, nodes[1], "account/"); !maps.Equal(actual, expected) {
			t.Errorf("scan returned %v, expected %v", actual, expected)
		}
		expectCallError(t, first.Scan, &wqkvv1.ScanRequest{Cursor: "!"}, connect.CodeInvalidArgument, "cursor")
	})

	t.Run("large batches", func(t *testing.T) {
		const chunkKeys = 1000
		mustCall(t, first.Put, buildOverwrite("large", strings.Repeat("v", command.MaxValueBytes)))
		keys := append(slices.Repeat([]string{"missing"}, chunkKeys), "large")
		if results := mustCall(t, first.BatchGet, &wqkvv1.BatchGetRequest{Keys: keys}).Results; len(results) != len(keys) || !results[chunkKeys].Found {
			t.Errorf("BatchGet returned %d results, expected %d with the last one found", len(results), len(keys))
		}
		expectCallError(t, first.BatchGet, &wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{"large"}, 1025)}, connect.CodeInvalidArgument, "fewer keys")
	})

	t.Run("JSON has proto names and zero fields", func(t *testing.T) {
		_, body := nodes[0].sendHTTP(t, "/wqkv.v1.KV/Put", fmt.Sprintf(`{"key":"j","value":"","expected_version":9,"request_id":%q}`, newRequestID()), nil)
		var fields map[string]any
		requireNoError(t, json.Unmarshal([]byte(body), &fields))
		if expected := (map[string]any{"applied": false, "version": "0", "value": "", "reason": "version_mismatch"}); !maps.Equal(fields, expected) {
			t.Errorf("response is %s, expected %v", body, expected)
		}
		if _, body := nodes[0].sendHTTP(t, "/wqkv.v1.Admin/ShowShard", `{"key":"j"}`, nil); !strings.Contains(body, `"write_threshold"`) {
			t.Errorf("response is %s, expected the field write_threshold", body)
		}
	})

	t.Run("minority answers before the deadline", func(t *testing.T) {
		for _, node := range nodes[2:] {
			node.stop()
		}
		// The node's margin is 400 ms, which a starved machine can use up. Without a margin, no answer is ever in time.
		waitUntil(t, "an answer precedes the caller's deadline", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := first.Get(ctx, connect.NewRequest(&wqkvv1.GetRequest{Key: "k"}))
			deadline, _ := ctx.Deadline()
			isInTime := time.Now().Before(deadline)
			if err == nil || isInTime && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("Get returned %v, expected unavailable", err)
			}
			return isInTime
		})
	})
}

func TestInvalidDataRequests(t *testing.T) {
	node := startNodes(t, 1)[0]
	id := newRequestID()
	for _, test := range []struct{ method, body, substring string }{
		{"Put", `{"key":"k","request_id":"` + id + `"}`, "exactly one"},
		{"Put", `{"key":"k","overwrite":true,"expected_version":0,"request_id":"` + id + `"}`, "exactly one"},
		{"Put", `{"key":"k","overwrite":true}`, "request_id"},
		{"Put", `{"key":"k","overwrite":true,"request_id":"7c9e6679-7425-40de-944b-e07fc1f90ae7"}`, "version 7"},
		{"Put", `{"key":"k","overwrite":true,"request_id":"` + id + `","value":"` + strings.Repeat("AAAA", 22000) + `"}`, "value has 66000 bytes"},
		{"Put", `{"value":"` + strings.Repeat("A", dataapi.MaxRequestBytes) + `"}`, "the limit is"},
		{"Delete", `{"key":"k","request_id":"` + id + `"}`, "exactly one"},
		{"Add", `{"key":"k","delta":1,"maximum":5,"request_id":"` + id + `"}`, "maximum"},
		{"Add", `{"key":"k","delta":"9223372036854775808","request_id":"` + id + `"}`, "delta"},
		{"Get", `{"key":"` + strings.Repeat("k", 513) + `"}`, "key has 513 bytes"},
		{"Get", `{}`, "key is empty"},
		{"Get", `{"key":`, "unmarshal"},
		{"Scan", `{"limit":10001}`, "limit"},
	} {
		statusCode, body := node.sendHTTP(t, "/wqkv.v1.KV/"+test.method, test.body, nil)
		if statusCode != http.StatusBadRequest || !strings.Contains(body, "invalid_argument") || !strings.Contains(body, test.substring) {
			t.Errorf("%s %.80s returned %d %s, expected invalid_argument containing %q", test.method, test.body, statusCode, body, test.substring)
		}
	}

	expectCallError(t, node.kv.Put, buildOverwrite("k", strings.Repeat("v", dataapi.MaxRequestBytes)), connect.CodeInvalidArgument, "the limit is")
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		compressing := wqkvv1connect.NewKVClient(node.httpClient, node.url, protocol, connect.WithSendGzip())
		expectCallError(t, compressing.Put, buildOverwrite("k", strings.Repeat("v", dataapi.MaxRequestBytes)), connect.CodeInvalidArgument, "the limit is")
		expectCallError(t, compressing.Get, &wqkvv1.GetRequest{Key: strings.Repeat("k", 513)}, connect.CodeInvalidArgument, "key has 513 bytes")
	}
	// MultiReader hides the length, so the request declares none.
	response, err := node.httpClient.Post(node.url+"/wqkv.v1.KV/Get", "application/json", io.MultiReader(strings.NewReader(strings.Repeat(" ", dataapi.MaxRequestBytes+1))))
	requireNoError(t, err)
	response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("an oversized body of undeclared length returned status %d, expected 400", response.StatusCode)
	}
	response, err = node.httpClient.PostForm(node.url+"/wqkv.v1.KV/Get", nil)
	requireNoError(t, err)
	response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("a form returned status %d, expected 400", response.StatusCode)
	}

	extended := buildOverwrite("k", "v")
	extended.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	expectCallError(t, node.kv.Put, extended, connect.CodeInvalidArgument, "field number 99")
	expectCallError(t, node.kv.Get, &wqkvv1.GetRequest{Key: "k"}, connect.CodeUnavailable, "")
}
