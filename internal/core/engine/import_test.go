package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// The first BeginImport is delayed until after its resend, the row and a client's write. Every node then restarts,
// one of them from a state copy.
func TestRepeatedImportUndoesNoWriteAfterDelayedBeginAndRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableFrequentCheckpoints)
	beginRun := func(leader quorum.NodeID, arguments command.BeginImportArguments) uint64 {
		state, err := command.DecodeImportRunState(c.ExpectStatus(c.Submit(leader, arguments.BuildCommand()), command.StatusOK).Value)
		if err != nil {
			t.Fatal(err)
		}
		return state.StartVersion
	}
	importRow := func(leader quorum.NodeID, key string, maxVersion uint64, expected command.Reason) {
		row := c.BuildWrite(command.Import)
		row.Key = []byte(key)
		row.Value = []byte("1000")
		row.Import = command.ImportArguments{Overwrite: true, Absent: command.AbsentRefused, MaxVersion: maxVersion}
		if result := c.WaitForResult(c.Submit(leader, row)); !result.Status.IsDefinite() || result.Reason != expected {
			t.Fatalf("the row of %s gave %+v, expected the reason %v", key, result, expected)
		}
	}
	const existingKey, deletedKey = "account/1", "account/2"
	c.Put(1, "5")
	c.Partition(5)
	begin := command.BeginImportArguments{RunID: 7}
	importRow(1, existingKey, beginRun(1, begin), command.ReasonNone)
	c.Put(1, "600")
	beginRun(1, begin)
	for _, write := range []command.Command{c.BuildPut("5"), c.BuildWrite(command.Delete)} {
		write.Key = []byte(deletedKey)
		write.Condition.Overwrite = true
		c.ExpectStatus(c.Submit(1, write), command.StatusOK)
	}
	for range 200 { // the log moves past what node 5 has
		put := c.BuildPut("1")
		put.Key = []byte("other")
		c.ExpectStatus(c.Submit(1, put), command.StatusOK)
	}
	c.Heal()
	c.Advance(settleDelay)
	c.expectEqualReplicas()
	if c.nodes[1].engine.GetStatus().Counters.StateCopiesSent == 0 {
		t.Fatal("node 5 caught up without a state copy")
	}

	nodes := []quorum.NodeID{1, 2, 3, 4, 5}
	for _, id := range nodes {
		c.start(id)
	}
	c.waitForRecovery(nodes...)
	leader := c.WaitForLeader(nodes...)
	begin.IsInspection = true
	startVersion := beginRun(leader, begin)
	importRow(leader, existingKey, startVersion, command.ReasonVersionMismatch)
	importRow(leader, deletedKey, startVersion, command.ReasonPossiblyDeleted)
	c.expectValue("600", leader)

	newRun := command.BeginImportArguments{RunID: begin.RunID, ExpectedStartVersion: startVersion}
	importRow(leader, existingKey, beginRun(leader, newRun), command.ReasonNone)
	c.expectValue("1000", leader)
	c.expectEqualReplicas()
}
