# K129: a backup omitted the unacknowledged write-offs

**Found by** an independent model-run test of the recovery fixes.

**How it showed.** `recover reset-links` wrote off a transfer of 7,654,321. After a backup and a restore, no command listed it.

**Cause.** The [list](k4-written-off-transfers-were-forgotten.md) was in checkpoints and state copies, but not in the stream that a backup reads.

**Fix.** `ReadShard` sends it, the shard files keep it under their checksums, and `backup`, `restore` and `restore --dry-run` print it. In the manifest it would fail the checksum test of earlier releases.

**The first fix left the list out of the new cluster,** so that cluster's `reset-links` and its backups lacked it. An acknowledgment names a destination shard and a sequence, which collide when a restore merges shards.
A new restore step now gives each entry to its source's shard under a new name: the destination 0, which no link has, and its index in the backup. The name also makes the step idempotent, and keeps two equal transfers apart.

**Tests.** `TestPartsHaveEachUnacknowledgedWriteOffOnce`, `TestBackupListsWriteOffsOfAllShards`, `TestRestoredWriteOffsAreListedOnceUntilAcknowledged`.

**Cost.** One additive protobuf field, `ShardPart.written_off`, and restore step 8 in protocol version 4. A cluster below that version keeps no list, so there `restore` only prints it.
