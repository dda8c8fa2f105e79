package dataapi

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

var writeOneof = new(wqkvv1.ResolveRequest).ProtoReflect().Descriptor().Oneofs().ByName("write")

// buildResolveCommand parses the write as its own method does, so that both have one fingerprint.
//
//nolint:staticcheck // the deprecated fields are refused
func buildResolveCommand(request *wqkvv1.ResolveRequest) (command.Command, error) {
	hasOldField := request.Key != "" || request.RequestId != "" || request.IdempotencyKey != "" || request.FirstSentAt != nil
	field := request.ProtoReflect().WhichOneof(writeOneof)
	if field == nil || hasOldField {
		return command.Command{}, errors.New(`expected the original write and no other field, as in {"transfer": {...}}`)
	}
	message := request.ProtoReflect().Get(field).Message().Interface()
	err := checkUnknownFields(message)
	var write command.Command
	if err == nil {
		write, err = buildOriginalWrite(message)
	}
	if err != nil {
		return command.Command{}, fmt.Errorf("%s: %w", field.Name(), err)
	}
	return write.BuildResolve(), nil
}

func buildOriginalWrite(message proto.Message) (command.Command, error) {
	switch request := message.(type) {
	case *wqkvv1.PutRequest:
		return buildPutCommand(request)
	case *wqkvv1.DeleteRequest:
		return buildDeleteCommand(request)
	case *wqkvv1.AddRequest:
		return buildAddCommand(request)
	case *wqkvv1.TransferRequest:
		return buildTransferCommand(request)
	case *wqkvv1.HoldRequest:
		return buildHoldCommand(request)
	case *wqkvv1.CaptureRequest:
		return buildCaptureCommand(request)
	case *wqkvv1.VoidRequest:
		return buildVoidCommand(request)
	case *wqkvv1.CreateAccountRequest:
		return buildCreateAccountCommand(request)
	case *wqkvv1.UpdateAccountRequest:
		return buildUpdateAccountCommand(request)
	}
	return command.Command{}, errors.New("this kind of write cannot be resolved")
}

func buildResolveResponse(result *command.Result) *wqkvv1.ResolveResponse {
	response := &wqkvv1.ResolveResponse{Outcome: result.GetResolveOutcome(), Reason: result.GetRejection(), Version: result.Version, Balance: result.Balance}
	response.ExpiresAt = convertExpiresAt(result)
	response.Refunded = result.IsRefunded()
	response.FailedLegIndex = uint32(result.GetFailedLegIndex())
	if result.Status != command.StatusNotFound {
		response.Applied = new(isApplied(result))
	}
	return response
}
