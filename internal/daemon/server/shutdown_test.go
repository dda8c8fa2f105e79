package server

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestInjectedDelayDoesNotBlockShutdown(t *testing.T) {
	const delay = 15 * time.Second
	victim := initCluster(t, startNodes(t, 5))[0]
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	// The fault also delays its own response.
	_, _ = victim.admin.SetFault(ctx, connect.NewRequest(&wqkvv1.SetFaultRequest{NetworkDelay: durationpb.New(delay)}))
	startTime := time.Now()
	if victim.stop(); time.Since(startTime) > delay*2/3 {
		t.Errorf("shutdown took %v, expected it not to wait for the delay of %v", time.Since(startTime), delay)
	}
}
