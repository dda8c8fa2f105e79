package dataapi

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

func (s *Service) serveListChanges(
	ctx context.Context, request *wqkvv1.ListChangesRequest, charge *responseCharge,
) (*wqkvv1.ListChangesResponse, *connect.Error) {
	startTime, invalid := parseTimeBound("start_time", request.StartTime)
	if invalid != nil {
		return nil, invalid
	}
	endTime, invalid := parseTimeBound("end_time", request.EndTime)
	if invalid != nil {
		return nil, invalid
	}
	listing := router.ListChangesRequest{Key: request.Key, Cursor: request.Cursor, Limit: int(request.Limit), StartTime: startTime, EndTime: endTime}
	for {
		page, err := s.config.Router.ListChanges(ctx, listing)
		if err != nil {
			return nil, ConvertRouterError(err)
		}
		changes := convertChanges(page.Changes)
		count, sizeBytes := len(changes), page.SizeBytes
		if charge.isJSON {
			count, sizeBytes = fitJSONPage(changes, measureJSONChange)
		}
		if count < len(changes) { // only the shard can make a cursor that points into the page
			listing.Limit = count
			continue
		}
		if !charge.reserveBytes(sizeBytes) {
			return nil, charge.describeRefusal()
		}
		return &wqkvv1.ListChangesResponse{Changes: changes, Cursor: page.Cursor, RetainedSince: timestamppb.New(page.RetainedSince)}, nil
	}
}

// parseTimeBound returns the zero time for an absent field.
func parseTimeBound(name string, bound *timestamppb.Timestamp) (time.Time, *connect.Error) {
	if bound == nil {
		return time.Time{}, nil
	}
	if err := bound.CheckValid(); err != nil {
		return time.Time{}, newInvalidError("%s: %v", name, err)
	}
	if bound.AsTime().IsZero() { // the earliest timestamp must not pass for an absent one
		return time.Time{}.Add(time.Nanosecond), nil
	}
	return bound.AsTime(), nil
}

// convertedChange lets one allocation serve all messages of a response. Separate ones would take longer than the encoding.
type convertedChange struct {
	message wqkvv1.Change
	time    timestamppb.Timestamp
}

// convertChanges returns messages that alias changes.
func convertChanges(changes []command.Change) []*wqkvv1.Change {
	converted := make([]convertedChange, len(changes))
	messages := make([]*wqkvv1.Change, len(changes))
	for index := range changes {
		converted[index].fillMessage(&changes[index])
		messages[index] = &converted[index].message
	}
	return messages
}

// fillMessage requires c to be zero.
func (c *convertedChange) fillMessage(change *command.Change) {
	message := &c.message
	message.Key = string(change.Key)
	message.Version = change.Version
	message.Kind = change.Kind
	message.Delta = change.Delta
	message.Value = change.Value
	message.Counterparty = string(change.Counterparty)
	message.Metadata = string(change.Metadata)
	if change.Kind != command.SnapshotChangeKind {
		changeTime := time.UnixMilli(change.TimeMs)
		c.time.Seconds = changeTime.Unix()
		c.time.Nanos = int32(changeTime.Nanosecond())
		message.Time = &c.time
	}
	for _, leg := range change.Legs {
		message.Legs = append(message.Legs, &wqkvv1.ChangeLeg{LegIndex: uint32(leg.Index), Counterparty: string(leg.Counterparty), Amount: leg.Amount})
	}
	if change.HasBalance {
		message.Balance = &change.Balance
	}
	message.RequestId, message.IdempotencyKey = formatIdentity(change.RequestID, change.IdempotencyKey)
}

// formatIdentity returns the fields request_id and idempotency_key of a response.
func formatIdentity(id command.RequestID, key []byte) (requestID, idempotencyKey string) {
	if id != (command.RequestID{}) {
		requestID = id.String()
	}
	// The Go client can send any bytes, and protobuf would refuse the whole response.
	return requestID, strings.ToValidUTF8(string(key), "\ufffd")
}
