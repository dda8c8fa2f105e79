package dataapi

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestCompressedStreamMessagesAreChargedTheirDecodedSize(t *testing.T) {
	f, key := newFixture(t, security.RoleRead), strings.Repeat("k", 95)
	for _, replica := range f.cluster.ListReplicas(key) {
		replica.SetScript(func(*routertest.Call) {})
	}
	request := &wqkvv1.StreamRequest{Operations: slices.Repeat([]*wqkvv1.StreamOperation{buildGetOperation(0, key)}, maxMessageOperations)}
	for range testBufferBytes>>20 + 1 {
		stream := wqkvv1connect.NewKVStreamClient(f.httpClient, f.url, connect.WithGRPC(), connect.WithSendGzip()).Execute(t.Context())
		requireNoError(t, stream.Send(request))
	}
	routertest.WaitUntil(t, "a message is refused", func() bool { return f.port.GetBufferStats().RefusalCount > 0 })
}
