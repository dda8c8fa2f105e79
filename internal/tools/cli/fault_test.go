package cli

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

// forwardingNode is n0. It answers the request for n1 or n2 only once both have arrived.
type forwardingNode struct {
	wqkvv1connect.UnimplementedAdminHandler
	arrivals      sync.WaitGroup
	answeredCount atomic.Int32
}

func (*forwardingNode) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(&wqkvv1.NodeInfo{Name: "n0"}), nil
}

func (n *forwardingNode) SetFault(
	_ context.Context, request *connect.Request[wqkvv1.SetFaultRequest],
) (*connect.Response[wqkvv1.SetFaultResponse], error) {
	if request.Msg.Node != "n0" {
		n.arrivals.Done()
		n.arrivals.Wait()
	} else if n.answeredCount.Load() != 2 {
		return nil, errors.New("the endpoint's own fault would delay the requests that it forwards")
	}
	n.answeredCount.Add(1)
	return connect.NewResponse(&wqkvv1.SetFaultResponse{}), nil
}

func TestFaultReachesAllNodesAtOnceAndItsEndpointLast(t *testing.T) {
	endpoint := &forwardingNode{}
	endpoint.arrivals.Add(2)
	mux := http.NewServeMux()
	mux.Handle(wqkvv1connect.NewAdminHandler(endpoint))
	server := httptest.NewServer(mux)
	runCommand(t, exitSuccess, "fault", "n0", "n1", "n2", "--network-delay", "800ms", "--endpoints", server.Listener.Addr().String())
	server.Close()
	if count := endpoint.answeredCount.Load(); count != 3 {
		t.Errorf("%d nodes got the fault, expected 3", count)
	}
}
