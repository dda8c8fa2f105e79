package router

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

// The router refuses the command itself, so no connection tells it of the new map.
func TestRefusedFeatureWorksAfterVersionIsRaised(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, cluster: routertest.NewCluster(t, 7, 4)}
	f.cluster.SetProtocolVersion(protocol.Version2)
	f.router = New(Config{Endpoints: f.cluster.ListEndpoints()})
	t.Cleanup(f.router.Close)
	if _, err := f.router.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	reset := command.LinkReset{}.BuildCommand()
	_, err := f.router.DoOnShard(t.Context(), 1, &reset)
	if failure, isFailure := errors.AsType[*Error](err); !isFailure || failure.Status != command.StatusUnavailable || failure.Refusal != command.RefusalUpgradeIncomplete {
		t.Fatalf("the error is %v, expected the refusal upgrade_incomplete", err)
	}

	f.cluster.SetProtocolVersion(protocol.Version3)
	routertest.WaitUntil(t, "the command is applied", func() bool {
		_, err := f.router.DoOnShard(t.Context(), 1, &reset)
		return err == nil
	})
}
