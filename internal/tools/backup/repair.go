package backup

import (
	"math/big"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/migrate"
)

// beginRepair returns nil unless b, whose transfers are read, has unmatched links and is from commit 6a4e5e2.
func (b *Backup) beginRepair() *migrate.UnmatchedBackup {
	unmatched := b.Manifest.Unmatched
	if unmatched == nil || b.Manifest.IdempotencyRetention != 0 {
		return nil
	}
	repair := &migrate.UnmatchedBackup{Transfers: b.transfers, Links: unmatched.Links, LinkCount: unmatched.LinkCount, Total: unmatched.LinkMismatch}
	repair.BeginShards(len(b.shards))
	return repair
}

func addRepairEvidence(repair *migrate.UnmatchedBackup, shardIndex int, part *wqkvv1.ShardPart) {
	repair.AddProofs(shardIndex, part.LinkProofs)
	for _, entry := range part.Entries {
		repair.AddKey(shardIndex, entry.Key, entry.Value)
	}
}

// finishRepair corrects the transfers and the manifest.
func (b *Backup) finishRepair(repair *migrate.UnmatchedBackup) {
	duplicates, misreadCount := repair.RepairTransfers()
	b.Manifest.Unmatched.MisreadCount = misreadCount
	for _, duplicate := range duplicates {
		b.Manifest.InDoubt = append(b.Manifest.InDoubt, describeTransfer(duplicate))
		b.Manifest.Totals.subtractInTransit(duplicate.Amount)
	}
	if len(duplicates) > 0 {
		b.id = computeBackupID(b.Manifest.Checksum + " repaired") // a restore that commit 6a4e5e2 began may have the duplicates
	}
}

func (t *Totals) subtractInTransit(amount int64) {
	for _, total := range []*string{&t.InTransit, &t.Sum} {
		if value, isInteger := new(big.Int).SetString(*total, 10); isInteger {
			*total = value.Sub(value, big.NewInt(amount)).String()
		}
	}
}
