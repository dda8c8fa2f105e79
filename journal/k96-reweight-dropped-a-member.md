# K96: `shard reweight` dropped an omitted member, which was never rebuilt

**Found by** an independent model-run test of the operator's tools. After a reweight that listed the five live members, the shard kept five replicas beside two spare nodes.

**Cause.** The leader refused added members, and not missing ones. The planner sought a substitute only for a member in the table. A reweight from a stale list could also cancel a join.

**Fix.** The leader refuses the list and names the member. A table that is already short gets a substitute as soon as its intended member is faulty or has no room.

**Tests.** `TestReweightRefusesOmittedMember`, `TestTableWithoutItsDeadMemberGetsASubstitute`.

**Cost.** A reweight that races with a join is refused, and must be repeated with the new members.
