# K160: one shard without a replica prevented the salvage of all others

**Found by** an independent model-run test of the runbook, also on 6a4e5e2. Of 32 shards, 29 existed only in the memory of five nodes, and `backup --salvage` saved none.

**Cause.** `PrepareSalvage` returned an error for the first shard of which no replica answered.

**Fix.** Such a shard is saved as empty, and listed in the manifest's `unmatched`. The command warns, and `restore` needs `--accept-unmatched`.
A warning alone would let a later restore, by another operator, drop accounts without a word.

**Test.** `TestSalvageKeepsTheShardsThatHaveAReplica`.

**Cost.** One manifest field, only in such a backup. Released versions refuse it for its checksum.
