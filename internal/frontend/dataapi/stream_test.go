package dataapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

type clientStream = connect.BidiStreamForClient[wqkvv1.StreamRequest, wqkvv1.StreamResponse]

// openStream keeps the default message limit of gRPC libraries.
func (f *fixture) openStream(ctx context.Context) *clientStream {
	return wqkvv1connect.NewKVStreamClient(f.httpClient, f.url, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20)).Execute(ctx)
}

func buildGetOperation(id uint64, key string) *wqkvv1.StreamOperation {
	return &wqkvv1.StreamOperation{Id: id, Request: &wqkvv1.StreamOperation_Get{Get: &wqkvv1.GetRequest{Key: key}}}
}

func buildAddOperation(id uint64, key string) *wqkvv1.StreamOperation {
	add := &wqkvv1.AddRequest{Key: key, Delta: new(int64(1)), Create: true, RequestId: command.NewRequestID().String()}
	return &wqkvv1.StreamOperation{Id: id, Request: &wqkvv1.StreamOperation_Add{Add: add}}
}

// receiveResults returns the results by ID, and the error that ended the stream.
func receiveResults(t *testing.T, stream *clientStream) (map[uint64]*wqkvv1.StreamResult, error) {
	defer stream.CloseResponse() //nolint:errcheck // Receive has reported the outcome.
	results := map[uint64]*wqkvv1.StreamResult{}
	for {
		response, err := stream.Receive()
		if err != nil {
			return results, err
		}
		for _, result := range response.Results {
			if results[result.Id] != nil {
				t.Errorf("operation %d has two results", result.Id)
			}
			results[result.Id] = result
		}
	}
}

func (f *fixture) executeOperations(t *testing.T, request *wqkvv1.StreamRequest) map[uint64]*wqkvv1.StreamResult {
	stream := f.openStream(t.Context())
	requireNoError(t, errors.Join(stream.Send(request), stream.CloseRequest()))
	results, err := receiveResults(t, stream)
	if !errors.Is(err, io.EOF) || len(results) != len(request.Operations) {
		t.Fatalf("the stream ended with %v after %d results, expected success after %d", err, len(results), len(request.Operations))
	}
	return results
}

func expectStreamError(t *testing.T, result *wqkvv1.StreamResult, code connect.Code, substring string) {
	t.Helper()
	if failure := result.GetError(); failure.GetCode() != uint32(code) || !strings.Contains(failure.GetMessage(), substring) {
		t.Errorf("result is {%v}, expected %s containing %q", result, code, substring)
	}
}

func TestEachOperationHasItsOwnOutcome(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	extended := buildAddOperation(5, "other")
	extended.GetAdd().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	results := f.executeOperations(t, &wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{
		buildGetOperation(1, ""), buildAddOperation(2, "k"), {Id: 3}, buildGetOperation(4, "missing"), extended,
	}})
	expectStreamError(t, results[1], connect.CodeInvalidArgument, "key is empty")
	expectStreamError(t, results[3], connect.CodeInvalidArgument, "no request")
	expectStreamError(t, results[5], connect.CodeInvalidArgument, "field number 99")
	if add := results[2].GetAdd(); !add.GetApplied() || add.Balance != 1 || !proto.Equal(results[4].GetGet(), &wqkvv1.GetResponse{}) {
		t.Errorf("results are %v, expected an applied Add and a key that is not found", results)
	}
}

func TestReadRoleCannotWriteThroughAStream(t *testing.T) {
	results := newFixture(t, security.RoleRead).executeOperations(t, &wqkvv1.StreamRequest{
		Operations: []*wqkvv1.StreamOperation{buildAddOperation(1, "k"), buildGetOperation(2, "k")},
	})
	if expectStreamError(t, results[1], connect.CodePermissionDenied, "role write"); results[2].GetGet() == nil {
		t.Errorf("the read returned {%v}", results[2])
	}
}

