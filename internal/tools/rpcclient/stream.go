package rpcclient

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
)

// CallOnStream is Call over a new stream of wqkv.v1.KVStream. Only the operation's own error is a wire error.
func (c *GRPCChannel) CallOnStream(ctx context.Context, request *command.Command) (command.Result, error) {
	if c.setupError != nil {
		return command.Result{}, c.setupError
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, wqkvv1connect.KVStreamExecuteProcedure)
	if err != nil {
		return command.Result{}, err
	}
	_ = stream.SendMsg(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{BuildOperation(request)}}) // RecvMsg returns the cause of an error.
	var response wqkvv1.StreamResponse
	for len(response.Results) == 0 { // The notice of a drain has none.
		if err := stream.RecvMsg(&response); err != nil {
			return command.Result{}, err
		}
	}
	if len(response.Results) != 1 {
		return command.Result{}, fmt.Errorf("the stream returned %d results for one operation", len(response.Results))
	}
	if failure := response.Results[0].GetError(); failure != nil {
		return command.Result{}, connect.NewWireError(connect.Code(failure.Code), errors.New(failure.Message))
	}
	return ConvertResult(response.Results[0]), nil
}
