# K22: writes were refused although a write quorum had room

**Found by** an independent model-run test of known hangs.

**Symptom.** With two of five nodes at their disk limit and the link between two others cut, the 11 of 16 shards that those two led answered `resource_exhausted` for good. The fifth node reached both.

**Cause.** The planner had an action for a leader with capacity and one for a full shard, but none for a leader that lacks capacity only through its own links.

**Fix.** `planner/capacity.go` predicts each member's capacity as leader from the links that the peers report. A leader without capacity hands over to a better one, and no optional handover goes to a worse one.

**Failed attempt.** The first version compared only votes. If the link is cut first, the leader takes the vote of the node behind it, so the shard later looks full to everybody. A leader that could return that vote now counts as better too.

**Loops.** A leader does not hear the limit of a node that it cannot reach, so with two cut links two leaders can each expect capacity at the other. Repeated handovers for capacity back off, up to 15 s.

**Tests.** `TestLeaderWithoutCapacityHandsOverAcrossCutLink` has every choice of nodes and both orders of the faults. `TestFullShardWithCutLinksSettles` bounds the loop.

**What remains.** A leader hands over only to a voter that it reaches. If several cut links separate it from every better one, it keeps the shard.
That needs six or more replicas. It does not hear those members' limits or links, so stepping down for them would be a guess.

With seven replicas, n1 reaches only n2, n6 and n7, and n2 also n3. When n6 and n7 become limited, n3 reaches four nodes with room, but n1 and n2 only two and three.
On real processes n1 kept its 2 of 32 shards, which refused writes for the 30 s observed. The limit must arrive without a restart, which would take n1's write quorum and so depose it.

**Not built.** n1 could hand over to n2 because n2 reaches a node that n1 does not. But n1 receives the same frames whether n3 has room and reaches n4 and n5, or not.
If not, n2 has the same reason to hand the shard on or back, without end. A fix needs peers to relay the limits and links of third nodes, which changes the frames.

**A wrong diagnosis.** The first script for this remainder showed something else. Its shards had W = 4 and were led by n3 to n5, which reached three nodes with room.
Only the limited n6 and n7 reached four, and a leader stores every write, so the refusal was right. The 2 of 16 shards that did accept writes were [K174](k174-limited-leader-without-successor.md).

**Cost.** None found.