func TestStreamDenialForRoleHasReason(t *testing.T) {
	f := newFixture(t, security.RoleRead)
	results := f.executeOperations(t, &wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildAddOperation(1, "key")}})
	reason := results[1].GetError().GetReason()
	if reason != "PERMISSION_DENIED" {
		t.Fatalf("the reason is %q, expected PERMISSION_DENIED", reason)
	}
}

func TestStalledOperationTimesOutAlone(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	for _, node := range f.cluster.ListReplicas("stalled") {
		node.SetScript(func(call *routertest.Call) {
			if command.PeekKind(call.Request.Body).IsRead() {
				call.Reply(command.Result{Status: command.StatusNotFound})
			}
		})
	}
	stream := f.openStream(t.Context())
	requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildAddOperation(1, "stalled")}, Timeout: durationpb.New(2 * time.Second)}))
	requireNoError(t, errors.Join(stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildGetOperation(2, "stalled")}}), stream.CloseRequest()))
	if first, err := stream.Receive(); err != nil || first.Results[0].Id != 2 {
		t.Fatalf("the first response is {%v} with error %v, expected the later read", first, err)
	}
	results, _ := receiveResults(t, stream)
	expectStreamError(t, results[1], connect.CodeUnknown, "request_id")
}

func TestInvalidMessageEndsTheStreamAfterEarlierResults(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	for substring, invalid := range map[string]*wqkvv1.StreamRequest{
		"the limit is 10000": {Operations: slices.Repeat([]*wqkvv1.StreamOperation{{}}, maxMessageOperations+1)},
		"positive":           {Timeout: durationpb.New(-time.Second)},
		"1048576":            {Operations: []*wqkvv1.StreamOperation{buildGetOperation(2, strings.Repeat("k", MaxRequestBytes))}},
	} {
		stream := f.openStream(t.Context())
		requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildAddOperation(1, "k")}}))
		_ = stream.Send(invalid) // Receive reports the refusal.
		results, err := receiveResults(t, stream)
		if len(results) != 1 || connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), substring) {
			t.Errorf("the stream ended with %v after %d results, expected invalid_argument with %q after 1", err, len(results), substring)
		}
		requireNoError(t, stream.CloseRequest())
	}
}

// sendUntilEnd sends messages of 100 operations, and counts them, until the stream ends or maxCount are sent.
func sendUntilEnd(stream *clientStream, sentCount *atomic.Uint64, maxCount uint64, build func(id uint64) *wqkvv1.StreamOperation) {
	defer stream.CloseRequest() //nolint:errcheck // Receive reports the outcome.
	for sentCount.Load() < maxCount {
		var request wqkvv1.StreamRequest
		for range 100 {
			request.Operations = append(request.Operations, build(sentCount.Add(1)))
		}
		if stream.Send(&request) != nil {
			return
		}
	}
}

