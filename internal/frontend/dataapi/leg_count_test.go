package dataapi

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

func TestUnknownFieldInLegOrRulesIsRefused(t *testing.T) {
	leg, rules := &wqkvv1.Leg{}, &wqkvv1.AccountRules{}
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	leg.ProtoReflect().SetUnknown(unknown)
	rules.ProtoReflect().SetUnknown(unknown)
	for _, request := range []proto.Message{
		&wqkvv1.TransferRequest{Legs: []*wqkvv1.Leg{{}, leg}}, &wqkvv1.HoldRequest{Legs: []*wqkvv1.Leg{leg}},
		&wqkvv1.CreateAccountRequest{Rules: rules}, &wqkvv1.UpdateAccountRequest{Rules: rules},
	} {
		err := decodeRequest(mustMarshal(request), request.ProtoReflect().New().Interface())
		if err == nil || !strings.Contains(err.Message(), "unknown field number 99") {
			t.Errorf("%T gave the error %v, expected the unknown field", request, err)
		}
	}
}

func TestLargestPaymentPassesTheCountOfLegs(t *testing.T) {
	request := &wqkvv1.TransferRequest{}
	for range command.MaxLegs {
		request.Legs = append(request.Legs, &wqkvv1.Leg{From: strings.Repeat("a", command.MaxKeyBytes), To: strings.Repeat("[", command.MaxKeyBytes), Amount: 1})
	}
	encoded, err := jsonCodec.Marshal(request)
	if err == nil {
		err = jsonCodec.Unmarshal(encoded, &wqkvv1.TransferRequest{})
	}
	if binaryErr := decodeRequest(mustMarshal(request), &wqkvv1.TransferRequest{}); err != nil || binaryErr != nil {
		t.Errorf("the request gave the errors %v and %v, expected none", err, binaryErr)
	}
}
