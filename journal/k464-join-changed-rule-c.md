# K464: a join by one entry changed rule C

**Found by** an independent model-run test of the fixes for [K127](k127-two-faulty-voters.md) and [K448](k448-two-recoveries-in-reduced-table.md), with a model that pairs every commit with every later quorum.
A scripted schedule gave a stale read. It was not shown on real processes.

**Cause.** A shard without a fast quorum adds members without votes by one entry, since no threshold changes. But a commit beside stalled voters relies on rule C to refuse every later quorum that lacks it.
Such a quorum also lacks the new table, so it has the previous tie breaker and a smaller minority.

1. The votes are 2, 1, 1, 1, 1, and n3 is stalled. n1 and n2 start on second machines, and n6 joins.
2. The commit observes n3, because the first machines and n3 would need the tie breaker n6.
3. They still take n1 for the tie breaker, and serve without the commit.

In the model, 136 of the 503 possible commits in that table are unknown to a later quorum, and none with the fix. So are 90 of 1,987 in the default table of six replicas with three joiners. Five equal votes lose none.

**Fix.** A replica that receives such an entry counts quorums in both tables, as for a joint entry, until its next table or restart. The same voters reach both thresholds, so the join still takes one round trip.
Once the entry has committed in the previous table, no quorum of that table lacks it, so a replica that has applied it may use the new one alone.

**Cost.** Such a join no longer ends a wait of rule C. No format changes, and a leader of an earlier release still counts in one table.

**Rejected.** A joint step for tables with an even total. It misses the larger minority, and costs a slow round trip.

**Tests.** `TestJoinThatChangesTieBreakerHidesNoWrite`, with a mutant. Its first version sent one read, which was refused without the fix. It now polls, and gets the stale value.
