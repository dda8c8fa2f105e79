package client

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

func TestRejectedPaymentHasNoValue(t *testing.T) {
	var rejection command.Result
	outcome.First{Reason: command.ReasonBelowMinBalance, FailedLeg: command.NameFailedLeg(1)}.FillResult(&rejection)
	result := buildWriteResult(&rejection, command.Transfer, command.RequestID{})
	if result.FailedLegIndex != 1 || result.Value != nil {
		t.Fatalf("the result is %+v, expected FailedLegIndex 1 and no Value", result)
	}
}
