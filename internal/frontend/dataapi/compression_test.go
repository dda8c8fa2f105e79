package dataapi

import (
	"compress/zlib"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/security"
)

func TestRequestEncodings(t *testing.T) {
	f := newFixture(t, security.RoleRead)
	sendGet := func(encoding, key string) error {
		kv := wqkvv1connect.NewKVClient(f.httpClient, f.url, connect.WithGRPC(), connect.WithSendCompression(encoding), connect.WithAcceptCompression(encoding,
			func() connect.Decompressor { panic("a response is compressed") }, func() connect.Compressor { return zlib.NewWriter(nil) }))
		_, err := kv.Get(t.Context(), connect.NewRequest(&wqkvv1.GetRequest{Key: key}))
		return err
	}
	if err := sendGet("deflate", strings.Repeat("k", 2*MaxRequestBytes)); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "too large") {
		t.Errorf("an oversized deflate request returned %v, expected invalid_argument", err)
	}
	requireNoError(t, sendGet("deflate", "k"))
	refusal, isRefusal := errors.AsType[*connect.Error](sendGet("snappy", "k"))
	if !isRefusal || refusal.Code() != connect.CodeUnimplemented || refusal.Meta()["Grpc-Encoding"] != nil {
		t.Errorf("an unknown encoding returned %v with headers %v, expected unimplemented without grpc-encoding", refusal, refusal.Meta())
	}
}
