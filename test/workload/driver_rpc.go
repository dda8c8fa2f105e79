package workload

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/client"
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

func buildCommand(kind command.Kind, request history.Request) *command.Command {
	built := &command.Command{
		Kind: kind, Key: []byte(request.Key), RequestID: command.RequestID(request.RequestID),
		Value: formatValue(request.Value), ExpectedVersion: request.ExpectedVersion, Overwrite: request.Overwrite,
		Delta: request.Delta, MinBalance: request.MinBalance, MaxBalance: command.NoMaxBalance, Create: request.Create,
	}
	if request.UsesIdempotencyKey {
		built.Flags = command.FlagIdempotencyKey
	}
	return built
}

func (d *rpcDriver) sendResolve(ctx context.Context, write history.Request) (client.ResolveResult, error) {
	result, err := rpcclient.Call(ctx, d.selectChannel(), buildCommand(command.Resolve, write))
	if err != nil {
		return client.ResolveResult{}, markTransportError(err)
	}
	return client.ResolveResult{Outcome: client.Outcome(result.GetResolveOutcome()), Version: result.Version, Balance: result.Balance}, nil
}

func (d *rpcDriver) sendRequest(ctx context.Context, request history.Request) (history.Response, error) {
	result, err := rpcclient.Call(ctx, d.selectChannel(), buildCommand(commandKinds[request.Kind], request))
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
