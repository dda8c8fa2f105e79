package dataapi

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/h2server"
	"bunting.example/wqkv/internal/router"
)

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

var codesByStatus = map[command.Status]connect.Code{
	command.StatusInvalid:     connect.CodeInvalidArgument,
	command.StatusDenied:      connect.CodePermissionDenied,
	command.StatusUnavailable: connect.CodeUnavailable,
	command.StatusExhausted:   connect.CodeResourceExhausted,
	command.StatusExpired:     connect.CodeFailedPrecondition,
	command.StatusReused:      connect.CodeFailedPrecondition,
}

// ConvertRouterError maps anything unclassified to unknown, the only code that promises nothing.
// It drops the error chain, because connect would report a wrapped context error under its own code.
func ConvertRouterError(err error) *connect.Error {
	if failure, isFailure := errors.AsType[*router.Error](err); isFailure {
		if code, found := codesByStatus[failure.Status]; found {
			return newError(code, "%s", failure.Message)
		}
		return newError(connect.CodeUnknown, "%s; resend with request_id %s", failure.Message, failure.RequestID)
	}
	return newError(connect.CodeUnknown, "%v", err)
}

// formatMessage returns the message of err as a protobuf string requires it.
func formatMessage(err *connect.Error) string { return strings.ToValidUTF8(err.Message(), "\ufffd") }

func failCall(call *h2server.Call, err *connect.Error) {
	var details []*anypb.Any
	for _, detail := range err.Details() {
		details = append(details, &anypb.Any{TypeUrl: "type.googleapis.com/" + detail.Type(), Value: detail.Bytes()})
	}
	call.Fail(uint32(err.Code()), formatMessage(err), details...)
}

// rejectUnknownFields does for binary requests what the JSON codec does: a
// condition that a newer client sends must not be ignored.
func rejectUnknownFields(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkUnknownFields(request.Any().(proto.Message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		return next(ctx, request)
	}
}

func checkUnknownFields(request proto.Message) error {
	if unknown := request.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("request has unknown field number %d", number)
	}
	return nil
}
