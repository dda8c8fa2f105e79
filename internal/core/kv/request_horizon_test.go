package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

// A restored cluster keeps no outcome under a request ID's timestamp, so only its fence stops a resend from debiting again.
func TestRequestHorizonCoversTransfersInTransit(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"from": 100, "to": 0})
	transfer := buildTransfer("from", "to", 30, 0)
	transfer.RequestID = command.BuildRequestID(command.NewRequestID().UnixMilli()+300_000, 0, 1) // the client's clock is 5 minutes ahead
	c.expectOutcome(transfer, "transfer_pending")
	view := c.shards[0].OpenView()
	defer view.Release()

	restored := newTestCluster(t, 1, map[string]int64{})
	step := func(step command.RestoreStep, records []byte) {
		restored.expectOutcome(command.Command{Kind: command.Restore, BackupID: 1, RestoreStep: step, Value: records}, "applied")
	}
	step(command.RestoreBegin, nil)
	restored.expectOutcome(command.Command{Kind: command.Fence, HorizonMs: view.GetRequestHorizonMs()}, "applied")
	step(command.RestoreRecords, view.GetTransfers()[0].BuildRecord(false).Encoded)
	step(command.RestoreFinish, nil)
	view.Range(func(key, value []byte, _ uint64) bool {
		restored.expectOutcome(withKey("copy", command.Command{Kind: command.Put, Key: key, Value: value}), "applied")
		return true
	})
	restored.deliverTransfers()
	restored.execute(transfer)
	restored.deliverTransfers()
	restored.expectValues("from", "70", "to", "30")
}
