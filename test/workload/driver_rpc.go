package workload

import (
	"context"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/test/history"
)

// rpcDriver uses gRPC or JSON. It takes the endpoints in turn, failed ones included.
type rpcDriver struct {
	name      string
	clients   []wqkvv1connect.KVClient
	callCount atomic.Uint64
}

func newRPCDriver(name string, httpClient *http.Client, endpoints []string, protocol connect.ClientOption) *rpcDriver {
	d := &rpcDriver{name: name}
	for _, endpoint := range endpoints {
		d.clients = append(d.clients, wqkvv1connect.NewKVClient(httpClient, endpoint, protocol))
	}
	return d
}

func (d *rpcDriver) getName() string { return d.name }

func (d *rpcDriver) selectClient() wqkvv1connect.KVClient {
	return d.clients[d.callCount.Add(1)%uint64(len(d.clients))]
}

func (d *rpcDriver) sendRequest(ctx context.Context, request history.Request) (history.Response, error) {
	service, id := d.selectClient(), request.RequestID.String()
	expectedVersion := &request.ExpectedVersion
	if request.Overwrite {
		expectedVersion = nil
	}
	switch request.Kind {
	case history.Put:
		response, err := service.Put(ctx, connect.NewRequest(&wqkvv1.PutRequest{
			Key: request.Key, Value: formatValue(request.Value), RequestId: id, ExpectedVersion: expectedVersion, Overwrite: request.Overwrite,
		}))
		if err != nil {
			return history.Response{}, err
		}
		return buildResponse(response.Msg.Applied, response.Msg.Value, response.Msg.Version)
	case history.Delete:
		response, err := service.Delete(ctx, connect.NewRequest(&wqkvv1.DeleteRequest{
			Key: request.Key, RequestId: id, ExpectedVersion: expectedVersion, Overwrite: request.Overwrite,
		}))
		if err != nil {
			return history.Response{}, err
		}
		return buildResponse(response.Msg.Applied, nil, response.Msg.Version)
	case history.Add:
		response, err := service.Add(ctx, connect.NewRequest(&wqkvv1.AddRequest{
			Key: request.Key, RequestId: id, Delta: request.Delta, MinBalance: &request.MinBalance, Create: request.Create,
		}))
		if err != nil {
			return history.Response{}, err
		}
		return history.Response{OK: response.Msg.Applied, Value: response.Msg.Balance, Version: response.Msg.Version}, nil
	}
	response, err := service.Get(ctx, connect.NewRequest(&wqkvv1.GetRequest{Key: request.Key}))
	if err != nil {
		return history.Response{}, err
	}
	return buildResponse(response.Msg.Found, response.Msg.Value, response.Msg.Version)
}

func (d *rpcDriver) sendBatchGet(ctx context.Context, keys []string) ([]history.Response, error) {
	response, err := d.selectClient().BatchGet(ctx, connect.NewRequest(&wqkvv1.BatchGetRequest{Keys: keys}))
	if err != nil {
		return nil, err
	}
	results := response.Msg.Results
	responses := make([]history.Response, len(results))
	for index := 0; index < len(results) && err == nil; index++ {
		responses[index], err = buildResponse(results[index].Found, results[index].Value, results[index].Version)
	}
	return responses, err
}
