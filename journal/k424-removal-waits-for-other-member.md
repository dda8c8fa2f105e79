# K424: the removal of a node waited for another member

**Found** by an independent model-run test of the fix of [K420](k420-joiner-overfilled.md).

**How it showed.** `wqkv node replace n5` did not end while n1 was at its disk limit and lacked files, although the successor had every file. Nor did it if a member died during the move.

**Cause.** Since K420, a former member kept its files until every limited or dead member had had the archive. The leader could not tell the successor, for which that is needed, from an old member.
A removal also waited for every shard that lacked copies, even one that had never been on the node.

**Options.**

| Source of the succession | Result |
|---|---|
| The former member or the leader remembers the earlier map | A restart loses it, and a dead former member sends nothing |
| The order of the vote table | A member that returns after a substitute comes last, and hides the successor |
| The members of the last change only | A second change would excuse the first successor before it has the files |
| **For each earlier member, the map has the members that were intended beside it** | Chosen. It needs no pairing of nodes that leave and join at once |

**Fix,** from protocol version 6. Such a *co-member* is excused from a former member's release while it is down or limited. A write quorum must still have every file, so each file has as many copies as before the move.
The leader reports which former members it still needs, and a removal waits only for those shards. `wqkv status` still shows the lack of copies.

**Cost.** One byte per shard and one per earlier member in the map, after the first change of placement.

**What remains.** A change that began below version 6 has no co-members, and waits as before. So does the removal of a former substitute that still has files.
If a member dies before a shard's move and no other node can take its place, the planner drops the dead member and keeps the leaving one, since the shard would otherwise have one working replica less. The command names the dead node, and ends once that is started or replaced.

**Tests.** `TestFormerMemberWaitsOnlyForItsSuccessor` with a mutant, `TestCoMembersExcludeEveryLaterMember` and `TestRemovalWaitsForEveryUncertainShard`.
