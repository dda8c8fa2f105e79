# K348: on small disks, one hot shard stopped all shards

**Found** by an independent model-run test of the limits.

**How it showed.** On five disks of 160 MiB, keyed deposits to one account made every node limited at an archive of 56 MiB. Half of the writes to the other 15 shards were refused, and they still were 30 s after the load.

**Cause.** A shard stopped once the room was below an eighth of its excess, here 6 MiB. But a stopped shard still takes space: its tails become files, each of which also raises the merge reserve. Its merge and its checkpoint are written beside their inputs, and the log grows by segments of 8 MiB.

**Options.** A larger fraction would cost a merchant hundreds of GB of a large disk, to cover a need that does not grow with the archive. A constant margin would stop a slightly larger shard on any small disk.

**Fix.** The margin also has the excess itself, up to what that work can take: 256 MiB for merges, the largest checkpoint, and twice `min-log-size`.

**Cost.** An oversized shard stops up to that much earlier, which is under 0.1% of a terabyte.

**Tests.** `TestOversizedShardRefusesOnlyItsOwnNewData`, and `TestMarginOfLargeShardGrowsByAtMostTheTransientSpace`.

## A merge takes its space twice

On busy CPUs the script still failed in 2 of 14 runs, for 0.2 s. Samples of the disks showed why. The shard stopped with 37 MiB of files and about 30 MiB of room, and a merge then wrote 20 MiB in three parts.
Each part is listed beside the inputs, so it also raises the merge reserve: the refusals named a minimum of 67 MiB, where 53 remained afterwards.

The margin now has twice the excess, with the same upper bound, since the reserve stops growing at 256 MiB. None of 15 runs failed, and the least free space rose from 63 to 91 MiB.
The cost is that the shard stops earlier on a disk below about 1 GiB. `TestOversizedShardRefusesOnlyItsOwnNewData` has a case for it, and the room with which a shard of 1 MiB must accept data rose from 1,300 to 2,300 KiB.
