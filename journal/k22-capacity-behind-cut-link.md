# K22: writes were refused although a write quorum had room

**Found by** an independent model-run test of known hangs.

**Symptom.** With two of five nodes at their disk limit and the link between two others cut, the 11 of 16 shards that those two led answered `resource_exhausted` for good. The fifth node reached both.

**Cause.** The planner had an action for a leader with capacity and one for a full shard, but none for a leader that lacks capacity only through its own links.

**Fix.** `planner/capacity.go` predicts each member's capacity as leader from the links that the peers report. A leader without capacity hands over to a better one, and no optional handover goes to a worse one.

**Failed attempt.** The first version compared only votes. If the link is cut first, the leader takes the vote of the node behind it, so the shard later looks full to everybody. A leader that could return that vote now counts as better too.

**Loops.** A leader does not hear the limit of a node that it cannot reach, so with two cut links two leaders can each expect capacity at the other. Repeated handovers for capacity back off, up to 15 s.

**Tests.** `TestLeaderWithoutCapacityHandsOverAcrossCutLink` has every choice of nodes and both orders of the faults. `TestFullShardWithCutLinksSettles` bounds the loop.

**A better leader two links away.** With seven replicas, n1 reaches only n2, n6 and n7, and n2 also n3. When n6 and n7 become limited, n3 reaches four nodes with room, but n1 and n2 only two and three.
On real processes n1 kept its 2 of 32 shards, which refused writes for the 30 s observed. The limit must arrive without a restart, which would take n1's write quorum and so depose it.

Now a leader without a better member in reach hands over to one that reaches a member that may be better, by the same prediction and with the same backoff. All 32 shards then accept writes.
The first version asked that the distant member have votes. It passed on real processes, but not in the simulator, where n1 had taken that vote. The next leader returns it.
`TestLeaderWithoutCapacityHandsOverThroughRelay` has both outcomes.

n1 receives the same frames whether n3 has room and reaches n4 and n5, or not. If not, the shard is handed back and forth, which the backoff bounds. A comparison ran 160 simulated topologies of 5 to 7 replicas, each with a leader that reached a bare majority:

| After 20 s, for one minute | Before | After |
|---|---|---|
| Accepts writes | 75 | 91 |
| Refuses writes, no election | 84 | 63 |
| Refuses writes, 4 or 8 elections | 1 | 6 |

No topology lost its capacity. Those that still refuse were not checked for a leader with capacity; many are full.

**Only limited or slow members link the leader to a better one.** With six replicas, and n1 linked only to two limited nodes, its 9 or 10 of 32 shards refused writes in 3 of 3 runs.
A first attempt let a limited member pass the shard on, and changed nothing. A limited leader hands over to the member with the highest priority, and n1 is the preferred leader.

Now a faulty member is the last choice of a relay, and a limited or slow leader chooses among the successors with the most capacity. A member that the leader does not hear is also assumed to reach those that no peer reaches.
The other design was a leader that abdicates. It was not built: it interrupts the reads of a shard that is really full, and nothing selects the winner of the election.

320 simulated topologies had 6 or 7 replicas, a leader cut off from three, a quarter of the other links cut, and limited or slow members. In 222, some member reached enough members with room.

| After 30 s, for one minute | Before | After |
|---|---|---|
| Of the 222, refuse writes | 88 | 12 |
| Of all, have elections | 7 | 23, at most 12 each |

The first version had 71 and 108 elections in two of them. A limited relay returned the shard within 20 ms, so the planner never saw the end of its term, and counted the backoff from an earlier one.
And the handover that spreads the leaders of full shards went again and again to a member whose election failed. Both now have the backoff, counted from the last such handover.

**What remains.** Those 12 have further cut links beside the leader's three, and 8 of them slow members too. Only one was traced: a slow relay hands back before it has returned the votes of the members with room.
A handover also cannot pass a member that reaches no write quorum itself.

**A wrong diagnosis.** The first script for this remainder showed something else. Its shards had W = 4 and were led by n3 to n5, which reached three nodes with room.
Only the limited n6 and n7 reached four, and a leader stores every write, so the refusal was right. The 2 of 16 shards that did accept writes were [K174](k174-limited-leader-without-successor.md).

**Cost.** A full shard behind several cut links can have 8 to 12 elections per minute instead of none. `TestLeaderWithoutCapacityHandsOverThroughLimitedMember` bounds them.
