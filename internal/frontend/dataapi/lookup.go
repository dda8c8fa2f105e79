package dataapi

import (
	"errors"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

func buildLookupCommand(request *wqkvv1.LookupRequest) (command.Command, error) {
	if request.RequestId == "" && request.IdempotencyKey == "" {
		return command.Command{}, errors.New("request_id and idempotency_key are both empty; expected the identity of the write")
	}
	named, err := buildWrite(command.Resolve, request.Key, request)
	return named.BuildLookup(), err
}

func buildLookupResponse(result *command.Result) *wqkvv1.LookupResponse {
	answer := result.GetLookupAnswer()
	return &wqkvv1.LookupResponse{
		State:          answer.State.String(),
		Reason:         answer.FormatReason(),
		Version:        answer.Version,
		Balance:        answer.Balance,
		FailedLegIndex: uint32(answer.FailedLeg.GetIndex()),
		Refunded:       answer.IsRefunded(),
		ExpiresAt:      convertExpiresAt(result),
	}
}
