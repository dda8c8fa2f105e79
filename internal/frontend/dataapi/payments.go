package dataapi

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

// legMessage is a Leg, or a request in its short form.
type legMessage interface {
	GetFrom() string
	GetTo() string
	GetAmount() int64
}

func parseLeg(message legMessage) command.Leg {
	return command.Leg{From: []byte(message.GetFrom()), To: []byte(message.GetTo()), Amount: message.GetAmount()}
}

// debitRequest is the request of a Transfer or a Hold.
type debitRequest interface {
	identifiedRequest
	legMessage
	GetLegs() []*wqkvv1.Leg
	GetHoldTimeout() *durationpb.Duration
}

// buildDebit returns a hold if request has a hold_timeout, and otherwise a transfer.
func buildDebit(request debitRequest, minBalance *int64) (command.Command, error) {
	debit, err := completeWrite(command.Command{Kind: command.Transfer}, request)
	var legs []command.Leg
	for _, leg := range request.GetLegs() {
		legs = append(legs, parseLeg(leg))
	}
	if err == nil {
		err = debit.SetPayment(parseLeg(request), legs, minBalance)
	}
	if err == nil && request.GetHoldTimeout() != nil {
		err = debit.SetHoldTimeout(request.GetHoldTimeout().AsDuration())
	}
	return debit, err
}

func buildTransferCommand(request *wqkvv1.TransferRequest) (command.Command, error) {
	if request.HoldTimeout != nil { //nolint:staticcheck // ignoring the deprecated field would deliver the money at once
		return command.Command{}, errors.New("a Transfer has no hold_timeout: call Hold to open a hold")
	}
	return buildDebit(request, request.MinBalance)
}

func buildTransferResponse(result *command.Result) *wqkvv1.TransferResponse {
	return &wqkvv1.TransferResponse{
		Applied: isApplied(result), Reason: result.GetRejection(), FailedLegIndex: uint32(result.GetFailedLegIndex()),
		FromBalance: result.Balance, Version: result.Version, Refunded: result.IsRefunded(),
	}
}

func buildHoldCommand(request *wqkvv1.HoldRequest) (command.Command, error) {
	if request.HoldTimeout == nil {
		return command.Command{}, errors.New("hold_timeout is required")
	}
	return buildDebit(request, request.MinBalance)
}

func buildHoldResponse(result *command.Result) *wqkvv1.HoldResponse {
	return &wqkvv1.HoldResponse{
		Applied: isApplied(result), Reason: result.GetRejection(), FailedLegIndex: uint32(result.GetFailedLegIndex()),
		FromBalance: result.Balance, Version: result.Version,
		ExpiresAt: convertExpiresAt(result),
	}
}

// convertExpiresAt returns nil unless result is that of an open hold.
func convertExpiresAt(result *command.Result) *timestamppb.Timestamp {
	if result.ExpiresAtMs == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMilli(result.ExpiresAtMs))
}

func buildCaptureCommand(request *wqkvv1.CaptureRequest) (command.Command, error) {
	capture, err := buildWrite(command.Capture, request.From, request)
	if err == nil {
		err = capture.SetCapturedAmounts(request.Amount, request.LegAmounts, request.GetCaptureAll())
	}
	if err == nil && request.ExpiresAt != nil {
		err = cmp.Or(request.ExpiresAt.CheckValid(), capture.SetCaptureExpiry(request.ExpiresAt.AsTime()))
	}
	return capture, err
}

func buildCaptureResponse(result *command.Result) *wqkvv1.CaptureResponse {
	return &wqkvv1.CaptureResponse{
		Applied: isApplied(result), Reason: result.GetRejection(), FailedLegIndex: uint32(result.GetFailedLegIndex()),
		FromBalance: result.Balance, Version: result.Version,
	}
}

func buildVoidCommand(request *wqkvv1.VoidRequest) (command.Command, error) {
	return buildWrite(command.Void, request.From, request)
}

func buildVoidResponse(result *command.Result) *wqkvv1.VoidResponse {
	return &wqkvv1.VoidResponse{
		Applied: isApplied(result), Reason: result.GetRejection(), FailedLegIndex: uint32(result.GetFailedLegIndex()),
		FromBalance: result.Balance, Version: result.Version,
	}
}
