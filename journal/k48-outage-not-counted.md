# An outage of a majority did not count toward a hold's timeout

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** a model-run test of payments, and one that followed its leads.

**Symptoms and causes.**

1. Holds that were acknowledged just before three of five nodes paused got their whole timeout afterward: 6 of the last 100 were captured 7 s late.
   A timeout started at the first `Advance` after the hold, and the outage came between the two.
2. Three nodes were killed for 22 s and one restarted: 8 of 96 holds were captured 13 s late. The restarted leader had never heard the clock's anchor, so it continued
   from the last logged reading, although two running followers knew better.

**Fix 1.** At protocol version 4 the leader writes its upper bound on the clock into the hold's entry. It reads that one iteration after the request's arrival, so it is never early.
An `Advance` precedes the hold unless the log has one from the last 50 ms with a readable anchor. Without it, a restart of all replicas would add the shard's idle time to the timeout.

| Rejected option | Why |
|---|---|
| Log an `Advance` right behind each hold | A message boundary can separate them, and it starts the retention of that iteration's other writes early |
| Answer the hold only after the next `Advance` | Up to 70 ms more, and a read or a `Resolve` still shows the hold earlier |
| Let the hold's entry raise the shard's clock | Under a stream of holds no `Advance` would ever be due, so no key would expire |

**Fix 2.** A leader that has holds and does not know the anchor asks the members for their lower bound on its clock. It logs no `Advance` and no closing until all that are not down have replied, or for 2 s.
A bound counts only for the same anchor: a later anchor may have lost time, and holds that began under it would expire early. A replica that never heard the anchor answers from the time at
which it saw the last reading, less 0.1% for drift.

Gossip of all dead processes' clocks would need no wait, but no node knows which of them a shard still needs. The replies to votes come too early, since the new leader has not yet applied the entry that names the anchor.

**Tests.** `TestOutageRightAfterHoldCountsTowardTimeout`, `TestOutageOfMajorityCountsTowardTimeout`, `TestRestartedLeaderRejectsClosingAfterTimeout`,
`TestIdleTimeBeforeHoldDoesNotExtendItAfterPowerLoss`, two mutants, and the simulator's clock oracle, which now checks the start in each hold.
Two older mutants survived the fix. The test of one now runs at version 3 too. The other can now shorten only the retention of a key, so it has a new test.

**Cost.** A field in a hold's entry and a section in the frame header. A hold waits one iteration. After such a restart, holds and closings wait for a round trip to the slowest member.

## Unreachable survivors

Time was still lost if every replica that kept running was unreachable when the shard resumed. The others then see the same as after a restart of all, and no monotonic clock among them spans the outage.

**Fix 3.** Expiry needs a lower bound on a hold's age, and a capture an upper bound. One clock had served both. Every `Advance` now has the wall time too, and one whose leader never heard the anchor is marked.
If the two clocks have then drifted apart by over 50 ms, the store records a gap for the open holds. The leader refuses their `Capture` as `unavailable` once the wall time is past the timeout,
or is a minute behind the shard's clock, which proves that it was set back. The refusal records nothing, so wrong clocks cost only the time until they are corrected.

| Rejected option | Why |
|---|---|
| Refuse every capture until the absent members answer | A restart beside one dead node would block holds with a week left |
| Expire by the wall time after a gap | Clocks that are ahead after a boot would expire holds early, for good |
| Record a gap only if a member did not answer | A survivor that restarts before the shard resumes answers, and has forgotten the outage |
| Keep the gap in the leader's memory | The next leader can read the new anchor, and would capture |

An independent model-run test then captured 16 of 16 holds late with two slow clocks among four running nodes: I had used the lower median throughout. The log now has the lower one, and the check uses the upper.

**Tests.** `TestSlowMinorityOfWallClocksAdmitsNoLateCapture`, `TestNoHoldIsCapturedLateAfterUncountedOutage`, `TestUncountedOutageRefusesNoTimelyClosing`, `TestFastWallClocksAfterOutageExpireNoHold`, and two mutants.

**Cost.** 7 bytes per `Advance` and section 25, at version 4. Closings wait for one commit after a change of anchor.

## A slow minority that is most of the running nodes

Three of five nodes restarted, two with clocks 55 s slow, and 16 of 16 holds were captured late. The median of the running clocks ignores that the silent nodes may have the right ones.

