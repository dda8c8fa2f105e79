# K98: `node` commands never ended on a cluster that waits for its restore

**Found by** an independent model-run test of the operator's tools. After `init --for-restore` the moves finished, and the commands printed that 16 shards were not serving.

**Cause.** One field said both that a shard has a leader with a quorum and that it admits clients.

**Fix.** `ShardStatus.leads_quorum` says the first, and the membership calls and `shard show` use it. That was not enough for `shard show`: it locates the leader by a read, which a restoring shard refuses. It then takes the leader from the nodes' reports.

**Test.** `TestNodeIsRemovedBeforeTheRestore`. **Cost:** one API field. Leaders of earlier releases omit it, so their shards still count as not serving.
