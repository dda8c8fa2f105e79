package dataapi

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router"
)

func TestMultiKeyErrorsHaveTheirReason(t *testing.T) {
	uninitialized := router.New(router.Config{GetMap: func() *placement.Map { return nil }})
	defer uninitialized.Close()
	service := New(Config{Router: uninitialized})
	charge := &responseCharge{budget: &service.responses}
	expectReason := func(call string, err *connect.Error, expected string) {
		if err == nil || getReason(err) != expected {
			t.Errorf("%s returned %v, expected an error with the reason %s", call, err, expected)
		}
	}
	_, err := service.serveBatchGet(t.Context(), &wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{"a"}, router.MaxBatchKeys+1)}, charge)
	expectReason("BatchGet of too many keys", err, "INVALID_ARGUMENT")
	_, err = service.serveBatchGet(t.Context(), &wqkvv1.BatchGetRequest{Keys: []string{"a"}}, charge)
	expectReason("BatchGet before init", err, "NOT_INITIALIZED")
	_, err = service.serveScan(t.Context(), &wqkvv1.ScanRequest{}, charge)
	expectReason("Scan before init", err, "NOT_INITIALIZED")
	charge.reserveBytes(maxBatchValueBytes + 1)
	expectReason("BatchGet of too many bytes", charge.describeRefusal(), "INVALID_ARGUMENT")
}
