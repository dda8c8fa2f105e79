package examples_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

// scriptedStreams applies all operations, except on its first stream.
type scriptedStreams struct {
	// The first stream sends the notice if isDraining, applies appliedCount operations, and answers the others with refusal.
	isDraining   bool
	appliedCount int
	refusal      *wqkvv1.StreamError
	streamCount  atomic.Int64
}

func (s *scriptedStreams) Execute(_ context.Context, stream *connect.BidiStream[wqkvv1.StreamRequest, wqkvv1.StreamResponse]) error {
	isFirst := s.streamCount.Add(1) == 1
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	if err := stream.Send(&wqkvv1.StreamResponse{Draining: isFirst && s.isDraining}); err != nil {
		return err
	}
	response := &wqkvv1.StreamResponse{}
	for index, operation := range request.Operations {
		result := &wqkvv1.StreamResult{Id: operation.Id, Outcome: &wqkvv1.StreamResult_Add{Add: &wqkvv1.AddResponse{Applied: true}}}
		if isFirst && index >= s.appliedCount {
			result.Outcome = &wqkvv1.StreamResult_Error{Error: s.refusal}
		}
		response.Results = append(response.Results, result)
	}
	return stream.Send(response)
}

func TestNodeStreamResendsTheRefusalsOfADrain(t *testing.T) {
	prepareNode(t)
	_, err := os.ReadDir("node") // registers the files with the test cache
	requireNoError(t, err)
	unavailable := &wqkvv1.StreamError{Code: uint32(connect.CodeUnavailable), Reason: "UNAVAILABLE"}
	for name, test := range map[string]struct {
		streams              *scriptedStreams
		expectedFailureCount string
	}{
		"late message":    {&scriptedStreams{isDraining: true, appliedCount: 5, refusal: unavailable}, "0"},
		"no progress":     {&scriptedStreams{isDraining: true, refusal: unavailable}, "1"},
		"no drain":        {&scriptedStreams{appliedCount: 5, refusal: unavailable}, "1"},
		"no quorum":       {&scriptedStreams{isDraining: true, appliedCount: 5, refusal: &wqkvv1.StreamError{Code: unavailable.Code, Reason: "NO_QUORUM"}}, "1"},
		"unknown outcome": {&scriptedStreams{isDraining: true, appliedCount: 5, refusal: &wqkvv1.StreamError{Code: uint32(connect.CodeUnknown), Reason: "UNKNOWN"}}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			_, handler := wqkvv1connect.NewKVStreamHandler(test.streams)
			server := httptest.NewUnstartedServer(handler)
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()
			output, err := exec.CommandContext(t.Context(), "node", "node/stream_client.js", "k", "10", server.Listener.Addr().String()).Output()
			if expected := "applied: 10, streams: 2, failed streams: " + test.expectedFailureCount + "\n"; err != nil || string(output) != expected {
				t.Errorf("the example printed %q with error %v, expected %q", output, err, expected)
			}
		})
	}
}
