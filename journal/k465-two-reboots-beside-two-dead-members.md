# K465: two reboots beside two dead members stopped shards of seven replicas

**Found by** an independent model-run review of [the fix for K463](k463-reboot-beside-dead-zone-of-seven.md), which compared each cost of [K448](k448-two-recoveries-in-reduced-table.md) with commit `cc1d362a`.
Seven nodes are in three zones. Two of the largest zone die, and two others then reboot at once. On real processes 0 of 16 shards took a write within 20 s, also after SIGTERM. That commit served after 6 s.

**Cause.** The zone rule lets only one dead member lose its vote, which leaves 4 of 6. The other and the two rebooted ones have half the votes, and the tie breaker is dead.
The planner considered only a single reboot. So does a node that shuts down beside fewer than a full minority, so it wrote no record.

**Fix.** While several members are down, and fewer than a full minority, the planner also prefers a table that tolerates two reboots. It then finds the rescaled one: 3, 3, 3, 3, 3, 2, 0 with R = W = 10. No rule of the quorums changes.

**Rejected.** Penalizing only a tie. Seven equal votes have none, and wait for another reason, so the planner would have kept them. Maximizing the number of tolerated reboots would change the tables of five and six replicas too.

**Cost.** One more vote change per such shard. If both dead members keep their votes, two reboots wait, as in commit `cc1d362a`.

**Test.** `TestTwoRebootsBesideTwoDeadMembersBlockNoShard`, and a mutant. On real processes all 16 shards take a write after 6 s.
