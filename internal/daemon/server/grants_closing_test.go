package server

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

func TestClosingNeedsGrantsForEveryLeg(t *testing.T) {
	ctx := t.Context()
	c := startGrantedCluster(t, t.TempDir(), formatGrant("service", "account/", "capture void")+formatGrant("service", "fee/", "transfer_to"))
	admin := c.nodes[0]
	for _, key := range []string{"account/1", "account/2", "fee/1", "bank"} {
		mustCall(t, admin.kv.Put, buildOverwrite(key, "100"))
	}
	store, err := client.New(ctx, client.Config{Endpoints: []string{c.caller.url}, TLS: c.callerTLS, Timeout: waitTimeout})
	requireNoError(t, err)
	defer store.Close()
	openHold := func(idempotencyKey string, payees ...string) {
		request := &wqkvv1.HoldRequest{IdempotencyKey: idempotencyKey, HoldTimeout: durationpb.New(time.Hour)}
		for _, payee := range payees {
			request.Legs = append(request.Legs, &wqkvv1.Leg{From: "account/1", To: payee, Amount: 1})
		}
		if response := mustCall(t, admin.kv.Hold, request); !response.Applied {
			t.Fatalf("the hold gave %v, expected it to apply", response)
		}
	}

	for idempotencyKey, payees := range map[string][]string{"one leg": {"bank"}, "two legs": {"account/2", "bank"}} {
		openHold(idempotencyKey, payees...)
		capture := &wqkvv1.CaptureRequest{From: "account/1", IdempotencyKey: idempotencyKey, CaptureAll: new(true)}
		void := &wqkvv1.VoidRequest{From: "account/1", IdempotencyKey: idempotencyKey}
		expectCallError(t, c.caller.kv.Capture, capture, connect.CodePermissionDenied, "no grant for leg")
		expectCallError(t, c.caller.kv.Void, void, connect.CodePermissionDenied, "no grant for leg")
		expectCallError(t, c.caller.kv.Resolve, &wqkvv1.ResolveRequest{Write: &wqkvv1.ResolveRequest_Capture{Capture: capture}}, connect.CodePermissionDenied, "no grant for leg")
		_, captureErr := store.Capture(ctx, client.CaptureRequest{From: "account/1", IdempotencyKey: idempotencyKey, CaptureAll: true})
		_, voidErr := store.Void(ctx, client.VoidRequest{From: "account/1", IdempotencyKey: idempotencyKey})
		if !errors.Is(captureErr, client.ErrPermissionDenied) || !errors.Is(voidErr, client.ErrPermissionDenied) {
			t.Errorf("%s: the Go client's Capture gave %v and its Void %v, expected ErrPermissionDenied", idempotencyKey, captureErr, voidErr)
		}
		if response := mustCall(t, admin.kv.Capture, capture); !response.Applied {
			t.Errorf("%s: the admin's Capture gave %v, expected the hold to be open and not canceled", idempotencyKey, response)
		}
	}

	openHold("captured", "account/2", "fee/1")
	if result, err := store.Capture(ctx, client.CaptureRequest{From: "account/1", IdempotencyKey: "captured", CaptureAll: true}); err != nil || !result.Applied {
		t.Errorf("the Capture within the grants gave %+v, error %v", result, err)
	}
	openHold("voided", "fee/1")
	if response := mustCall(t, c.caller.kv.Void, &wqkvv1.VoidRequest{From: "account/1", IdempotencyKey: "voided"}); !response.Applied {
		t.Errorf("the Void within the grants gave %v", response)
	}
	if balances := scanKeys(t, admin, ""); balances["account/1"] != "95" || balances["account/2"] != "102" || balances["fee/1"] != "101" || balances["bank"] != "102" {
		t.Errorf("the balances are %v, expected 95, 102, 101 and 102", balances)
	}
}
