# K137: operations time out when most members of a shard turn slow

**Found** by an independent model-run check of the [reverted fix](slow-quorums.md) of the 167 failures on 300 machines (K20).

**K20 itself.** In its script, with 35 nodes, this code failed 2, 0 and 29 operations, and the reverted work 0, 1 and 0. All were compare-and-sets that lost races on one key; with `Add`s neither failed. There the fix mends no promise.

**But the bug that it names is real.** Nine nodes got only reads and `Add`s, and four or five of them an 800 ms delay of the disk or network.
Up to 145 of about 14,000 operations timed out: in 10 of 14 runs of this code, 7 of 8 of 6a4e5e2, and 0 of 14 of the reverted work.

**Not taken over at first.** That fix is six changes to elections and joint tables, five of them built together, plus health verdicts. Which of them mattered was unknown.
Recovery and elections have changed since, so they need new schedules and a large seed run. [K125](k125-slow-voter-prolongs-restart.md) shows how a smaller change for a slow voter lost writes.

**Also named by the reverted work, and not reproduced here.** `RepeatRemoval` lets a removed leader send its notice to itself. Nodes that are delayed together can pass for healthy for half a second,
a silent node can alternate between down and healthy, and a hot shard can return at once to a leader that stalled.

## Causes and fix

The simulator shows it with nine nodes, six replicas and 24 shards. Its traces gave three causes, so three rules were taken over, two of them in a simpler form.

| Cause | Rule | Test |
|---|---|---|
| A leader with a slow disk was replaced although every quorum was as slow. Each round of that election waits for up to two flushes | It stays while its flush takes at most 8 times the fastest quorum's latency | `TestSlowDiskEndsLeadershipOnlyBesideFastQuorum` |
| A candidate dropped its ballot after a timeout that it had predicted before the delay | A ballot without a rival stays open for 2 s | `TestBallotWaitsForLateVotesWithinItsBound` |
| The old leader's delayed last entry reached the voters between pre-vote and vote. A slow member then won, and was replaced | The refusal brings the entry, and the candidate starts the next term at once | `TestCandidateTakesEntriesOfSlowVoter` |

| Simulated, four or five nodes slow | Seeds with a failed write | Longest write |
|---|---|---|
| Disks, before | 4 of 24 | Timeout |
| Disks, rule 1 | 0 of 24 | 3.2 s |
| Network, rule 1 | 2 of 80 | Timeout |
| Network, rules 1 and 2 | 1 of 80 | Timeout |
| Network, all rules | 0 of 160 | 4.9 s |

`TestOnsetOfSlowMajorityFailsNoWrite` keeps twelve such runs, and `mutants_election_test.go` has three mutants.
On real processes with five slow disks, 99b322c failed 21 to 144 operations in each of four runs, and the fix none in four. It failed none in eight runs with a slow network.

**Tried without a gain.** Dropping a healthy voter's refusal of a slow rival, and entries in a slow voter's pre-vote reply, each left the failing seed as it was.
Restarting a link's minimum round trip when it returns lowered the longest write only to 4.8 s, and was left out.

**What remains.** With a slow network an election and its first commit still take three slow round trips, and a contested one more, so the margin to a timeout of 5 s is small.

**Cost.** A candidate whose requests are lost repeats them after 200 ms instead of starting again after about 40 ms.

## Seven to nine slow nodes of nine

An independent model-run test of that fix delayed nearly all nodes at once, and operations timed out for about 12 s.
Fewer than three fast nodes are no reference, so nobody becomes Slow and an election gains nothing. But the onset looks like a partition for 0.8 s, and the verdicts then changed one at a time. Simulator traces gave six causes.

| Cause | Change |
|---|---|
| A leader stepped down for the pre-vote of a node that turned slow a moment later. The election took 4.8 s | It grants the pre-vote and sends its log, but leads until the term rises |
| A slow peer is Down twice, first for its frames and then for its echoes, and each return began a new second of settling | That second counts from the first late frame, and an isolated node's peers end it together. Writes resume after 1.8 s instead of 2.6 s |
| Pre-votes from before an isolation completed their ballot just after it | An isolated pre-candidate drops its ballot |
| After the isolation every leader still counted as stalled, which kept the campaigns going | A stall is no evidence after an isolation |
| A read in flight was refused after 300 ms, on all replicas at once, and the router paced its resend | Only a round that began without a quorum ends that early; others have their ordinary second |
| Later handovers, to the preferred leader or to the one fast node, took over 5 s | None goes from a busy shard to a member with a predicted latency of 1 s or more, unless the leader must leave |

Simulated, with 1,000 operations/s, half of them `Add`s. Cells are the failed calls of all seeds.

| Slow nodes | Delay, spread of the onsets, seeds | dedad21 | Now |
|---|---|---|---|
| 7, 8, 9 | 800 ms, 20 ms, 4 | 312, 2,016, 5,345 | 0, 13, 38 |
| 7, 8, 9 | 300 ms, 20 ms, 4 | 31, 42, 348 | 0, 0, 0 |
| 4, 5, 6 | 800 ms, 200 ms, 32 | 0, 52, 412 | 0, 8, 63 |
| 7, 8, 9 | 1,200 ms, 20 ms, 2 | 1,126, 3,519, 4,626 | 1,035, 4,425, 4,664 |

A peer whose frames are late too is now Down for "late frames in both directions". Counted as a sign of this node's own delay, it made nodes unready once others settled sooner, which `TestFaultOfAllNodesLeavesThePoolInUse` showed.

On real processes, with 14,000 operations on a busy host, dedad21 failed 454, 852 and 1,936 with 7, 8 and 9 slow nodes. Two runs of this code failed 0 and 31, 2 and 2, and 50 and 120.

**Tests.** `TestOnsetOfCellWideDelayKeepsLeaders`, `TestLeaderOutlastsPreVoteThatElectsNobody`, `TestUniformDelaySettlesWithinTwoSeconds`, `TestReadInFlightOutlastsBriefLossOfQuorum` and `TestBusyShardIsNotHandedOverAcrossSlowNetwork`.

**Tried and left out.** One unpaced resend after a refusal that took over 600 ms halved the few remaining failures, and would add a request per operation to real outages.

**Open then, and [closed since](slow-onset.md#nearly-all-nodes-slow-again) for 800 ms.** Some operations from the first second and a half still timed out. At this delay a write takes 2.4 s, and a read behind a write 4 s, so one redirect or paced resend uses up the 5 s.
With a delay above 1 s, leaders step down before the first late frame arrives, as before.

**Cost.** A read that is in flight when its replica is cut off is refused there after 1 s instead of 300 ms. A single fast node among slow ones does not collect the busy shards' leaderships.
