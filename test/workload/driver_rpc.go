package workload

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/rpcclient"
	"bunting.example/wqkv/test/history"
)

var commandKinds = map[history.Kind]command.Kind{
	history.Get: command.Get, history.Put: command.Put, history.Delete: command.Delete, history.Add: command.Add,
}

// rpcDriver uses gRPC or JSON. It takes the endpoints in turn, failed ones included.
type rpcDriver struct {
	name      string
	channels  []rpcclient.Channel
	callCount atomic.Uint64
}

func (d *rpcDriver) getName() string { return d.name }

func (d *rpcDriver) selectChannel() rpcclient.Channel {
	return d.channels[d.callCount.Add(1)%uint64(len(d.channels))]
}

func (d *rpcDriver) sendRequest(ctx context.Context, request history.Request) (history.Response, error) {
	result, err := rpcclient.Call(ctx, d.selectChannel(), &command.Command{
		Kind: commandKinds[request.Kind], Key: []byte(request.Key), RequestID: command.RequestID(request.RequestID),
		Value: formatValue(request.Value), ExpectedVersion: request.ExpectedVersion, Overwrite: request.Overwrite,
		Delta: request.Delta, MinBalance: request.MinBalance, MaxBalance: command.NoMaxBalance, Create: request.Create,
	})
	if err != nil {
		return history.Response{}, markTransportError(err)
	}
	if request.Kind == history.Add {
		result.Value = formatValue(result.Balance)
	}
	return buildResponse(result.Status == command.StatusOK, result.Value, result.Version)
}

func (d *rpcDriver) sendBatchGet(ctx context.Context, keys []string) ([]history.Response, error) {
	results, err := rpcclient.BatchGet(ctx, d.selectChannel(), keys)
	if err != nil {
		return nil, markTransportError(err)
	}
	responses := make([]history.Response, len(results))
	for index := 0; index < len(results) && err == nil; index++ {
		responses[index], err = buildResponse(results[index].Status == command.StatusOK, results[index].Value, results[index].Version)
	}
	return responses, err
}

// markTransportError lets classifyError tell a channel's own error from one in the content of a response.
func markTransportError(err error) error {
	if connect.IsWireError(err) {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, err)
}
