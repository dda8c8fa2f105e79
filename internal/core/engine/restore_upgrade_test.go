package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func TestShardRestoredBeforeUpgradeCancelsNoLostWrite(t *testing.T) {
	c := createCluster(t)
	upgraded := *c.clusterMap
	upgraded.Version++
	c.clusterMap.ProtocolVersion = protocol.Version3
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	restoredAtMs := c.getUnixMs()
	fence := command.Command{Kind: command.Fence, HorizonMs: restoredAtMs, VersionFloor: uint64(restoredAtMs) * 1000}
	for _, step := range []command.Command{buildRestoreStep(command.RestoreBegin), fence, buildRestoreStep(command.RestoreFinish)} {
		c.ExpectStatus(c.Submit(1, step), command.StatusOK)
	}
	c.clusterMap = &upgraded
	c.sendMap(allNodes...)
	for _, test := range []struct {
		leadMs   int64
		expected string
	}{{599_000, "expired"}, {600_010, "canceled"}} {
		c.Advance(100 * time.Millisecond)
		resolve := command.Command{Kind: command.Resolve, Key: []byte("key"), RequestID: command.BuildRequestID(restoredAtMs+test.leadMs, 0, 1)}
		if result := c.WaitForResult(c.Submit(1, resolve)); result.GetResolveOutcome() != test.expected {
			t.Errorf("Resolve of a request ID from %d ms after the restore returned %+v, expected %s", test.leadMs, result, test.expected)
		}
	}
	c.expectEqualReplicas()
}
