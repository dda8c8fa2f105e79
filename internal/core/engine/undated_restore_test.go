package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

// A leader below protocol version 4 logged no RestoreHorizons. This one omits them only together with the
// Fence, so the shard's versions date the restore to the start of the Unix time.
func TestShardRestoredWithoutHorizonsCancelsNoLostWrite(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	for _, step := range []command.RestoreStep{command.RestoreBegin, command.RestoreFinish} {
		c.ExpectStatus(c.Submit(1, buildRestoreStep(step)), command.StatusOK)
	}
	for _, test := range []struct {
		requestMs int64
		expected  string
	}{{599_000, "expired"}, {600_010, "canceled"}} {
		resolve := command.Command{Kind: command.Resolve, Key: []byte("key"), RequestID: command.BuildRequestID(test.requestMs, 0, 1)}
		if result := c.WaitForResult(c.Submit(1, resolve)); result.GetResolveOutcome() != test.expected {
			t.Errorf("Resolve of a request ID from %d ms after the restore returned %+v, expected %s", test.requestMs, result, test.expected)
		}
	}
	c.expectEqualReplicas()
}
