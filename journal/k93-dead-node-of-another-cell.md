# K93: `node add` never ended beside a dead node of another cell

**Found by** an independent model-run test at scale. A shard added and removed the dead node every 31 s, and never tried its five healthy intended members.

**Cause.** A node of another cell is no peer, so it looks healthy. Its failed join blocked all joins of the shard for 30 s, its verdict was forgotten after 3 s, and it was the first candidate again.

**Fix.** The backoff is per node, and a node whose join has failed is tried last, among intended members and among substitutes. Without that order, two nodes that each take longer to fail than the backoff lasts would starve a third.
A slow or limited joiner gets the backoff too.

That ended the hang, but the dead node still joined every 31 s, and each cancellation counted toward the limit on table changes. So the leader keeps monitoring a faulty node that a move waits for.
Monitoring every intended member was rejected: when 7 nodes grow to 300, each would have 300 peers. Monitoring also ends when about half of the peers are down, since the node would take itself for isolated.

**Tests.** The cases with several cells in `TestMembershipCommandsConvergeAndKeepTheMargin`, and `TestDeadNodeOfAnotherCellDoesNotJoinRepeatedly`.

**Cost.** Heartbeats to such a node while its fault lasts.
