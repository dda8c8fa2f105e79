// Package rpcclient sends single attempts of commands over the gRPC and JSON interfaces, as a program
// in another language would. The benchmark and the fault tests use it; applications use package client.
package rpcclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
)

// Channel makes unary calls.
type Channel interface {
	// Invoke returns a connect wire error exactly if a node answered with an error.
	Invoke(ctx context.Context, procedure string, request, response proto.Message) error
	Close() error
}

// Call sends a command that BuildOperation converts. Its errors are those of Channel.Invoke.
func Call(ctx context.Context, channel Channel, request *command.Command) (command.Result, error) {
	var result wqkvv1.StreamResult
	var err error
	switch message := BuildOperation(request).Request.(type) {
	case *wqkvv1.StreamOperation_Put:
		response := &wqkvv1.PutResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Put{Put: response}, channel.Invoke(ctx, wqkvv1connect.KVPutProcedure, message.Put, response)
	case *wqkvv1.StreamOperation_Delete:
		response := &wqkvv1.DeleteResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Delete{Delete: response}, channel.Invoke(ctx, wqkvv1connect.KVDeleteProcedure, message.Delete, response)
	case *wqkvv1.StreamOperation_Add:
		response := &wqkvv1.AddResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Add{Add: response}, channel.Invoke(ctx, wqkvv1connect.KVAddProcedure, message.Add, response)
	case *wqkvv1.StreamOperation_Resolve:
		response := &wqkvv1.ResolveResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Resolve{Resolve: response}, channel.Invoke(ctx, wqkvv1connect.KVResolveProcedure, message.Resolve, response)
	case *wqkvv1.StreamOperation_Transfer:
		response := &wqkvv1.TransferResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Transfer{Transfer: response}, channel.Invoke(ctx, wqkvv1connect.KVTransferProcedure, message.Transfer, response)
	case *wqkvv1.StreamOperation_Hold:
		response := &wqkvv1.HoldResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Hold{Hold: response}, channel.Invoke(ctx, wqkvv1connect.KVHoldProcedure, message.Hold, response)
	case *wqkvv1.StreamOperation_Capture:
		response := &wqkvv1.CaptureResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Capture{Capture: response}, channel.Invoke(ctx, wqkvv1connect.KVCaptureProcedure, message.Capture, response)
	case *wqkvv1.StreamOperation_Void:
		response := &wqkvv1.VoidResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Void{Void: response}, channel.Invoke(ctx, wqkvv1connect.KVVoidProcedure, message.Void, response)
	case *wqkvv1.StreamOperation_Get:
		response := &wqkvv1.GetResponse{}
		result.Outcome, err = &wqkvv1.StreamResult_Get{Get: response}, channel.Invoke(ctx, wqkvv1connect.KVGetProcedure, message.Get, response)
	}
	return ConvertResult(&result), err
}

// BatchGet returns the results in the order of the response.
func BatchGet(ctx context.Context, channel Channel, keys []string) ([]command.Result, error) {
	var response wqkvv1.BatchGetResponse
	err := channel.Invoke(ctx, wqkvv1connect.KVBatchGetProcedure, &wqkvv1.BatchGetRequest{Keys: keys}, &response)
	results := make([]command.Result, len(response.GetResults()))
	for index, result := range response.GetResults() {
		results[index] = buildReadResult(result.Found, result.Value, result.Version)
	}
	return results, err
}

// Scan returns one page and the cursor of the next.
func Scan(ctx context.Context, channel Channel, prefix, cursor string, limit int) ([]command.ScanEntry, string, error) {
	var response wqkvv1.ScanResponse
	err := channel.Invoke(ctx, wqkvv1connect.KVScanProcedure, &wqkvv1.ScanRequest{Prefix: prefix, Cursor: cursor, Limit: uint32(limit)}, &response)
	entries := make([]command.ScanEntry, len(response.GetEntries()))
	for index, entry := range response.GetEntries() {
		entries[index] = command.ScanEntry{Key: []byte(entry.Key), Value: entry.Value, Version: entry.Version}
	}
	return entries, response.GetCursor(), err
}
