package driver

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

// ErrWatchRefused is the end of a Watch after which its cursor is of no further use.
var ErrWatchRefused = errors.New("the Watch was refused")

// Watcher passes the responses of one Watch to handle, until that returns false or the stream fails.
type Watcher = func(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse) bool) error

func buildWatchError(code, message string) error {
	if code == "failed_precondition" || code == "invalid_argument" || code == "malformed" {
		return fmt.Errorf("%w: %s: %s", ErrWatchRefused, code, message)
	}
	return fmt.Errorf("%s: %s", code, message)
}

// Watch is a Watcher over gRPC.
func (c Connection) Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, c.clusterID))
	defer cancel()
	stream, err := c.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/wqkv.v1.KV/Watch")
	if err == nil {
		err = stream.SendMsg(request)
	}
	for err == nil {
		var response api.WatchResponse
		err = stream.RecvMsg(&response)
		if err == nil && !handle(&response) {
			return nil
		}
	}
	return buildWatchError(formatCode(uint32(status.Code(err))), err.Error())
}

// NewJSONWatcher returns a Watcher that reads one response per line.
func NewJSONWatcher(address, clusterID string) Watcher {
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return func(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
		httpResponse, err := httpClient.Do(buildJSONRequest(ctx, address, clusterID, "Watch", request))
		if err != nil {
			return err
		}
		defer httpResponse.Body.Close()
		if httpResponse.StatusCode != http.StatusOK {
			body, err := io.ReadAll(httpResponse.Body)
			if err != nil {
				return err
			}
			failure := parseJSONError(body)
			return buildWatchError(failure.Code, failure.Message)
		}
		for lines := bufio.NewReader(httpResponse.Body); ; {
			line, err := lines.ReadBytes('\n')
			if err != nil {
				return err
			}
			var response api.WatchResponse
			if protojson.Unmarshal(line, &response) != nil {
				var last struct{ Error json.RawMessage }
				_ = json.Unmarshal(line, &last) // An empty Error is malformed.
				failure := parseJSONError(last.Error)
				return buildWatchError(failure.Code, failure.Message)
			}
			if !handle(&response) {
				return nil
			}
		}
	}
}

// Watch is a Watcher. Its changes have neither a time nor a value.
func (c GoClient) Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse) bool) error {
	converted := client.WatchRequest{Prefix: request.Prefix, Cursor: request.Cursor, WithSnapshot: request.WithSnapshot,
		PartitionIndex: int(request.PartitionIndex), PartitionCount: int(request.PartitionCount)}
	for response, err := range c.Client.Watch(ctx, converted) {
		if errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrInvalidArgument) {
			return errors.Join(ErrWatchRefused, err)
		} else if err != nil {
			return err
		}
		message := &api.WatchResponse{Cursor: response.Cursor, InSnapshot: response.InSnapshot}
		for _, change := range response.Changes {
			message.Changes = append(message.Changes, buildChangeMessage(&change))
		}
		if !handle(message) {
			break
		}
	}
	return nil
}

func buildChangeMessage(change *client.Change) *api.Change {
	message := &api.Change{Key: change.Key, Version: change.Version, Kind: string(change.Kind), Delta: change.Delta,
		Counterparty: change.Counterparty, IdempotencyKey: change.IdempotencyKey, Metadata: change.Metadata}
	if change.HasBalance {
		message.Balance = &change.Balance
	}
	if change.RequestID != (client.RequestID{}) {
		message.RequestId = change.RequestID.String()
	}
	for _, leg := range change.Legs {
		message.Legs = append(message.Legs, &api.ChangeLeg{LegIndex: uint32(leg.LegIndex), Counterparty: leg.Counterparty, Amount: leg.Amount})
	}
	return message
}
