package dataapi

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestBatchKeysAreCountedBeforeDecoding(t *testing.T) {
	for _, codec := range []connect.Codec{unaryCodec{}, jsonCodec} {
		for keyCount, expectedCount := range map[int]int{router.MaxBatchKeys: router.MaxBatchKeys, router.MaxBatchKeys + 1: 0} {
			encoded, err := codec.Marshal(&wqkvv1.BatchGetRequest{Keys: make([]string, keyCount)})
			requireNoError(t, err)
			var decoded wqkvv1.BatchGetRequest
			if err := codec.Unmarshal(encoded, &decoded); len(decoded.Keys) != expectedCount || (err == nil) != (expectedCount > 0) {
				t.Errorf("%T decoded %d of %d keys with error %v, expected %d", codec, len(decoded.Keys), keyCount, err, expectedCount)
			}
		}
	}
}

func TestCompressedCallsAreChargedTheirDecodedSize(t *testing.T) {
	for name, protocol := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, security.RoleRead)
			f.setScripts(func(*routertest.Call) {})
			client := wqkvv1connect.NewKVClient(f.httpClient, f.url, protocol, connect.WithSendGzip())
			ctx, cancel := context.WithCancel(t.Context())
			var calls sync.WaitGroup
			defer calls.Wait()
			defer cancel()
			errs := make(chan error, testBufferBytes>>20)
			for range cap(errs) {
				calls.Go(func() {
					_, err := client.BatchGet(ctx, connect.NewRequest(&wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{strings.Repeat("k", 500)}, 2000)}))
					errs <- err
				})
			}
			if err := <-errs; connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), port.ErrUploadRefused.Error()) {
				t.Errorf("the first call ended with %v, expected a refusal of its upload", err)
			}
		})
	}
}

func TestKeyCountErrorHasErrorInfo(t *testing.T) {
	f := newFixture(t, security.RoleRead)
	for name, options := range map[string][]connect.ClientOption{
		"gRPC": {connect.WithGRPC()}, "compressed gRPC": {connect.WithGRPC(), connect.WithSendGzip()}, "Connect": nil, "JSON": {connect.WithProtoJSON()},
	} {
		request := connect.NewRequest(&wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{"k"}, router.MaxBatchKeys+1)})
		_, err := wqkvv1connect.NewKVClient(f.httpClient, f.url, options...).BatchGet(t.Context(), request)
		expected := newInvalidError("keys has 10001 entries; the limit is 10000")
		if actual, _ := errors.AsType[*connect.Error](err); actual == nil || actual.Error() != expected.Error() || getReason(actual) != getReason(expected) {
			t.Errorf("%s: BatchGet returned %v; expected %v with the reason %s", name, err, expected, getReason(expected))
		}
	}
}
