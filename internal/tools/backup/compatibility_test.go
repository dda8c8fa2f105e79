package backup

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/testsupport/storetest"
)

func TestRestoreRefusesFormatAboveProtocolVersion(t *testing.T) {
	oldCluster := &placement.Map{ProtocolVersion: protocol.Version2}
	for _, version := range []int{1, 2} {
		requireNoError(t, (&Backup{Manifest: &Manifest{FormatVersion: version}}).checkCompatibility(oldCluster, RestoreOptions{}))
	}
	requireErrorText(t, (&Backup{Manifest: &Manifest{FormatVersion: 3}}).checkCompatibility(oldCluster, RestoreOptions{}), "protocol version 2")
}

func TestRestoreInfersRetentionFromAges(t *testing.T) {
	clusterMap := &placement.Map{ProtocolVersion: protocol.Version3, Settings: placement.Settings{IdempotencyRetention: time.Minute}}
	legacy := &Backup{Manifest: &Manifest{FormatVersion: 3}, shards: []verifiedShard{{}, {recordCount: 1, maxAgeMs: 60_000}}}
	requireNoError(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}))
	legacy.shards[1].maxAgeMs = 61_000
	requireErrorText(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}), "at least 1m1s")
}

func TestRestoreRefusesNewerRecordsInOlderFormat(t *testing.T) {
	const heldAmount = 30
	for _, capturedAmount := range []int64{heldAmount - 1, heldAmount} {
		c := storetest.NewCluster(2)
		payer, merchant := c.FindKey(1, "payer"), c.FindKey(2, "merchant")
		c.PutValue(payer, "100")
		c.PutValue(merchant, "0")
		c.ApplyWrite("order", command.Command{Kind: command.Transfer, Key: []byte(payer), Destination: []byte(merchant), Amount: heldAmount, HoldTimeoutMs: 1000})
		c.ApplyWrite("order", command.Command{Kind: command.Capture, Key: []byte(payer), Amount: capturedAmount})
		sent, _ := c.Stores[0].GetPendingTransfer()
		for _, state := range []string{"in transit", "settled"} {
			parts, view := listParts(c.Stores[0], false), c.Stores[0].OpenView()
			for record := range view.IterateRecords {
				parts[0].Records = append(parts[0].Records, record.EncodeWithoutAge()...)
			}
			view.Release()
			directory, _ := writeBackup(t, true, parts, listParts(c.Stores[1], false))
			opened := openBackup(t, directory)
			opened.Manifest.FormatVersion = 2
			if err := opened.checkCompatibility(&placement.Map{ProtocolVersion: protocol.Version2}, RestoreOptions{}); (err != nil) != (capturedAmount == heldAmount) {
				t.Errorf("a capture of %d that is %s gave the error %v, expected one only for the whole hold", capturedAmount, state, err)
			}
			c.FinishTransfer(sent)
		}
	}
}
