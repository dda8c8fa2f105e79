# K448: an old disk and a first machine hid a write in a reduced table

**Found by** the proof for [planned reboots](k16-planned-reboot.md), which needed the sum of rule C twice. Commit `cc1d362a` has it: on real processes a read missed an acknowledged write, and was refused without the old disk.

1. n5 is dead and has lost its vote, so R = W = 3 of 4. n4 dies too.
2. n3 starts on a second machine, and commits a write with n1 and n2. The silent n4 and the unverified n3 have 2 votes.
3. The first machine of n3 returns with n4 and an old disk of n2. The silent n1 and the unverified n2 have 2 votes, so they serve without the write.

Only two of five members were old, which guarantee 7 covers.

**Cause.** Rule C makes a quorum with unverified members intersect every quorum without any. Two such quorums intersect outside the minority only if their two sums are less than all votes. That follows from W only if the total is odd and W is the lowest possible.
Steps 2 and 3 are mirror images, so one of them must wait.

**Fix.** With an unverified voter, the sum must also be less than half the votes. Exactly half passes if the table's *tie breaker* has replied and is not recovering or is verified. It is the first member without votes, or else the first member.
If both sums are half, both quorums then have the tie breaker, and neither can have an old copy of it. The test that pairs every commit with every later quorum now covers plain rule C too, in seven tables.

**The first version undid a promise.** A crash and reboot beside two dead members of five, and beside a dead zone at seven, waited again, and two tests of the planner failed.
The planner now asks the real rule, and breaks the tie by weight: 2, 2, 2, 1, 0 with W = 5 has the same quorums as 3 of 4, but a dead and a rebooted voter have only 3 of 7.
For a dead zone at seven replicas it takes no vote, and gives the four survivors two each, with W = 7.

**Cost.** After a crash, not after SIGTERM at version 6, these reboots now wait for a dead voter:

- At seven replicas beside a dead zone, [until the votes were rescaled](k463-reboot-beside-dead-zone-of-seven.md).
- In a table with an even total, in the seconds before the planner has broken the tie.
- Several at once, in a table whose W is more than just over half.

At seven replicas, two reboots at once beside two dead members waited too, also after SIGTERM: see [K465](k465-two-reboots-beside-two-dead-members.md).

The guarantee holds once every node runs this release.

## K357: a power loss and a stalled voter in a reduced table

[That wait](observed-voter-in-reduced-table.md) existed because two replaced processes could later pass rule C with the observed voter. That is step 3 again, and now needs the member without a vote.
So from protocol version 6 a commit may observe the stalled voter if that member has flushed it, or is observed too. Requiring its flush failed: its disk is usually the slow one, and each leader stepped down before it.

If that member is dead, the shard has a dead and a stalled member after a power loss, and waits. That is necessary: two replaced processes could later run with both, which looks like one reboot beside one dead voter, and must serve.

**Tests.** `engine/reduced_table_test.go`, `TestCommitBesideStalledVotersMeetsEveryLaterQuorum`, and three mutants.
