package router

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

// The router refuses these writes itself, so no connection tells it of the new map.
func TestRefusedFeatureWorksAfterVersionIsRaised(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, cluster: routertest.NewCluster(t, 7, 4)}
	f.cluster.SetProtocolVersion(protocol.Version1)
	f.router = New(Config{Endpoints: f.cluster.ListEndpoints()})
	t.Cleanup(f.router.Close)
	add := buildAdd(testKey)
	if err := add.SetIdempotencyKey("order-1"); err != nil {
		t.Fatal(err)
	}
	if failure := f.expectFailure(add, time.Minute, command.StatusUnavailable); failure.Refusal != command.RefusalUpgradeIncomplete {
		t.Fatalf("the refusal is %v, expected upgrade_incomplete", failure.Refusal)
	}

	f.cluster.SetProtocolVersion(protocol.Version2)
	routertest.WaitUntil(t, "the write is applied", func() bool {
		_, err := f.router.Do(t.Context(), add)
		return err == nil
	})
	f.expectBalance("1")
}
