package outcome_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// A restored cluster keeps no outcome under a request ID's timestamp, so only its fence stops a resend from debiting again.
func TestRequestHorizonCoversTransfersInTransit(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"from": 100, "to": 0})
	transfer := kvtest.BuildTransfer("from", "to", 30, 0)
	transfer.RequestID = command.BuildRequestID(command.NewRequestID().UnixMilli()+300_000, 0, 1) // the client's clock is 5 minutes ahead
	c.ExpectOutcome(transfer, "transfer_pending")
	view := c.Shards[0].OpenView()
	defer view.Release()

	restored := kvtest.NewCluster(t, 1, map[string]int64{})
	step := func(step command.RestoreStep, records []byte) {
		restored.ExpectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records}.BuildCommand(), "applied")
	}
	step(command.RestoreBegin, nil)
	restored.ExpectOutcome(command.FenceArguments{HorizonMs: view.GetRequestHorizonMs()}.BuildCommand(), "applied")
	step(command.RestoreRecords, view.Payments.GetTransfers()[0].BuildRecord(false).Encoded)
	step(command.RestoreFinish, nil)
	view.Range(func(key, value []byte, _ uint64) bool {
		restored.ExpectOutcome(kvtest.WithKey("copy", command.Command{Kind: command.Put, Key: key, Value: value}), "applied")
		return true
	})
	restored.DeliverTransfers()
	restored.Execute(transfer)
	restored.DeliverTransfers()
	restored.ExpectValues("from", "70", "to", "30")
}

func TestSecondRestoreCancelsNoIgnoredRequestID(t *testing.T) {
	restoreCluster := func(t *testing.T, fenceMs, ignoredHorizonMs int64) *kvtest.Cluster {
		c := kvtest.NewCluster(t, 1, map[string]int64{})
		for _, request := range []command.Command{
			command.RestoreArguments{BackupID: 1, Step: command.RestoreBegin}.BuildCommand(),
			command.RestoreArguments{BackupID: 1, Step: command.RestoreHorizons, HorizonMs: fenceMs}.BuildCommand(),
			command.FenceArguments{HorizonMs: fenceMs}.BuildCommand(),
			command.RestoreArguments{BackupID: 1, Step: command.RestoreRequestHorizon, HorizonMs: ignoredHorizonMs}.BuildCommand(),
			command.RestoreArguments{BackupID: 1, Step: command.RestoreFinish}.BuildCommand(),
		} {
			c.ExpectOutcome(request, "applied")
		}
		return c
	}
	const maxLead = command.MaxRequestIDLead
	for _, lead := range []time.Duration{maxLead, maxLead + time.Millisecond, maxLead + time.Minute, time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			ignoredHorizonMs := kvtest.StartMs + lead.Milliseconds()
			view := restoreCluster(t, kvtest.StartMs, ignoredHorizonMs).Shards[0].OpenView()
			defer view.Release()
			fenceMs := view.GetRequestHorizonMs() // the earliest time of the second restore
			if lead == maxLead && fenceMs != kvtest.StartMs {
				t.Errorf("the second restore waits for %d ms, expected 0 after an ordinary restore", fenceMs-kvtest.StartMs)
			}
			resolve := command.Command{Kind: command.Resolve, Key: []byte("account"), RequestID: command.BuildRequestID(ignoredHorizonMs-1, 0, 1)}
			restoreCluster(t, fenceMs, 0).ExpectOutcome(resolve, "expired")
		})
	}
}
