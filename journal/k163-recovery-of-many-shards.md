# K163: thousands of shards did not start on few CPUs

**Found by** a model-run repeat of the script for [K28](k28-replica-limit.md). With 6 nodes on 3 CPUs, `init` of 18,000 shards took 17 to 23 s at 99b322c. With the later fixes of recovery, 6,710 shards did not serve after 45 s. No release has the bug.

**Cause.** Two new kinds of message grew with the delay that they caused.
Every replica whose recovery was 100 ms late sent a [recovery query](k128-trusted-disk-returns.md) to each member every 200 ms. Each query also made its receiver [send its replies twice](k127-power-loss-with-all-voters-up.md), once before the flush.
Overload makes every recovery late. A node sent 79 MB for 12,000 shards, where 99b322c sent 36 MB for 18,000.

**Wrong guesses.** The renewal of base records, late address checks and handovers for capacity. A build with the last two was as fast as its parent, and a profile pointed to the queries.

**Fix.** A node's replicas share one schedule of 1,000 rounds of queries per second. Each still asks within a third of the recovery timeout, so that a position is reported and relayed before a voter counts as silent.
A verified replica replies twice only if its flushes take 250 ms, or one is overdue. With the schedule alone, a full restart of 18,000 shards was unfinished after 45 s, in one run on busy CPUs.

**Tests.** `TestRecoveryQueriesOfManyShardsShareOneRate`, `TestFastDisksSendNoUnflushedRepliesInLateRecovery`.

**Cost.** With over 200 late replicas on a node, a voter must answer for up to 1.7 s, not 200 ms, to stop a wrongly verified disk.
The remaining queries still cost time near the limit of replicas. In seconds, from one to three runs each on a busy machine:

| Shards | Build | `init` | Full restart | Failover |
|---|---|---|---|---|
| 12,000 | 99b322c | 11 | 8 | 1 |
| 12,000 | Fixed | 13 | 9 | 4 |
| 18,000 | 99b322c | 17 to 23 | 17 | 26 |
| 18,000 | Fixed | 25 to 38 | 18 | 9 |
