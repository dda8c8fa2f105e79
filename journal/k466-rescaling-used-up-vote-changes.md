# K466: rescaled votes used up a shard's changes

**Found by** an independent model-run test of the fixes for [K463](k463-reboot-beside-dead-zone-of-seven.md) and [K465](k465-two-reboots-beside-two-dead-members.md).
It ran the planner's harness of this commit and of `cc1d362a` through the same 600 sequences of deaths, slowness and returns, in 13 layouts of 5 to 7 replicas. For each table it compared the fewest reboots and deaths that block the shard.

**How it showed.** On five real processes, n5 is dead while n4 pauses for 4 s. Both return, and n3 dies. Two others then reboot at once.
12 of 16 shards took no write within 20 s, also after SIGTERM. With `cc1d362a`, or without the pause, all served at once.

**Cause.** Since [K448](k448-two-recoveries-in-reduced-table.md), a second faulty member makes the planner rescale the votes, here to 2, 2, 2, 1, 0, and its return reversed that.
Both counted toward the four changes in five minutes. With those used up, n3 kept its vote. A node that turns 800 ms slow did the same, since it is judged down at first.

**Fix.** A change that keeps all quorums adds no penalty, unless it returns to equal votes. The planner also keeps such a table while a member without votes is absent, whose return replaces the table anyway.

**Rejected.** To exempt the reversal too. A flapping node would then cause two changes per fault without a bound.

**Result.** The script's shards serve at once. The sequences with a worse table than in `cc1d362a` are now of two kinds:

- Two reboots at once beside three dead members of seven, of which one has a vote. That wait is necessary: the two first machines could later run with the third dead member and one old disk, which looks like a single reboot.
- One shard in one sequence kept a dead substitute for longer.

**Cost.** None measured. No rule of the quorums and no format changes.

**Tests.** `TestRescalingDoesNotDelayNextDemotion`, and two mutants.
