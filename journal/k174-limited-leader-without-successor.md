# K174: a limited leader without a successor accepted new data

**Found by** a model-run analysis of the script for [K22](k22-capacity-behind-cut-link.md): 2 of 16 shards accepted writes under a leader that was at its disk limit.

**Symptom.** With five nodes, of which only n5 reaches the others, n5 leads every shard. At its disk limit it applied writes to all 8 shards, so nothing stopped it from exhausting its disk or memory.

**Cause.** A shard had capacity if its leader reached a write quorum without limited members. That the leader stores every write too was left to the handover, which needs an electable successor.

**Fix.** `ComputeShardPolicy` gives a limited node no capacity if every eligible member is down or cannot be elected. It then refuses what a full shard refuses, until its limit ends or a link returns.

**Rejected by reasoning.** Refusing at every limited leader. A connected one hands over at its next tick, and its callers would get `resource_exhausted` in between although a write quorum has room.

**Tests.** `TestLimitedHubRefusesNewData` fails without the fix. `TestLimitedLeaderWithSuccessorRefusesNoWrite` guards against the rejected variant.

| Check | Before | After |
|---|---|---|
| The five processes above, one run each | 8 of 8 writes applied | 8 of 8 refused; all applied 0.6 s after the repair of the links |
| 500 random sets of cut links and limited nodes in the scripted cluster | A limited leader accepted a write in 28 | In none; the other 472 had the same result |
| One limited node under load, with kills, a delay of 300 ms and a full restart; one run each | No write refused | None, also beside four nodes of `6a4e5e2` |

**Cost.** Such a shard refuses writes that it accepted before. Reads, deletes and settling continue.

**What remains.** The links are those that the peers report. A leader with an electable successor accepts writes until that member has caught up.
