package dataapi

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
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
	failure, isFailure := errors.AsType[*router.Error](err)
	if !isFailure {
		return newError(connect.CodeUnknown, "%v", err)
	}
	code, isRefusal := codesByStatus[failure.Status]
	message, effect := failure.Message, "none"
	if !isRefusal {
		advice := "; resend it unchanged"
		if failure.RequestID != (command.RequestID{}) {
			advice = "; resend with request_id " + failure.RequestID.String() + ", or call Resolve"
		}
		code, message, effect = connect.CodeUnknown, message+advice, "unknown"
	}
	converted := newError(code, "%s", message)
	// The node knows only this attempt, so the detail claims nothing about the write.
	info := &errdetails.ErrorInfo{
		Domain: errorDomain, Reason: strings.ToUpper(command.GetCause(failure.Status, failure.Refusal)), Metadata: map[string]string{"attempt_effect": effect},
	}
	detail, _ := connect.NewErrorDetail(info) // fails only for invalid UTF-8
	converted.AddDetail(detail)
	return converted
}

// errorDomain marks an error as the store's, as opposed to a library's or a proxy's with the same code.
const errorDomain = "wqkv"

func newInvalidError(format string, arguments ...any) *connect.Error {
	return ConvertRouterError(&router.Error{Status: command.StatusInvalid, Message: fmt.Sprintf(format, arguments...)})
}

func newDeniedError(format string, arguments ...any) *connect.Error {
	return ConvertRouterError(&router.Error{Status: command.StatusDenied, Message: fmt.Sprintf(format, arguments...)})
}

func newOverloadError(format string, arguments ...any) *connect.Error {
	message := "overloaded: " + fmt.Sprintf(format, arguments...)
	return ConvertRouterError(&router.Error{Status: command.StatusExhausted, Refusal: command.RefusalOverload, Message: message})
}

// getReason returns the reason of the error's ErrorInfo, or "".
func getReason(err *connect.Error) string {
	for _, detail := range err.Details() {
		value, _ := detail.Value() // nil if its type is unknown
		if info, isInfo := value.(*errdetails.ErrorInfo); isInfo {
			return info.Reason
		}
	}
	return ""
}

// formatMessage returns the message of err as a protobuf string requires it.
func formatMessage(err *connect.Error) string { return strings.ToValidUTF8(err.Message(), "\ufffd") }

func failCall(call *h2server.Call, err *connect.Error) { call.Fail(buildGRPCStatus(err)) }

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
	switch parent := request.(type) {
	case debitRequest:
		for index, leg := range parent.GetLegs() {
			if err := checkUnknownFields(leg); err != nil {
				return fmt.Errorf("legs[%d]: %w", index, err)
			}
		}
	case interface{ GetRules() *wqkvv1.AccountRules }:
		if err := checkUnknownFields(parent.GetRules()); err != nil {
			return fmt.Errorf("rules: %w", err)
		}
	}
	return nil
}
