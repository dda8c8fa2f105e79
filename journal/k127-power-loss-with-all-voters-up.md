# Shards stopped after a power loss although every voter had returned

**Found by** an independent model-run test of the [fix for old disks](k2-old-disks.md), which caused it: with all disks unverified, one coordinator needed a flushed reply from every voter.

**A cut link after a power loss.** With all five nodes back, an election needs every vote. If n1 had the longest log and did not reach n2, it could not win and refused everyone else: 2 of 10 shards stopped.
Now a voter that waits for a silent one attaches the missing entries to its refusal of a pre-vote. The candidate takes them only if they extend its log. Truncating for a voter, or a state copy from one, was not attempted,
so the wait remains if every member that reaches all voters has a conflicting or compacted tail.

**A stalled disk after a power loss.** Its vote needs a flush, so it blocked like a dead voter, as did one that could not store a state copy. I had taken that for the necessary cost, and changed a test to fit.
But such a voter knows what its disk has. After 1 s it now also sends each reply unflushed, which needs version 4. If every voter that did not accept is *observed* in that way, rule C allows for one old disk, as it did before:
thresholds are still reached by flushed replies alone, and no write can hide, since every voter has replied. Two limits were found on paper:

- A leader forgets its observations when any member restarts. The observed voter may since have elected another leader with two members that then forgot it.
- Only a voter that is itself unverified or has lost state is observed. Any other could answer reads together with two replaced processes. So two reboots beside a stalled voter that did not reboot still wait.

**Tests.** `replica/log_sharing_test.go` and `observation_test.go`, six mutants, and two faults of the simulator.

## Remainders of that fix

Two more independent model-run tests and the simulator found five.

| Case | Cause | Fix |
|---|---|---|
| Version 3: 32 of 32 keys stop | An old node would take the unflushed copy for the reply, so none was sent | It travels inside a `Handover` that old nodes ignore |
| A cut link too: 16 of 32 | The viable candidate yielded to one that could not win. Its delays were multiples of the stalled flush, and each pause restarted its silence timer | An unflushed reply makes its sender silent at once. Timers omit a member that the quorum can do without, and a yield no longer ends the run of a faulty member |
| Outage seeds 500000, 500072, 500716, 501304, 501760, 502940 | By two traces: the stalled voter granted the pre-vote, which needs no flush and reset its timer, and the vote was not won before the ballot ended | The same |
| The stalled voter has not rebooted | It could not be observed | It revokes its verification when a coordinator asks, as if it had rebooted. The marker is in memory, so that needs no flush |
| K151: its first flush fails with EIO, 32 of 32 | A replica with a failed disk ignored votes and appends | It sends the unflushed replies alone |

Observing a verified voter without the revocation is a mutant: after its restart it forms a quorum with the first machines of two moved disks.

**Wrong guess.** That early replies alone would do. They made the quorum available within a second, but nobody campaigned for 4 to 9 s, because each rank still waited twice the stalled latency.

**Tests.** `engine/late_voter_test.go`, two mutants, and a fault of the simulator on every 40th seed from 100,000 on. On real processes all 32 keys accept writes at version 3, with the cut link, and after EIO.

**Cost.** While a recovery is late, replicas send their replies twice. A voter that has revoked its verification counts as rebooted until it has recovered.

**Limits.** A stalled voter beside a dead, lost or second stalled one still counts as dead, as in commit 6a4e5e2; I did not prove that necessary. A stalled voter that runs an older release sends nothing early.
`trust-disks` on an observed voter, before it has stored the log, let it form that quorum with two old disks again, until [trust was scoped](k205-trusted-observed-voter.md).

## Is the wait beside a second faulty voter necessary?

Five replicas have R = W = 3, n1 has rebooted, and n2 and n3 are healthy.

| n4 and n5 | First guess, on paper |
|---|---|
| n4 is stalled and has rebooted, n5 is dead | Necessary. The same replies arrive if n1 and n4 have old disks, and only n5 has a write that the three acknowledged |
| n4 is stalled and has revoked its verification, n5 is dead | Not necessary, but the reply does not tell this from the first row. It would need a new flag, which a rolling upgrade must gate |
| Both are stalled and observed | Probably not necessary with equal votes. Every voter has replied, so no earlier write hides. A quorum of a replaced n1 with n4 and n5 needs rule C, which fails for two absent members and an unverified one |

The last argument fails if the rebooted member has more votes than the observed ones, and `trust-disks` on both observed voters would complete that quorum with one replaced process instead of two.

**Failed attempt.** Rule C stopped counting observed voters as absent, which for the last two rows is what the flag and the new condition would do. On real processes both scripts then passed, with 32 of 32 keys. But it loses a write:

1. The rebooted node is a second machine of n3. It commits a write with n1 and n2, beside the observed n4 and the observed or dead n5.
2. All stop. n4 and n5 reboot, and the operator vouches for their disks, which is true.
3. The first machine of n3 returns with its disk and marker. The three serve without the write.

At step 1 a second machine looks like a reboot. At step 2, n4 has no record of its revocation, since its disk was stalled and its marker is gone. At step 3 the three have the state of a history without step 1, in which they must serve.
So the guesses were wrong: the wait is necessary while one old disk must cause no loss. `TestTrustedDisksBesideOneDiskThatRanElsewhereHideNoWrite` has both rows, and the attempt was its mutant. The wait stays.

**Since [trust counts only within one command](k205-trusted-observed-voter.md),** step 3 no longer serves, so this counterexample is gone for the last two rows. Both are [now fixed](k127-two-faulty-voters.md).
The first row still needs the wait, and `TestObservedOldDiskBesideDeadVoterHidesNoWrite` now catches the mutant.
