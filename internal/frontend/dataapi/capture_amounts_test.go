package dataapi

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestEmptyLegAmountsCaptureNothing(t *testing.T) {
	for _, test := range []struct {
		legAmounts  []int64
		capturesAll *bool
		isValid     bool
	}{
		{nil, nil, false}, {[]int64{}, nil, false}, {[]int64{}, new(false), false}, {[]int64{1, 0}, nil, true}, {nil, new(true), true},
	} {
		capture := &wqkvv1.CaptureRequest{From: "alice", IdempotencyKey: "order-1", LegAmounts: test.legAmounts, CaptureAll: test.capturesAll}
		_, captureError := buildCaptureCommand(capture)
		_, resolveError := buildResolveCommand(&wqkvv1.ResolveRequest{Write: &wqkvv1.ResolveRequest_Capture{Capture: capture}})
		if (captureError == nil) != test.isValid || (resolveError == nil) != test.isValid {
			t.Errorf("{%v} gave the error %v, and its Resolve %v, expected valid=%t", capture, captureError, resolveError, test.isValid)
		}
	}
}
