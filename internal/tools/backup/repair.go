package backup

// Commit 6a4e5e2 saved two kinds of wrong records of transfers, both only in backups with unmatched links:
//
//   - A transfer in doubt has the outcome "applied", although it may have been refused.
//   - After a part boundary it misread a shard's proofs, and saved transfers that the shard had answered as undelivered.
//
// Its shard files contain the proofs, which identify the second kind. They lack the answers, so a credit
// is inferred from the destination's value, and the backup stays unmatched.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/big"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

// repairEvidence is what a shard file says about the transfers to its shard.
type repairEvidence struct {
	// proofs are those of the last part, which repeats all earlier ones.
	proofs []byte
	// hasMisreadProofs means that a part added proofs to repeated ones.
	hasMisreadProofs  bool
	destinationValues map[string][]byte
}

func (b *Backup) needsRepair() bool {
	return b.Manifest.Unmatched != nil && b.Manifest.IdempotencyRetention == 0
}

// listSuspectDestinations returns the set of the keys that the restore might credit a second time.
func (b *Backup) listSuspectDestinations() map[string]bool {
	destinations := map[string]bool{}
	for _, record := range b.transfers {
		if transfer := record.GetTransfer(); transfer != nil && b.needsRepair() {
			destinations[string(transfer.To)] = true
		}
	}
	return destinations
}

func (e *repairEvidence) collectEvidence(part *wqkvv1.ShardPart, destinations map[string]bool) {
	if len(destinations) == 0 {
		return
	} else if e.destinationValues == nil {
		e.destinationValues = map[string][]byte{}
	}
	e.hasMisreadProofs = e.hasMisreadProofs || len(e.proofs) > 0 && len(part.LinkProofs) > len(e.proofs) && bytes.HasPrefix(part.LinkProofs, e.proofs)
	e.proofs = part.LinkProofs
	for _, entry := range part.Entries {
		if destinations[entry.Key] {
			e.destinationValues[entry.Key] = entry.Value
		}
	}
}

func (b *Backup) repairTransfers() {
	if b.needsRepair() {
		b.expireDoubtedOutcomes()
		b.removeDuplicateTransfers()
	}
}

// expireDoubtedOutcomes covers every unsettled transfer of a shard that has one in doubt: their records do not differ.
func (b *Backup) expireDoubtedOutcomes() {
	unlistedCount, isDoubted := b.Manifest.Unmatched.InDoubtCount, map[quorum.ShardID]bool{}
	for _, link := range b.Manifest.Unmatched.Links {
		unlistedCount -= link.InDoubtCount
		isDoubted[link.Source] = isDoubted[link.Source] || link.InDoubtCount > 0
	}
	for index, record := range b.transfers {
		if record.GetTransfer() == nil && (unlistedCount > 0 || isDoubted[command.FindDataShard(record.KeyHash, len(b.shards))]) {
			b.transfers[index] = record.ExpireOutcome()
		}
	}
}

func (b *Backup) removeDuplicateTransfers() {
	isAnswered := map[uint64]bool{}
	for _, shard := range b.shards {
		for proofs := shard.proofs; shard.hasMisreadProofs && len(proofs) >= payment.ProofBytes; proofs = proofs[payment.ProofBytes:] {
			isAnswered[binary.LittleEndian.Uint64(proofs)] = true
		}
	}
	unmatched, misreadCounts := b.Manifest.Unmatched, map[[2]quorum.ShardID]int{}
	for index, record := range b.transfers {
		transfer := record.GetTransfer()
		if transfer == nil {
			continue
		}
		source, destination := command.FindDataShard(record.KeyHash, len(b.shards)), command.FindDataShard(command.HashKey(transfer.To), len(b.shards))
		link, shard := [2]quorum.ShardID{source, destination}, &b.shards[destination-1]
		creditOnlyCount := unmatched.getMaxCreditOnlyCount(source, destination)
		if creditOnlyCount == 0 || !shard.hasMisreadProofs {
			continue
		} else if misreadCounts[link]++; misreadCounts[link] <= creditOnlyCount { // a misread proof also made a missing answer count
			unmatched.MisreadCount = min(unmatched.MisreadCount+1, unmatched.CreditOnlyCount)
		}
		if isAnswered[transfer.ComputeProof()] && transfer.CanCredit(shard.destinationValues[string(transfer.To)]) {
			b.transfers[index], b.Manifest.InDoubt = record.ExpireOutcome(), append(b.Manifest.InDoubt, describeTransfer(transfer))
			b.Manifest.Totals.subtractInTransit(transfer.Amount)
			b.id = computeBackupID(b.Manifest.Checksum + " repaired") // a restore that commit 6a4e5e2 began may have the duplicates
		}
	}
}

// getMaxCreditOnlyCount returns the link's count, or the total for a link after the end of a truncated list.
func (u *Unmatched) getMaxCreditOnlyCount(source, destination quorum.ShardID) int {
	index, found := slices.BinarySearchFunc(u.Links, payment.UnmatchedLink{Source: source, Destination: destination}, func(a, b payment.UnmatchedLink) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Destination, b.Destination))
	})
	if found {
		return u.Links[index].CreditOnlyCount
	} else if index == len(u.Links) && u.LinkCount > len(u.Links) {
		return u.CreditOnlyCount
	}
	return 0
}

func (t *Totals) subtractInTransit(amount int64) {
	for _, total := range []*string{&t.InTransit, &t.Sum} {
		if value, isInteger := new(big.Int).SetString(*total, 10); isInteger {
			*total = value.Sub(value, big.NewInt(amount)).String()
		}
	}
}
