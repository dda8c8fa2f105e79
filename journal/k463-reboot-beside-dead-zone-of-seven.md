# K463: a crash beside a dead zone stopped shards of seven replicas

**Found by** an independent model-run test of [the fix for K448](k448-two-recoveries-in-reduced-table.md). A zone with three of seven members dies, and a survivor then crashes and reboots.
With nine real processes and deaths 8 s apart, 3 of 16 shards took no write within 20 s, and commit `cc1d362a` served after 6 s.

**Cause.** The first member that is judged down loses its vote, which leaves 4 of 6. The other two and the rebooted one then have half the votes, and the tie breaker is dead.
No table in which those two keep at most one vote breaks the tie and keeps the zone rule, and a member that is down could gain none.

**Fix.** The votes 3, 3, 3, 3, 2, 2, 0 with R = W = 10 have exactly the same quorums, and the three have only 7 of 16. A change that keeps all quorums relies on no member more than before, so it may raise the votes of one that is down.
The planner proposes that table only if its best other one blocks a reboot. It is an ordinary joint change, and an earlier release accepts the same sets of replies in both tables.

**Cost.** One more vote change per shard, and one when a member returns.

**Tests.** `TestRebootBesideDeadZoneBlocksNoShard` again requires crash reboots in all its cases. The planner's harness, which forbids more votes for a member that is not ready, now exempts a table with the same quorums.
`TestDeadMemberGainsVotesOnlyIfQuorumsStay` and a mutant check that exemption. On real processes all 16 shards take a write after 6 s, also if every second node runs `cc1d362a`.
