# K109: a limited node checkpointed the same shards without end

**Found by** an independent model-run test of large shard counts.

**Symptom.** Below `min-free-disk`, with 64 merchants among 1,024 shards, a node wrote 7,782 checkpoints in three minutes while its directory grew from 59 to 131 MiB.

**Cause.** A checkpoint counted as oversized if its file exceeded the shard's data by a quarter. The file also has the links, which that measure omits, so it was oversized again after every entry.
Oversized shards always went first, so the oldest shard, which truncation waits for, never had a turn.

**Fix.** The data is compared with its own size at the checkpoint. Rewrites of oversized or damaged checkpoints rotate over the shards and alternate with the oldest, so one that always fails blocks no other.

**Test.** `TestLinksDoNotMakeACheckpointOversized`. **Cost:** none.
