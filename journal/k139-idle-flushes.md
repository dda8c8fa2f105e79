# K139: a few entries keep a node with a small log flushing

**Found** by independent model-run tests of the fix of [K82](k82-disk-limit.md), which caused it. With 300 replicas, `--min-log-size 1MiB` and one open hold, a node flushed 49 times a second, against 1.4 on 6a4e5e2. At 8 MiB it did not.

**Cause.** The log now counts whole blocks. Base records were renewed one per batch, so each took a block, together they exceeded the limit, and renewing them never shortened the log.

**First attempt.** Renewing them only after new entries stopped the flushes of a wholly idle node. But each `Advance` of a hold is such an entry, and started another round.

**Fix.** The base records of unchanged shards share a batch, up to 64 KiB or a quarter of the limit. Another round needs entries of a quarter of the limit and of 64 bytes per replica, not one entry.

**Failed.** Renewing 128 at once whatever the limit, or also above the limit, broke the bound of `TestIdleNodeStopsFlushingAndStillBoundsItsLog`: old and new records coexist until the truncation.

**Test.** `TestRareEntriesCauseFewFlushesBesideManyReplicas`.

**Cost.** The log can grow by a quarter of its limit before the next round.
