package payment_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestRestoredWriteOffsAreListedOnceUntilAcknowledged(t *testing.T) {
	c := kvtest.NewCluster(t, 1, nil)
	expected := []command.ReportedTransfer{{Sequence: 0, From: "a", To: "b", Amount: 5}, {Sequence: 1, From: "a", To: "b", Amount: 5}}
	runStep := func(step command.RestoreStep, value []byte) command.Status {
		return c.Shards[0].Execute(command.RestoreArguments{BackupID: 1, Step: step, Records: value}.BuildCommand()).Status
	}
	encoded, other := command.AppendReportedTransfers(nil, expected), command.AppendReportedTransfers(nil, []command.ReportedTransfer{{Sequence: 2}})
	runStep(command.RestoreBegin, nil)
	runStep(command.RestoreWriteOffs, encoded)
	runStep(command.RestoreWriteOffs, encoded)
	if status := runStep(command.RestoreWriteOffs, append(slices.Clone(other), 1)); status != command.StatusInvalid {
		t.Errorf("a truncated list has the status %v, expected invalid", status)
	}
	runStep(command.RestoreFinish, nil)
	runStep(command.RestoreWriteOffs, other)
	c.ReloadShard(0)
	for count, acknowledged := range [][]command.Delivery{nil, {{Sequence: 0}}} {
		if listed := c.SendLinkReset(0, command.LinkReset{KeepsWriteOffs: true, Acknowledged: acknowledged}).WrittenOff; !slices.Equal(listed, expected[count:]) {
			t.Errorf("the shard lists %v, expected %v", listed, expected[count:])
		}
	}
}
