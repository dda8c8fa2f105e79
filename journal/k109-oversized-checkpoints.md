# K109: a limited node checkpointed the same shards without end

**Found by** an independent model-run test of large shard counts.

**Symptom.** Below `min-free-disk`, with 64 merchants among 1,024 shards, a node wrote 7,782 checkpoints in three minutes while its directory grew from 59 to 131 MiB.

**Cause.** A checkpoint counted as oversized if its file exceeded the shard's data by a quarter. The file also has the links, which that measure omits, so it was oversized again after every entry.
Oversized shards always went first, so the oldest shard, which truncation waits for, never had a turn.

**Fix.** The data is compared with its own size at the checkpoint. Rewrites of oversized or damaged checkpoints rotate over the shards and alternate with the oldest, so one that always fails blocks no other.

**Test.** `TestLinksDoNotMakeACheckpointOversized`. **Cost:** none.

## The reproduction later failed on its own rounding

It reported a log of 0 MiB in all six samples, a directory of 34 MiB and 15,776 checkpoints. It requires the last sample, in whole MiB, to be less than twice the first, which no log below 1 MiB can satisfy.
With the same load and the same comparison in bytes, it passed in one run: the log stayed between 516,096 and 806,912 bytes, and the directory at 33 to 34 MiB.

The checkpoints remain frequent, about 17,500 per node in three minutes. The reproduction sets `--min-log-size 1MiB`, a limited node divides its limit by eight, each batch counts as a block,
and truncation needs a new base record of each of the 1,024 shards. After the load, each node wrote about one more per shard within 5 s, and none in the next 25 s.
This run had no open hold. Any applied entry makes all base records eligible again, so a steady trickle of entries can keep a node with so small a limit checkpointing.
