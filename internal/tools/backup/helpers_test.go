package backup

import (
	"strings"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/storetest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one that contains %q", err, expected)
	}
}

func ignoreProgress(string, float64) {}

// listParts returns one part for the keys and transfers of store, and one for each link. With repeatsProofs they are those of commit 6a4e5e2.
func listParts(store *kv.Store, repeatsProofs bool) []*wqkvv1.ShardPart {
	view := store.OpenView()
	defer view.Release()
	parts := []*wqkvv1.ShardPart{{}}
	view.Range(func(key, value []byte, _ uint64) bool {
		parts[0].Entries = append(parts[0].Entries, &wqkvv1.Entry{Key: string(key), Value: []byte(string(value))})
		return true
	})
	for _, transfer := range view.Payments.GetTransfers() {
		parts[0].Transfers = transfer.AppendTo(parts[0].Transfers)
	}
	for link := range view.Payments.IterateAllLinks {
		var repeated []byte
		if repeatsProofs {
			repeated = append(repeated, parts[len(parts)-1].LinkProofs...)
		}
		parts = append(parts, &wqkvv1.ShardPart{Links: link.AppendTo(nil), LinkProofs: link.AppendProofs(repeated)})
	}
	return parts
}

// writeBackup saves the parts of each shard as Create does, or with isLegacy as commit 6a4e5e2 did.
func writeBackup(t *testing.T, isLegacy bool, shards ...[]*wqkvv1.ShardPart) (directory string, manifest *Manifest) {
	output, err := claimDirectory(t.TempDir())
	requireNoError(t, err)
	defer output.releaseClaim()
	manifest, contents := &Manifest{FormatVersion: 3, Shards: make([]ShardFile, len(shards))}, make([]shardContent, len(shards))
	for index, parts := range shards {
		var allProofs []byte
		manifest.Shards[index], err = output.writeShardFile(buildShardName(index), func(write partVisitor) error {
			for _, part := range parts {
				requireNoError(t, contents[index].addPart(part))
				requireNoError(t, write(&wqkvv1.ShardPart{Entries: part.Entries, Records: part.Records, LinkProofs: part.LinkProofs, WrittenOff: part.WrittenOff}))
				allProofs = append(allProofs, part.LinkProofs...)
			}
			return nil
		})
		if requireNoError(t, err); isLegacy {
			contents[index].transit.Proofs = allProofs
		}
	}
	if !isLegacy {
		manifest.IdempotencyRetention = time.Hour
	}
	requireNoError(t, output.writeTransfers(manifest, contents))
	if isLegacy && len(manifest.InDoubt) > 0 {
		rewriteDoubtedOutcomes(t, output, manifest, contents)
	}
	requireNoError(t, output.commitManifest(manifest))
	return output.path, manifest
}

func openBackup(t *testing.T, directory string) *Backup {
	t.Helper()
	opened, err := Open(t.Context(), directory, ignoreProgress)
	requireNoError(t, err)
	return opened
}

// restoreIntoStore loads the keys and the transfers of b into one shard, and finishes the transfers.
func restoreIntoStore(t *testing.T, b *Backup) *storetest.Cluster {
	c := storetest.NewCluster(1)
	c.ApplyToShard(1, command.RestoreArguments{Step: command.RestoreBegin, BackupID: b.id}.BuildCommand())
	c.ApplyToShard(1, command.RestoreArguments{Step: command.RestoreRecords, BackupID: b.id, Records: buildRecordsPart(b.transfers).Records}.BuildCommand())
	c.ApplyToShard(1, command.RestoreArguments{Step: command.RestoreFinish, BackupID: b.id}.BuildCommand())
	for _, shard := range b.shards {
		requireNoError(t, shard.visitParts(func(part *wqkvv1.ShardPart) error {
			for _, entry := range part.Entries {
				c.PutValue(entry.Key, string(entry.Value))
			}
			return nil
		}))
	}
	view := c.Stores[0].OpenView()
	defer view.Release()
	for _, sent := range view.Payments.GetTransfers() {
		c.FinishTransfer(sent)
	}
	return c
}

// sumShards joins the parts of c's shards, and fails the test if their links disagree.
func sumShards(t *testing.T, c *storetest.Cluster, repeatsProofs bool) *Totals {
	t.Helper()
	contents := make([]shardContent, len(c.Stores))
	for index, store := range c.Stores {
		for _, part := range listParts(store, repeatsProofs) {
			requireNoError(t, contents[index].addPart(part))
		}
	}
	joined, err := joinShards(contents, "", "")
	totals := joined.totals
	requireNoError(t, err)
	return totals
}
