package driver

import (
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// ClusterIDHeader makes a node of another cluster refuse the request.
const ClusterIDHeader = "wqkv-cluster-id"

// buildMessages returns the request message of r, and an empty response message.
func buildMessages(r record.Request) (request, response proto.Message) {
	var expectedVersion *uint64
	if !r.Overwrite {
		expectedVersion = &r.ExpectedVersion
	}
	var firstSentAt *timestamppb.Timestamp
	if r.FirstSentUnixMs != 0 {
		firstSentAt = timestamppb.New(time.UnixMilli(r.FirstSentUnixMs))
	}
	switch r.Method {
	case record.Get:
		return &api.GetRequest{Key: r.Key}, &api.GetResponse{}
	case record.Put:
		return &api.PutRequest{Key: r.Key, Balance: &r.Amount, ExpectedVersion: expectedVersion, Overwrite: r.Overwrite,
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.PutResponse{}
	case record.Delete:
		return &api.DeleteRequest{Key: r.Key, ExpectedVersion: expectedVersion, Overwrite: r.Overwrite,
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.DeleteResponse{}
	case record.Add:
		return &api.AddRequest{Key: r.Key, Delta: &r.Amount, MaxBalance: getOptional(r.MaxBalance), Create: r.Create,
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.AddResponse{}
	case record.Transfer:
		if r.HoldTimeout != 0 {
			return &api.HoldRequest{From: r.Key, To: r.To, Amount: r.Amount, HoldTimeout: durationpb.New(r.HoldTimeout),
				RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.HoldResponse{}
		}
		return &api.TransferRequest{From: r.Key, To: r.To, Amount: r.Amount,
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.TransferResponse{}
	case record.Capture:
		capture := &api.CaptureRequest{From: r.Key, Amount: getOptional(r.Amount),
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
		if r.Amount == 0 {
			capture.CaptureAll = new(true)
		}
		if r.HoldExpiresUnixMs != 0 {
			capture.ExpiresAt = timestamppb.New(time.UnixMilli(r.HoldExpiresUnixMs))
		}
		return capture, &api.CaptureResponse{}
	case record.Void:
		return &api.VoidRequest{From: r.Key,
			RequestId: r.RequestID, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}, &api.VoidResponse{}
	case record.Resolve:
		write, _ := buildMessages(r.GetWrite())
		resolve := &api.ResolveRequest{}
		setMethodField(resolve, write)
		return resolve, &api.ResolveResponse{}
	}
	panic("no message for method " + r.Method)
}

// getMethodName returns the method that takes request.
func getMethodName(request proto.Message) string {
	return strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
}

// setMethodField puts request into the field of parent that has its method's name.
func setMethodField(parent, request proto.Message) {
	field := parent.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(strings.ToLower(getMethodName(request))))
	parent.ProtoReflect().Set(field, protoreflect.ValueOfMessage(request.ProtoReflect()))
}

// convertMessage relies on the responses of all methods using the same field names.
func convertMessage(message protoreflect.Message) (response record.Response) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch field.Name() {
		case "applied":
			response.Applied = value.Bool()
		case "found":
			response.Found = value.Bool()
		case "value":
			response.Value = string(value.Bytes())
		case "version":
			response.Version = value.Uint()
		case "balance", "from_balance":
			response.Balance = value.Int()
		case "reason":
			response.Reason = value.String()
		case "expires_at":
			response.ExpiresUnixMs = value.Message().Interface().(*timestamppb.Timestamp).AsTime().UnixMilli()
		case "outcome":
			response.Outcome = value.String()
		}
		return true
	})
	return response
}

func formatCode(number uint32) string {
	return strings.ToLower(code.Code(number).String())
}

func newConnectionError(err error) record.Response {
	return record.Response{Code: "connection", Message: err.Error()}
}