**Fix 4.** With n nodes, at most f = (n-1)/2 clocks are taken to be wrong. So the true time is at most the (f+1)th earliest clock that answers, or the latest if fewer answer. A `Capture` uses that bound.
With all nodes running it is the median, as before.

**Tests.** `TestSlowMajorityOfRunningClocksAdmitsNoLateCapture`, and a mutant. `TestFastWallClocksAfterOutageExpireNoHold` had required a capture beside one fast clock and two right ones.
Those nodes see what they would see beside two slow clocks after a long outage, so it now requires the refusal, and the capture once the other nodes answer.

**Cost.** On a bare quorum, one fast clock refuses the captures of holds that span a gap, until it is corrected or another node starts.

## A restart without a reboot

**Fix 5.** The kernel's clock spans such an outage. Every 100 ms a node writes its lower bounds on all known process clocks, and its last agreed time, into the marker file on tmpfs, with `CLOCK_BOOTTIME`.
The next process adopts them if the kernel's boot ID and the time namespace's offsets are the same (`engine/inherited_clocks.go`). It then knows what a survivor knows: the outage counts, no gap is recorded, and no wall clock matters.
A process that it hears itself overrides the inherited bound, since that clock may have stopped meanwhile.

| Rejected option | Why |
|---|---|
| Keep the readings in the data directory | Two machines resumed from one image have one boot ID and different clocks, and the write would wait for the disk |
| `CLOCK_MONOTONIC` | A suspension would neither count nor leave a gap |
| A persisted high-water mark of the wall time | The log is one already. It reveals only a step that exceeds the outage, and a step within it admits the same late capture |

**Tests.** `TestHoldExpiresDuringOutageOfAllProcesses` on real processes, `inherited_clocks_test.go` in the engine and the node, and three mutants.

**Cost.** Ten writes of at most 3 KB to tmpfs per second. Such an outage now counts toward `idempotency_retention` too, as one with a survivor always did.

## A fast minority before a power loss

An independent model-run test ran three of five nodes, two of them 55 s fast, and rebooted all. 8 of 8 holds were captured 16 s late: fix 4 had bounded only the end of the gap. Its start was the median of the running clocks.

**Fix 6.** A node intersects its bounds on the wall time while most nodes answer, keeps the result across a restart, and logs the median within it. So it remembers which clocks are right when others stop.
If it never could tell, the `Advance` also has the distance to the lower bound, from which a `Capture` measures the gap.

**Rejected.** To log only the lower bound: one slow clock on a bare quorum would then shorten holds in a backup.

**Tests.** `TestFastMinorityBeforePowerLossAdmitsNoLateCapture`, `TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup`, and a mutant.

**Cost.** Section 26, which exists only after such an `Advance`. If a bare quorum has rebooted with one slow clock, and then loses power again, its holds cannot be captured for that much before their timeout.
A backup at first used the median there, which [lengthened restored holds](k207-backup-lengthened-holds.md).

## Open

It takes a reboot, or a lost marker file, of every replica that answers when the shard resumes. The money of a hold that spans such a gap returns late, unless it is voided.
If all running wall clocks, or most of all, also go back, a capture can be late, and no rule can prevent that:

1. All machines are off for 10 s and boot with right clocks. A hold with 30 s left must be capturable.
2. All are off for 40 s and boot with clocks 30 s slow. The same hold must not be.

The disks, the boot IDs, the kernel's clocks, the wall clocks and all messages are the same in both. Refusing in both would end every hold at every power loss.

## Independent check of the proof

A model-run reading checked that proof, and its extension to one right clock.

| Case after unmeasured time | Verdict |
|---|---|
| All clocks that answer are slow | Holds. The history that must capture has no fault at all, so no design is both safe and usable |
| Exactly one is right | The two histories are equal, but this is a choice and no impossibility: refusing is safe in both. It would let one fast clock block every such `Capture`, and a faulty minority must not stop progress |
| The clocks are slower than the outage was long | Not covered: they are then behind a time that the log has. Only a tolerance for clocks that were fast earlier lets that pass |
| A replica that answers kept running, or restarted without a reboot | Not covered: a monotonic clock spans the outage, so the time must count |
| The caller sends a right time | Not covered: that message differs between the histories |

So the assumption may cover only time that no answering replica has measured, beside fewer than two right clocks and no right caller. The time from a backup to its restore is such time too.
