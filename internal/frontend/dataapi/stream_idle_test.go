package dataapi

import (
	"runtime"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func measureLiveHeapBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only demotes the contents of pools.
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func TestIdleStreamRetainsNoRequest(t *testing.T) {
	const streamCount, keyBytes = 40, 1_000_000
	f := newFixture(t, security.RoleRead)
	request := &wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildGetOperation(1, strings.Repeat("k", keyBytes))}}
	initialBytes := measureLiveHeapBytes()
	for range streamCount {
		stream := wqkvv1connect.NewKVStreamClient(f.httpClient, f.url, connect.WithGRPC(), connect.WithSendGzip()).Execute(t.Context())
		requireNoError(t, stream.Send(request))
		_, err := stream.Receive()
		requireNoError(t, err)
	}
	routertest.WaitUntil(t, "the requests are freed", func() bool { return measureLiveHeapBytes() < initialBytes+streamCount*keyBytes/4 })
}
