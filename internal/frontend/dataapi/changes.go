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
	page, err := s.config.Router.ListChanges(ctx, router.ListChangesRequest{
		Key: request.Key, Cursor: request.Cursor, Limit: int(request.Limit), StartTime: startTime, EndTime: endTime,
	})
	if err != nil {
		return nil, ConvertRouterError(err)
	}
	if !charge.reserveBytes(page.SizeBytes) {
		return nil, charge.describeRefusal()
	}
	response := &wqkvv1.ListChangesResponse{Cursor: page.Cursor, RetainedSince: timestamppb.New(page.RetainedSince)}
	for index := range page.Changes {
		response.Changes = append(response.Changes, convertChange(&page.Changes[index]))
	}
	return response, nil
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

// convertChange returns a message that aliases change.Value.
func convertChange(change *command.Change) *wqkvv1.Change {
	message := &wqkvv1.Change{
		Key:          string(change.Key),
		Version:      change.Version,
		Kind:         change.Kind,
		Delta:        change.Delta,
		Value:        change.Value,
		Counterparty: string(change.Counterparty),
		// The Go client can send any bytes, and protobuf would refuse the whole response.
		IdempotencyKey: strings.ToValidUTF8(string(change.IdempotencyKey), "\ufffd"),
		Metadata:       string(change.Metadata),
	}
	if change.Kind != command.SnapshotChangeKind {
		message.Time = timestamppb.New(time.UnixMilli(change.TimeMs))
	}
	if change.HasBalance {
		message.Balance = new(change.Balance)
	}
	if change.RequestID != (command.RequestID{}) {
		message.RequestId = change.RequestID.String()
	}
	return message
}
