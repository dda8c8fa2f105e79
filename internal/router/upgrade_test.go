package router

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

func startRouterAt(t *testing.T, version protocol.Version) (*routertest.Cluster, *Router) {
	cluster := routertest.NewCluster(t, 7, 4)
	cluster.SetProtocolVersion(version)
	router := New(Config{Endpoints: cluster.ListEndpoints()})
	t.Cleanup(router.Close)
	if _, err := router.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster, router
}

func buildKeyedCapture(t *testing.T) command.Command {
	capture := command.Command{Kind: command.Capture, Key: []byte("key")}
	if err := capture.SetIdempotencyKey("order"); err != nil {
		t.Fatal(err)
	}
	return capture
}

// The router refuses the command itself, so no connection tells it of the new map.
func TestRefusedFeatureWorksAfterVersionIsRaised(t *testing.T) {
	t.Parallel()
	cluster, router := startRouterAt(t, protocol.Version4)
	capture := buildKeyedCapture(t)
	capture.Capture.SentAtMs = 1
	_, err := router.Do(t.Context(), &capture)
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Status != command.StatusUnavailable || failure.Refusal != command.RefusalUpgradeIncomplete {
		t.Fatalf("the error is %v, expected the refusal upgrade_incomplete", err)
	}

	cluster.SetProtocolVersion(protocol.Version5)
	routertest.WaitUntil(t, "the command is applied", func() bool {
		_, err := router.Do(t.Context(), &capture)
		return err == nil
	})
}

func TestCaptureCarriesWallClockFromVersion5(t *testing.T) {
	t.Parallel()
	for version := protocol.Oldest; version <= protocol.Latest; version++ {
		cluster, router := startRouterAt(t, version)
		var sentAtMs atomic.Int64
		for _, node := range cluster.ListNodes() {
			node.SetScript(func(call *routertest.Call) {
				var request command.Command
				if err := request.Decode(call.Request.Body); err != nil {
					t.Error(err)
				}
				if request.Kind == command.Capture { // a slow dial also causes probes
					sentAtMs.Store(request.Capture.SentAtMs)
				}
				call.Reply(command.Result{})
			})
		}
		minMs := time.Now().UnixMilli()
		if _, err := router.Do(t.Context(), new(buildKeyedCapture(t))); err != nil {
			t.Fatal(err)
		}
		maxMs := time.Now().UnixMilli()
		if version < protocol.Version5 {
			minMs, maxMs = 0, 0
		}
		if actualMs := sentAtMs.Load(); actualMs < minMs || actualMs > maxMs {
			t.Errorf("at version %d the Capture has the time %d, expected %d to %d", version, actualMs, minMs, maxMs)
		}
	}
}
