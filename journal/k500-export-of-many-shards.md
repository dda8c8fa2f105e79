# K500: an export took a round trip for each shard

**Found** by an independent model-run test at the limit of the shard count.

**How it showed.** With 20 ms of delay, the export of 100 keys in 2,400 shards took 57 s, and a backup 18 s. At 6,000 shards an export had not ended after 159 s, and renewed its leases all that time.

**Cause.** An export read one shard at a time, and a backup of seven nodes four. Those limits suit large shards. The read of a small one is only a round trip.

**Fix.** Both commands share `shardWindow`. It starts at the old limit, and admits up to 32 to 64 reads while the latest shards were small enough that all fit in one part per download, which is what a backup had in flight before.
An export's read waits with its first part until the shards before it have ended, so the rows keep their order and need no buffer. The command keeps as many idle connections, since two per node would have meant a handshake for most reads.

| 7 nodes, 2,400 shards, 20 ms, on a busy machine | Before (two runs) | After (three runs) |
|---|---|---|
| `export` | 55.2, 55.4 s | 3.1 to 3.7 s |
| `backup` | 16.2, 16.3 s | 3.0 to 4.4 s |

The other commands that visit every shard already overlap their calls: the steps of a snapshot, the rounds of an import or restore (64), and `scan` (16, which took 12.6 s here). The renewals of a lease still end once its shard is read.

The old and new commands wrote identical exports of 300 and of 8 shards, with accounts and with a prefix. A million rows in 8 shards took 1.5 s before, and 1.5 to 1.8 s after.

**Rejected without a trial.** A fixed limit of 64 would have that many large streams share a slow link, and exceed their idle timeout of 1 s. A limit that follows the reads' durations would fall to its minimum beside one slow node.

**Cost.** Up to 64 connections and decoded parts of about 256 KiB. If large shards follow a run of small ones, up to 64 of them are open once.

**Tests.** `TestReadsOfSmallShardsOverlap`, and those in `shard_window_test.go`.
