# K82: at the disk limit, deletes filled the disk or freed nothing

**Found by** two independent model-run tests of storage.

## The log outgrew its limit

**Symptom.** Below `--min-free-disk`, 18,364 deletes grew the log until flushes waited for space without end. A restart did not help.

**Cause.** The engine counted a batch's 160 bytes, but it takes a block of 4,096, so a limit of 24 MiB meant 600.

**Fix.** The store measures each batch. A limited node also deletes all but three of its up to 32 spare segments, or a log that had itself crossed the limit would never give the space back.

**Tests.** `TestLogSizeCountsWholeBlocks`, `TestReleaseOfSpareSegmentsSurvivesACrashAtEveryOperation`, `TestReleaseOfSpareSegmentsRunsConcurrentlyWithAppend`.

**Cost.** `wqkv_log_bytes` is up to 25 times higher, and a lightly loaded node writes checkpoints that much more often: at most its state once per 128 MiB, or half its state, of log blocks.

## A large shard had no room for its new checkpoint

**Symptom.** With one shard of 114 MiB and 28 MiB free, deleting 60% of the keys freed nothing, and each attempt filled the disk.

**Cause.** A checkpoint is written beside its predecessor.

| Option | Result |
|---|---|
| Delete the old checkpoint first | A power loss then loses the replica, on all nodes at once |
| Add the largest shard to the minimum of free space | Covers the node's own growth, but not another file that takes the space |
| Allocate that space in advance | Chosen |

**Fix.** A node keeps an unnamed file of its largest shard's size plus an eighth, less half of `min-free-disk`, and releases it for a checkpoint that needs it. By default that is nothing below 114 MiB per shard.
A checkpoint that still cannot fit is refused before it writes. **Test:** `TestCheckpointOfLargestShardFitsAfterAnotherFileFillsTheDisk`.

**Cost.** A node with a large shard is limited that much earlier, and `du` does not show the reserve. A disk that another program fills to the last byte still needs space from outside.

**The first version kept the reserve from state copies,** as an independent model-run test found: a lagging replica with room for one more copy of its shard, but not two, never caught up.
They may now use it too (`TestStateCopyMayUseTheDiskReserve`).

## Counting whole blocks made an idle node flush without end

**Found by** an independent model-run test of this fix. With 300 replicas and `--min-log-size 1MiB`, an idle node flushed 48 times a second.

**Cause.** The checkpoint of an unchanged shard only renews its base record. That now counted as a block, which was enough growth to make the next checkpoint due.

| Option | Result |
|---|---|
| Raise the limit to some blocks per replica | Not built. It lengthens the log of a node that lacks space, and peers add blocks when they witness a renewal |
| Replace only base records that precede an applied entry | Chosen; the rule under load stays the same |

**Fix.** A base record is due only if, since its batch, any replica has applied an entry, the limit has changed, or batches without entries have filled half the limit and outnumber the replicas.

**Test.** `TestIdleNodeStopsFlushingAndStillBoundsItsLog`. It first failed with the fix too, which looked like nodes answering each other's flushes; its observation had begun just as the leaders logged one last entry, 10 s after the writes.

**Cost.** None measured. With a limit below a block per replica, a single write still renews every base record once.
