package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestScanWaitsOnlyForEntriesThatCanChangeItsKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	expectScanStatus := func(prefix []byte, expected command.Status) {
		t.Helper()
		c.ExpectStatus(c.Submit(1, command.Command{Kind: command.Scan, Key: prefix, Scan: command.ScanArguments{Limit: 10}}), expected)
	}
	c.setDisksStalled(true, 3, 4, 5)
	c.WaitUntil("the leader has an uncommitted entry of its own", func() bool {
		state := c.nodes[1].engine.InspectReplica(dataShard).Inspect()
		return state.Last != state.Committed
	})
	expectScanStatus(nil, command.StatusOK)

	c.setDisksStalled(false, 3, 4, 5)
	c.Advance(settleDelay)
	c.setDisksStalled(true, 3, 4, 5)
	c.Submit(1, c.BuildPut("uncommitted"))
	expectScanStatus([]byte("other/"), command.StatusOK)
	for _, prefix := range [][]byte{nil, scripted.Key[:3], scripted.Key} {
		expectScanStatus(prefix, command.StatusUnavailable)
	}
}
