package dataapi

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func findMethodOf(request proto.Message) *keyMethod {
	for _, method := range keyMethods {
		if proto.MessageName(method.newRequest()) == proto.MessageName(request) {
			return method
		}
	}
	return nil
}

func TestKeyFieldIsTheKeyOfEachNewWrite(t *testing.T) {
	for _, method := range keyMethods {
		if method.role == security.RoleRead || method.isSettling {
			continue
		}
		if name := method.newRequest().ProtoReflect().Descriptor().Fields().ByNumber(keyField).Name(); name != "key" && name != "from" {
			t.Errorf("field %d of %s is %s, expected key or from", keyField, method.name, name)
		}
	}
	hold := &wqkvv1.HoldRequest{From: "payer", To: "payee", Amount: 1, HoldTimeout: &durationpb.Duration{Seconds: 1}, IdempotencyKey: "1"}
	parsed, err := findMethodOf(hold).parseCommand(hold)
	if key := findKey(mustMarshal(hold)); err != nil || string(key) != string(parsed.Key) {
		t.Errorf("findKey returned %q, and the command has the key %q and the error %v", key, parsed.Key, err)
	}
}

func TestResendOfAnUnknownWriteIsNotRefusedEarly(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	request := &wqkvv1.AddRequest{Key: "account/1", Delta: new(int64(1)), RequestId: command.NewRequestID().String()}
	method := findMethodOf(request)
	if failed := f.service.refuseEncoded(method, mustMarshal(request)); failed == nil || failed.err.Code() != connect.CodeResourceExhausted {
		t.Fatalf("the first attempt got %+v, expected resource_exhausted", failed)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, node := range f.cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			if !call.IsRead() {
				cancel()
			}
		})
	}
	parsed, _ := method.parseCommand(request)
	if result, _ := f.service.config.Router.Do(ctx, &parsed); result.Status != command.StatusUnknown {
		t.Fatalf("the canceled write ended as %v, expected unknown", result.Status)
	}
	if failed := f.service.refuseEncoded(method, mustMarshal(request)); failed != nil {
		t.Errorf("the resend got %v, expected to be left to refuseCommand", failed.err)
	}
}
