package dataapi

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func buildReads(key string, count int) *wqkvv1.StreamRequest {
	request := &wqkvv1.StreamRequest{}
	for id := range count {
		request.Operations = append(request.Operations, buildGetOperation(uint64(id), key))
	}
	return request
}

func receiveUntil(t *testing.T, stream *clientStream, isExpected func(*wqkvv1.StreamResponse) bool) {
	t.Helper()
	for {
		response, err := stream.Receive()
		if requireNoError(t, err); isExpected(response) {
			return
		}
	}
}

func (f *fixture) stopFirstShard() {
	f.setScripts(func(call *routertest.Call) {
		if call.Request.Shard != 1 {
			call.Reply(call.Execute())
		}
	})
}

func TestStoppedShardBlocksNoOtherOnAStream(t *testing.T) {
	const healthyID = 1 << 20
	f := newFixture(t, security.RoleRead)
	f.stopFirstShard()
	stream := f.openStream(t.Context())
	requireNoError(t, stream.Send(buildReads(f.findKey(1), 6000)))
	requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildGetOperation(healthyID, f.findKey(2))}}))
	if first, err := stream.Receive(); err != nil || first.Results[0].Id != healthyID || first.Results[0].GetGet() == nil {
		t.Fatalf("the first response has %d results and error %v, expected the healthy shard's answer", len(first.GetResults()), err)
	}
}

func TestOperationNeverStartsAfterTheServersTimeout(t *testing.T) {
	const operationCount = 300 // The first window takes about 100.
	f := newFixture(t, security.RoleRead)
	f.service.config.Timeout = 200 * time.Millisecond
	f.stopFirstShard()
	results := f.executeOperations(t, buildReads(f.findKey(1), operationCount))
	expectStreamError(t, results[operationCount-1], connect.CodeResourceExhausted, "the stream is overloaded")
}

func TestDrainFinishesTheBacklogOfAClosedStream(t *testing.T) {
	const operationCount = 1000
	f, resumed := newFixture(t, security.RoleRead), make(chan struct{})
	resumeNodes := sync.OnceFunc(func() { close(resumed) })
	defer resumeNodes()
	f.setScripts(func(call *routertest.Call) {
		<-resumed
		call.Reply(call.Execute())
	})
	stream := f.openStream(t.Context())
	requireNoError(t, errors.Join(stream.Send(buildReads("k", operationCount)), stream.CloseRequest()))
	routertest.WaitUntil(t, "reads have started", func() bool { return f.service.CountPendingRequests() > 0 })
	f.health.SetFault(errors.New("slow"))
	receiveUntil(t, stream, (*wqkvv1.StreamResponse).GetDraining)
	time.AfterFunc(2*drainTimeout, resumeNodes)
	results, err := receiveResults(t, stream)
	if !errors.Is(err, io.EOF) || len(results) != operationCount || results[operationCount-1].GetGet() == nil {
		t.Errorf("the stream ended with %v after %d results, expected success after %d answers", err, len(results), operationCount)
	}
}

func TestLateCloseOfADrainingStreamEndsWithOK(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	f.stopFirstShard()
	stream, uncertain := f.openStream(t.Context()), buildAddOperation(1, f.findKey(1))
	for isUnknown := false; !isUnknown; { // An attempt can time out before its dial ends.
		requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{uncertain}, Timeout: durationpb.New(100 * time.Millisecond)}))
		response, err := stream.Receive()
		requireNoError(t, err)
		isUnknown = slices.ContainsFunc(response.Results, func(result *wqkvv1.StreamResult) bool {
			return result.GetError().GetCode() == uint32(connect.CodeUnknown)
		})
	}
	f.health.SetFault(errors.New("slow"))
	receiveUntil(t, stream, (*wqkvv1.StreamResponse).GetDraining)
	time.Sleep(drainTimeout + drainTimeout/5)
	requireNoError(t, errors.Join(stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{uncertain, buildAddOperation(2, f.findKey(2))}}), stream.CloseRequest()))
	results, err := receiveResults(t, stream)
	if !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v, expected success", err)
	}
	expectStreamError(t, results[1], connect.CodeUnknown, "draining")
	expectStreamError(t, results[2], connect.CodeUnavailable, "draining")
}

func TestNewStreamStartsAddsWithoutAResultEstimate(t *testing.T) {
	const operationCount = 300 // With initialResultBytes the window takes about 100.
	f := newFixture(t, security.RoleWrite)
	f.service.config.Timeout = 200 * time.Millisecond
	f.stopFirstShard()
	request, key := &wqkvv1.StreamRequest{}, f.findKey(1)
	for id := range uint64(operationCount) {
		request.Operations = append(request.Operations, buildAddOperation(id, key))
	}
	failed := f.executeOperations(t, request)[operationCount-1].GetError()
	if code := connect.Code(failed.GetCode()); code != connect.CodeUnknown && code != connect.CodeUnavailable {
		t.Errorf("the last Add has error %v, expected the timeout of a started operation", failed)
	}
}
