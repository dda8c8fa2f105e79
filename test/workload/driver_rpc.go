package workload

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/rpcclient"
	"bunting.example/wqkv/test/history"
)

var commandKinds = map[history.Kind]command.Kind{
	history.Get: command.Get, history.Put: command.Put, history.Delete: command.Delete, history.Add: command.Add,
	history.Transfer: command.Transfer, history.Capture: command.Capture, history.Void: command.Void,
}

// rpcDriver uses gRPC, its stream or JSON. It takes the endpoints in turn, failed ones included.
type rpcDriver struct {
	name      string
	channels  []rpcclient.Channel
	callCount atomic.Uint64
	// usesStream sends all but BatchGet over KVStream, and needs gRPC channels.
	usesStream bool
}

func (d *rpcDriver) getName() string { return d.name }

func (d *rpcDriver) selectChannel() rpcclient.Channel {
	return d.channels[d.callCount.Add(1)%uint64(len(d.channels))]
}

func (d *rpcDriver) sendCommand(ctx context.Context, request *command.Command) (command.Result, error) {
	if d.usesStream {
		return d.selectChannel().(*rpcclient.GRPCChannel).CallOnStream(ctx, request)
	}
	return rpcclient.Call(ctx, d.selectChannel(), request)
}

func buildCommand(kind command.Kind, request history.Request) *command.Command {
	built := &command.Command{
		Kind: kind, Key: []byte(request.Key), RequestID: command.RequestID(request.RequestID),
		Condition: command.Condition{ExpectedVersion: request.ExpectedVersion, Overwrite: request.Overwrite},
		Add: command.AddArguments{
			Delta: request.Delta, MinBalance: request.MinBalance, MaxBalance: command.NoMaxBalance, Create: request.Create,
		},
		Transfer: command.TransferArguments{
			Destination: []byte(request.To), Amount: request.Amount, MinBalance: request.MinBalance,
			HoldTimeoutMs: request.HoldTimeout.Milliseconds(),
		},
		Capture: command.CaptureArguments{Amount: request.Amount},
	}
	if kind == command.Put { // the Value of a payment has its further legs
		built.Value = formatValue(request.Value)
	}
	if request.UsesIdempotencyKey {
		built.Flags = command.FlagIdempotencyKey
	}
	if kind == command.Add && request.MinBalance == 0 {
		built.SetBounds(nil, nil) // as in the Go client, since a resend can use either
	}
	return built
}

func (d *rpcDriver) sendResolve(ctx context.Context, write history.Request) (client.ResolveResult, error) {
	result, err := d.sendCommand(ctx, new(buildCommand(commandKinds[write.Kind], write).BuildResolve()))
	if err != nil {
		return client.ResolveResult{}, markTransportError(err)
	}
	return client.ResolveResult{Outcome: client.Outcome(result.GetResolveOutcome()), Reason: client.Reason(result.GetRejection()), Version: result.Version, Balance: result.Balance}, nil
}

func (d *rpcDriver) sendRequest(ctx context.Context, request history.Request) (history.Response, error) {
	result, err := d.sendCommand(ctx, buildCommand(commandKinds[request.Kind], request))
	if err != nil {
		return history.Response{}, markTransportError(err)
	}
	if request.Kind == history.Add {
		result.Value = formatValue(result.Balance)
	}
	return buildResponse(result.Status == command.StatusOK, result.Value, result.Version)
}

func (d *rpcDriver) sendPayment(ctx context.Context, request history.Request) (client.WriteResult, error) {
	result, err := d.sendCommand(ctx, buildCommand(commandKinds[request.Kind], request))
	if err != nil {
		return client.WriteResult{}, markTransportError(err)
	}
	return client.WriteResult{Applied: result.Status == command.StatusOK, Reason: client.Reason(result.GetRejection()), Balance: result.Balance}, nil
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
