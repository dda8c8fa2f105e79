# K127: a reboot beside two faulty voters

**Found by** an independent model-run test of [the rule for observed voters](k127-power-loss-with-all-voters-up.md). n1 reboots while the disk of n4 is stalled, and n5 is stalled or dead. Three voters can flush, and 0 of 32 keys took a write.

**Cause.** Rule C counted an observed voter as absent, and observed none beside a dead one.

## What a commit without a stalled voter's flush must ensure

- **Backward:** it has every earlier commit.
- **Forward:** no later quorum lacks it. The danger is a rebooted member that is really a clone: its original looks current, and can later serve with the voters that stored nothing.

The old rule used one sum for both, and an estimate for the second. `blocksLaterQuorums` now tries each minority. An unverified member of it returns as its original, any other as an old disk, and the stalled voters as unverified disks.
The commit counts only if rule C refuses every such set. No other rule accepts one either: rule B and observations need a member that flushed and is outside the minority, rules A and E a threshold that rule C would accept, and rule D one of current disks.

**Two stalled voters.** Every voter has replied, so the backward condition holds as under rule B. The forward one holds with equal votes, even after a power loss of all five. This needs protocol version 5, since the trust of `ef65440` would verify both disks.

**A stalled and a dead voter.** The earlier design was a flag for a voter that was current until it revoked its verification, which would then not be absent. **It loses a write:**

1. A clone of n1 commits with n2 and n3. n4 is observed, but receives no entry. n5 is dead.
2. The original n1, n5 and an old disk of n2 run beside n4, whose flag is still set. That is the mirror image of step 1, so they serve.

So n4 must have the entry, if only in memory. On request, a stalled replica that is known to be current now marks its unflushed replies *volatile*, and first makes its flush marker unverified until they are flushed.
While its process lives, it remembers like any voter, which gives the backward condition. Afterwards it is an unverified disk, which the forward check assumes. The threshold is still reached by flushed replies alone. This needs protocol version 6.

**Wrong guess.** That the leader needs only the acceptances. It rewound only after a flushed rejection, so one lost append ended the fix.

## The estimate was unsafe

The test that pairs every commit with every later quorum failed for the old rule, with seven members of which one has no vote. Two accepting members and one of two observed ones are clones, and their originals pass rule C with the other observed voter.
The estimate had assumed that an observed voter is no clone. The exact check refuses that commit.

## What still waits

| Case | Why |
|---|---|
| The stalled voter has itself rebooted, beside a dead one | Necessary: two old disks look the same, and only the dead voter has a write |
| Two reboots beside a stalled and a dead voter | Necessary for the same reason, also without the stall |
| Beside a dead voter, the disk has failed, or the stalled replica needs a state copy or has 64 MiB unflushed | It cannot take the entry. This is not proved necessary |

**Cost.** A process that restarts with volatile replies unflushed counts as rebooted. The check takes up to 4,095 steps per table, and runs only if rule C has refused.

**Tests.** `quorum/stalled_voters_test.go`, `engine/two_faulty_voters_test.go`, `replica/volatile_reply_test.go`, six mutants, and a fault of the simulator on every 40th seed. On real processes 32 of 32 keys take a write in both cases.
