package examples_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

// resolveRecorder fails every Add. It cancels the writes that fit in requests, and then ends the example.
type resolveRecorder struct {
	wqkvv1connect.UnimplementedKVHandler
	requests chan *wqkvv1.ResolveRequest
}

func (r resolveRecorder) Resolve(_ context.Context, request *connect.Request[wqkvv1.ResolveRequest]) (*connect.Response[wqkvv1.ResolveResponse], error) {
	select {
	case r.requests <- request.Msg:
		time.Sleep(time.Second) // the resolution of the Node example's time
		return connect.NewResponse(&wqkvv1.ResolveResponse{Outcome: "canceled"}), nil
	default:
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("end of the test"))
	}
}

// With the repeat's own time, Resolve cancels an applied write whose key has been forgotten since.
func TestGRPCClientsResolveARepeatWithTheFirstSendTime(t *testing.T) {
	for language, prepare := range prepareByLanguage {
		t.Run(language, func(t *testing.T) {
			recorder := resolveRecorder{requests: make(chan *wqkvv1.ResolveRequest, 2)}
			mux := http.NewServeMux()
			mux.Handle(wqkvv1connect.NewKVHandler(recorder))
			server := httptest.NewUnstartedServer(mux)
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()
			command := append(prepare(t), "k", server.Listener.Addr().String())
			output, _ := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
			if len(recorder.requests) != 2 {
				t.Fatalf("the example resolved %d writes, expected 2: %s", len(recorder.requests), output)
			}
			deposit, repeat := (<-recorder.requests).GetAdd(), (<-recorder.requests).GetAdd()
			if deposit.GetIdempotencyKey() != repeat.GetIdempotencyKey() || deposit.GetFirstSentAt() == nil || !deposit.FirstSentAt.AsTime().Equal(repeat.FirstSentAt.AsTime()) {
				t.Errorf("the deposit was resolved with %v and its repeat with %v, expected one key and time", deposit, repeat)
			}
		})
	}
}
