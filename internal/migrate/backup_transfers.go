package migrate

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
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

// UnmatchedBackup is a backup of commit 6a4e5e2 whose manifest lists unmatched links.
type UnmatchedBackup struct {
	// Transfers are the records of the backup's transfers. RepairTransfers replaces the wrong ones.
	Transfers []kv.Record
	// Links is the start of the list of LinkCount unmatched links, and Total is the sum over all.
	Links     []payment.UnmatchedLink
	LinkCount int
	Total     payment.LinkMismatch

	// suspectKeys are those that a restore might credit a second time.
	suspectKeys map[string]bool
	// shards[i] belongs to shard i+1.
	shards []shardEvidence
}

// shardEvidence is what a shard file says about the transfers to its shard.
type shardEvidence struct {
	// proofs are those of the last part, which repeats all earlier ones.
	proofs []byte
	// hasMisreadProofs means that a part added proofs to repeated ones.
	hasMisreadProofs bool
	// values has those of the shard's suspectKeys.
	values map[string][]byte
}

// BeginShards precedes AddProofs and AddKey, which may run concurrently for different shards.
func (b *UnmatchedBackup) BeginShards(shardCount int) {
	b.suspectKeys = map[string]bool{}
	for _, record := range b.Transfers {
		transfer := record.GetTransfer()
		if transfer != nil {
			b.suspectKeys[string(transfer.To)] = true
		}
	}
	b.shards = make([]shardEvidence, shardCount)
	for index := range b.shards {
		b.shards[index].values = map[string][]byte{}
	}
}

// AddProofs takes the proofs of the next part of the shard file at shardIndex.
func (b *UnmatchedBackup) AddProofs(shardIndex int, proofs []byte) {
	shard := &b.shards[shardIndex]
	if len(shard.proofs) > 0 && len(proofs) > len(shard.proofs) && bytes.HasPrefix(proofs, shard.proofs) {
		shard.hasMisreadProofs = true
	}
	shard.proofs = proofs
}

// HasMisreadProofs reports whether a part of the shard file at shardIndex has repeated earlier proofs.
func (b *UnmatchedBackup) HasMisreadProofs(shardIndex int) bool {
	return b.shards[shardIndex].hasMisreadProofs
}

// AddKey takes a key of the shard file at shardIndex.
func (b *UnmatchedBackup) AddKey(shardIndex int, key string, value []byte) {
	if b.suspectKeys[key] {
		b.shards[shardIndex].values[key] = value
	}
}

// RepairTransfers follows the last part. It returns the transfers that it has removed as already credited,
// and the part of Total.CreditOnlyCount that misread proofs explain.
func (b *UnmatchedBackup) RepairTransfers() (duplicates []*payment.Transfer, misreadCount int) {
	b.expireDoubtedOutcomes()
	return b.removeDuplicateTransfers()
}

func (b *UnmatchedBackup) findShard(keyHash uint64) quorum.ShardID {
	return command.FindDataShard(keyHash, len(b.shards))
}

// expireDoubtedOutcomes covers every unsettled transfer of a shard that has one in doubt: their records do not differ.
func (b *UnmatchedBackup) expireDoubtedOutcomes() {
	unlistedCount := b.Total.InDoubtCount
	isDoubted := map[quorum.ShardID]bool{}
	for _, link := range b.Links {
		unlistedCount -= link.InDoubtCount
		isDoubted[link.Source] = isDoubted[link.Source] || link.InDoubtCount > 0
	}
	for index, record := range b.Transfers {
		if record.GetTransfer() == nil && (unlistedCount > 0 || isDoubted[b.findShard(record.KeyHash)]) {
			b.Transfers[index] = record.ExpireOutcome()
		}
	}
}

func (b *UnmatchedBackup) removeDuplicateTransfers() (duplicates []*payment.Transfer, misreadCount int) {
	isAnswered := b.collectMisreadProofs()
	suspectCounts := map[[2]quorum.ShardID]int{}
	for index, record := range b.Transfers {
		transfer := record.GetTransfer()
		if transfer == nil {
			continue
		}
		source := b.findShard(record.KeyHash)
		destination := b.findShard(command.HashKey(transfer.To))
		shardIndex := int(destination - 1)
		creditOnlyCount := b.getMaxCreditOnlyCount(source, destination)
		if creditOnlyCount == 0 || !b.HasMisreadProofs(shardIndex) {
			continue
		}
		// A misread proof also made a missing answer count.
		link := [2]quorum.ShardID{source, destination}
		suspectCounts[link]++
		if suspectCounts[link] <= creditOnlyCount {
			misreadCount++
		}
		if isAnswered[transfer.ComputeProof()] && transfer.CanCredit(b.shards[shardIndex].values[string(transfer.To)]) {
			b.Transfers[index] = record.ExpireOutcome()
			duplicates = append(duplicates, transfer)
		}
	}
	return duplicates, min(misreadCount, b.Total.CreditOnlyCount)
}

// collectMisreadProofs returns the set of all proofs of the shards whose proofs were misread.
func (b *UnmatchedBackup) collectMisreadProofs() map[uint64]bool {
	found := map[uint64]bool{}
	for _, shard := range b.shards {
		for proofs := shard.proofs; shard.hasMisreadProofs && len(proofs) >= payment.ProofBytes; proofs = proofs[payment.ProofBytes:] {
			found[binary.LittleEndian.Uint64(proofs)] = true
		}
	}
	return found
}

// getMaxCreditOnlyCount returns the link's count, or the total for a link after the end of a truncated list.
func (b *UnmatchedBackup) getMaxCreditOnlyCount(source, destination quorum.ShardID) int {
	index, found := slices.BinarySearchFunc(b.Links, payment.UnmatchedLink{Source: source, Destination: destination}, func(x, y payment.UnmatchedLink) int {
		return cmp.Or(cmp.Compare(x.Source, y.Source), cmp.Compare(x.Destination, y.Destination))
	})
	if found {
		return b.Links[index].CreditOnlyCount
	} else if index == len(b.Links) && b.LinkCount > len(b.Links) {
		return b.Total.CreditOnlyCount
	}
	return 0
}
