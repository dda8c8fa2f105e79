# K129: a backup omitted the unacknowledged write-offs

**Found by** an independent model-run test of the recovery fixes.

**How it showed.** `recover reset-links` wrote off a transfer of 7,654,321. After a backup and a restore, no command listed it.

**Cause.** The [list](k4-written-off-transfers-were-forgotten.md) was in checkpoints and state copies, but not in the stream that a backup reads.

**Fix.** `ReadShard` sends it, the shard files keep it under their checksums, and `backup`, `restore` and `restore --dry-run` print it. In the manifest it would fail the checksum test of earlier releases.

**What remains.** The list is not loaded into the new cluster, so that cluster's `reset-links` and its backups lack it. Loading it needs a new restore step,
and new names for the entries: an acknowledgment names a destination shard and a sequence, which collide when a restore merges shards.

**Tests.** `TestPartsHaveEachUnacknowledgedWriteOffOnce`, `TestBackupListsWriteOffsOfAllShards`.

**Cost.** One additive protobuf field, `ShardPart.written_off`.
