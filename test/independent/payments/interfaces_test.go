package payments

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

func getMethodName(request proto.Message) string {
	return strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
}

// findFieldOfType returns the field of parent that has the type of child, or nil.
func findFieldOfType(parent, child proto.Message) protoreflect.FieldDescriptor {
	fields := parent.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if fields.Get(index).Message() == child.ProtoReflect().Descriptor() {
			return fields.Get(index)
		}
	}
	return nil
}

func wrapMessage[Parent proto.Message](parent Parent, child proto.Message) Parent {
	parent.ProtoReflect().Set(findFieldOfType(parent, child), protoreflect.ValueOfMessage(child.ProtoReflect()))
	return parent
}

// newStreamDriver sends each operation on a stream of its own.
func newStreamDriver(connection driver.Connection) driver.Unary {
	return func(ctx context.Context, method string, request, response proto.Message) record.Response {
		if findFieldOfType(&api.StreamOperation{}, request) == nil {
			return driver.NewGRPC(connection)(ctx, method, request, response)
		}
		var results api.StreamResponse
		call, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/wqkv.v1.KVStream/Execute")
		if err == nil {
			err = call.SendMsg(&api.StreamRequest{Operations: []*api.StreamOperation{wrapMessage(&api.StreamOperation{Id: 1}, request)}})
		}
		for err == nil && len(results.Results) == 0 {
			err = call.RecvMsg(&results)
		}
		if err != nil {
			return record.Response{Code: "connection", Message: err.Error()}
		}
		result := results.Results[0]
		if result.GetError() != nil {
			return record.Response{Code: strings.ToLower(code.Code(result.GetError().Code).String()), Message: result.GetError().Message}
		}
		proto.Merge(response, result.ProtoReflect().Get(findFieldOfType(result, response)).Message().Interface())
		return record.Response{}
	}
}

func (p *Payment) getIdentities() (requestID, idempotencyKey string, firstSentAt *timestamppb.Timestamp) {
	if p.HasIdempotencyKey {
		return "", p.Identity, timestamppb.New(p.FirstSentAt)
	}
	return p.Identity, "", nil
}

// buildMessages returns the request of call, and an empty response.
func buildMessages(p *Payment, call Call) (request, response proto.Message) {
	id, key, sentAt := p.getIdentities()
	var legs []*api.Leg
	for _, leg := range p.Legs {
		legs = append(legs, &api.Leg{From: leg.From, To: leg.To, Amount: leg.Amount})
	}
	switch {
	case call.IsResolve:
		write, _ := buildMessages(p, Call{Method: call.Method})
		return wrapMessage(&api.ResolveRequest{}, write), &api.ResolveResponse{}
	case call.Method == "Lookup":
		return &api.LookupRequest{Key: p.GetFirstKey(), RequestId: id, IdempotencyKey: key, FirstSentAt: sentAt}, &api.LookupResponse{}
	case call.Method == "Void":
		return &api.VoidRequest{From: p.GetFirstKey(), RequestId: id, IdempotencyKey: key, FirstSentAt: sentAt}, &api.VoidResponse{}
	case call.Method == "Capture":
		capture := &api.CaptureRequest{From: p.GetFirstKey(), RequestId: id, IdempotencyKey: key, FirstSentAt: sentAt, LegAmounts: p.CaptureAmounts}
		if p.CaptureAmounts == nil {
			capture.CaptureAll = new(true)
		}
		return capture, &api.CaptureResponse{}
	case p.HoldTimeout > 0:
		return &api.HoldRequest{Legs: legs, HoldTimeout: durationpb.New(p.HoldTimeout), RequestId: id, IdempotencyKey: key,
			FirstSentAt: sentAt, Metadata: p.GetMetadata()}, &api.HoldResponse{}
	}
	return &api.TransferRequest{Legs: legs, RequestId: id, IdempotencyKey: key, FirstSentAt: sentAt, Metadata: p.GetMetadata()}, &api.TransferResponse{}
}

// convertResponse relies on the responses of all methods using the same field names.
func convertResponse(response proto.Message) (answer Answer) {
	response.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch field.Name() {
		case "applied":
			answer.IsApplied = value.Bool()
		case "refunded":
			answer.IsRefunded = value.Bool()
		case "reason":
			answer.Reason = value.String()
		case "failed_leg_index":
			answer.FailedLegIndex = int(value.Uint())
		case "version", "rules_version":
			answer.Version = value.Uint()
		case "balance", "from_balance":
			answer.Balance = value.Int()
		case "state", "outcome":
			answer.State = value.String()
		case "expires_at":
			answer.ExpiresAt = value.Message().Interface().(*timestamppb.Timestamp).AsTime()
		}
		return true
	})
	return answer
}

// sendWithGoClient takes any call but a Lookup.
func sendWithGoClient(ctx context.Context, store *client.Client, p *Payment, call Call) Answer {
	write := client.TransferRequest{HoldTimeout: p.HoldTimeout, Metadata: p.GetMetadata()}
	if p.HasIdempotencyKey {
		write.IdempotencyKey = p.Identity
		write.FirstSentAt = p.FirstSentAt
	} else {
		write.RequestID, _ = client.ParseRequestID(p.Identity) // The client has generated it.
	}
	for _, leg := range p.Legs {
		write.Legs = append(write.Legs, client.Leg(leg))
	}
	void := client.VoidRequest{From: p.GetFirstKey(), RequestID: write.RequestID, IdempotencyKey: write.IdempotencyKey, FirstSentAt: write.FirstSentAt}
	capture := client.CaptureRequest{From: void.From, RequestID: void.RequestID, IdempotencyKey: void.IdempotencyKey, FirstSentAt: void.FirstSentAt,
		LegAmounts: p.CaptureAmounts, CaptureAll: p.CaptureAmounts == nil}
	var result client.WriteResult
	var resolved client.ResolveResult
	var err error
	switch {
	case call.IsResolve:
		resolved, err = store.Resolve(ctx, map[string]client.Write{"Transfer": write, "Capture": capture, "Void": void}[call.Method])
		result = client.WriteResult{Applied: resolved.Outcome == client.OutcomeApplied, Refunded: resolved.Refunded, Reason: resolved.Reason,
			FailedLegIndex: resolved.FailedLegIndex, Version: resolved.Version, Balance: resolved.Balance, ExpiresAt: resolved.ExpiresAt}
	case call.Method == "Void":
		result, err = store.Void(ctx, void)
	case call.Method == "Capture":
		result, err = store.Capture(ctx, capture)
	case p.HoldTimeout > 0:
		result, err = store.Hold(ctx, write)
	default:
		result, err = store.Transfer(ctx, write)
	}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return Answer{Code: failure.Class.Error(), Message: failure.Message}
	}
	return Answer{State: string(resolved.Outcome), ExpiresAt: result.ExpiresAt, Outcome: Outcome{IsApplied: result.Applied, IsRefunded: result.Refunded, Reason: string(result.Reason),
		FailedLegIndex: result.FailedLegIndex, Version: result.Version, Balance: result.Balance}}
}
