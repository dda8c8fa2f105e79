# K348: on small disks, one hot shard stopped all shards

**Found** by an independent model-run test of the limits.

**How it showed.** On five disks of 160 MiB, keyed deposits to one account made every node limited at an archive of 56 MiB. Half of the writes to the other 15 shards were refused, and they still were 30 s after the load.

**Cause.** A shard stopped once the room was below an eighth of its excess, here 6 MiB. But a stopped shard still takes space: its tails become files, each of which also raises the merge reserve. Its merge and its checkpoint are written beside their inputs, and the log grows by segments of 8 MiB.

**Options.** A larger fraction would cost a merchant hundreds of GB of a large disk, to cover a need that does not grow with the archive. A constant margin would stop a slightly larger shard on any small disk.

**Fix.** The margin also has the excess itself, up to what that work can take: 256 MiB for merges, the largest checkpoint, and twice `min-log-size`.

**Cost.** An oversized shard stops up to that much earlier, which is under 0.1% of a terabyte.

**Tests.** `TestOversizedShardRefusesOnlyItsOwnNewData`, and `TestMarginOfLargeShardGrowsByAtMostTheTransientSpace`.