func TestUnreadResultsStopTheSender(t *testing.T) {
	const operationCount = 4000 // Their results have 250 MiB.
	f, key := newFixture(t, security.RoleRead), strings.Repeat("k", 500)
	f.cluster.Apply(command.Command{
		Kind: command.Put, Key: []byte(key), Value: make([]byte, command.MaxValueBytes), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
	stream := f.openStream(t.Context())
	requireNoError(t, stream.Send(nil))
	var sentCount atomic.Uint64
	go sendUntilEnd(stream, &sentCount, operationCount, func(id uint64) *wqkvv1.StreamOperation { return buildGetOperation(id, key) })
	time.Sleep(time.Second)
	if stats := f.port.GetBufferStats(); sentCount.Load() > operationCount/2 || stats.UsedBytes > testBufferBytes*3/4 || stats.EvictionCount > 0 {
		t.Errorf("%d operations were accepted and the buffers have %+v, although no result was read", sentCount.Load(), stats)
	}
	results, err := receiveResults(t, stream)
	if len(results) != operationCount || !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v after %d results, expected %d", err, len(results), operationCount)
	}
	for _, result := range results {
		if len(result.GetGet().GetValue()) != command.MaxValueBytes {
			t.Fatalf("operation %d returned {%v}, expected the value", result.Id, result.GetError())
		}
	}
}

func TestDrainAnswersEveryStartedWrite(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	stream := f.openStream(t.Context())
	requireNoError(t, stream.Send(nil))
	var sentCount atomic.Uint64
	go sendUntilEnd(stream, &sentCount, 1<<62, func(id uint64) *wqkvv1.StreamOperation { return buildAddOperation(id, fmt.Sprint("k", id%8)) })
	go func() {
		routertest.WaitUntil(t, "writes flow", func() bool { return sentCount.Load() > 5000 })
		f.health.SetFault(errors.New("slow"))
	}()
	results, err := receiveResults(t, stream)
	for id, result := range results {
		if result.GetError() != nil {
			expectStreamError(t, result, connect.CodeUnavailable, drainRefusal.message)
			delete(results, id)
		}
	}
	total := 0
	for index := range 8 {
		balance, _ := strconv.Atoi(string(f.cluster.Apply(command.Command{Kind: command.Get, Key: fmt.Append(nil, "k", index)}).Value))
		total += balance
	}
	if connect.CodeOf(err) != connect.CodeUnavailable || total != len(results) || total == 0 || f.service.CountPendingRequests() > 0 {
		t.Errorf("the stream ended with %v after %d results, and %d writes were applied; expected unavailable and equal counts", err, len(results), total)
	}
	if !strings.Contains(err.Error(), "may have been applied") {
		t.Errorf("the status is %q, which must leave the outcomes open", err)
	}
}

// The generated type is the reference for every operation that the parser accepts.
func FuzzParseOperation(f *testing.F) {
	add := mustMarshal(buildAddOperation(1<<63, "k"))
	for _, seed := range [][]byte{nil, add, add[:len(add)-1], slices.Concat(add, add), slices.Concat(add, []byte{8, 7}), mustMarshal(buildGetOperation(0, ""))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		operation, err := parseOperation(encoded)
		var expected wqkvv1.StreamOperation
		isValid := proto.Unmarshal(encoded, &expected) == nil && expected.Request != nil && checkUnknownFields(&expected) == nil
		if err != nil {
			if isValid && bytes.Equal(encoded, mustMarshal(&expected)) {
				t.Errorf("parseOperation refused {%v}: %v", &expected, err)
			}
			return
		}
		request := streamMethods[operation.methodField].newRequest()
		if proto.Unmarshal(operation.request, request) != nil {
			return
		}
		field := requestOneof.Fields().ByNumber(operation.methodField)
		if !isValid || operation.id != expected.Id || !proto.Equal(request, expected.ProtoReflect().Get(field).Message().Interface()) {
			t.Errorf("parseOperation returned ID %d and {%v}, expected {%v}", operation.id, request, &expected)
		}
	})
}

func FuzzStreamRequestMatchesGeneratedCode(f *testing.F) {
	seed := mustMarshal(&wqkvv1.StreamRequest{
		Operations: []*wqkvv1.StreamOperation{buildGetOperation(1<<63, "k"), buildAddOperation(0, "k")}, Timeout: durationpb.New(time.Second),
	})
	f.Add(seed)
	f.Add(slices.Concat(seed, seed))
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message requestMessage
		err := streamCodec{}.Unmarshal(encoded, &message)
		actual, expected := &message.otherFields, new(wqkvv1.StreamRequest)
		for _, operation := range message.operations {
			decoded := new(wqkvv1.StreamOperation)
			err, actual.Operations = errors.Join(err, proto.Unmarshal(operation, decoded)), append(actual.Operations, decoded)
		}
		expectedErr := proto.Unmarshal(encoded, expected)
		if len(expected.Operations) <= maxMessageOperations && ((err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected)) {
			t.Errorf("decoded {%v} with error %v, expected {%v} with error %v", actual, err, expected, expectedErr)
		}
	})
}
