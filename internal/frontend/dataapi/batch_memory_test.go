package dataapi

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
)

func TestKeysOfUnfinishedBatchGetsAreBounded(t *testing.T) {
	f := newFixture(t, security.RoleRead)
	large := &wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{strings.Repeat("k", 95)}, 10_000)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // Each call ends at once, and keeps its charge like one whose response is unsent.
	var charges []*responseCharge
	for isRefused := false; !isRefused; {
		if charges = append(charges, &responseCharge{budget: &f.service.responses}); len(charges) > 128 {
			t.Fatal("128 calls with 1 MB of keys each were admitted")
		}
		_, err := f.service.serveBatchGet(ctx, large, charges[len(charges)-1])
		isRefused = err != nil && err.Code() == connect.CodeResourceExhausted
	}
	_, err := f.kv.BatchGet(t.Context(), connect.NewRequest(&wqkvv1.BatchGetRequest{Keys: large.Keys[:100]}))
	requireNoError(t, err)
	charges[0].release()
	_, err = f.kv.BatchGet(t.Context(), connect.NewRequest(large))
	requireNoError(t, err)
}
