# K313: the backup of 32,768 or more shards could not be restored

**Found by** an independent model-run review of the design, and then shown on real processes.

**Symptom.** `backup` and `restore --dry-run` succeeded, and each `restore` failed with "shard 16 has other records of the backup than this run expects".

**Cause.** A restore has two streams for each old shard, and numbered them with 16 bits. The streams of shard 32,768 wrapped to those of the secrets and the transfers, whose cursors the new shard already had.

**Fix.** The number has 21 bits, in the same encoding of at most three bytes. The 65,536 shards that `init` allows need numbers up to 131,073. Lowering that limit was rejected, since existing backups must stay restorable.
[The check of boundaries](independent-check-boundaries.md) had found and fixed this independently. The other decoders of shard numbers in the backup and the restore accept 65,536.

**Cost.** None.

**Test.** `TestEachOfTheMostShardsHasItsOwnStream` restores the files of shards 32,768 and 65,536. The case on real processes, with 32,768 shards, passes. No cluster of 65,536 shards was started.
