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

The script for this remainder shows something else. Its shards have W = 4 and are led by n3 to n5, which reach three nodes with room; n1 and n2 lead none.
Only the limited n6 and n7 reach four, and a leader stores every write. So no leader can take new data without filling a limited node, and the refusal is right.
A handover to a limited member would pass the script, and was rejected for that reason. The 2 of 16 shards that did accept writes were led by n6, which had no electable successor and so grew beyond its limit.

**Cost.** None found.
