# K340 and K356: a minority that cannot hear the leader stops its shard

**Found** by an independent model-run test of the core. Three of nine nodes stopped receiving the others' frames, and 7 of 8 shards with a connected write quorum refused everything until the links returned. A minority that flapped raised every term at each flap.

**Cause.** [The slow onset in one hop](slow-onset.md) let a candidate raise the term without the late pre-votes, and ask the leader for a table in which the fast members have W votes. But "the others are 800 ms late" and "I cannot hear the others" look the same for 800 ms.
The leader appended the table on the candidate's word. Afterward neither side had a quorum of both tables.

## Options

| Option | Verdict |
|---|---|
| The leader refuses only the table | Ends the outage. Each flap still costs every shard an election |
| Also damp early terms after a vain one | The first flap still deposes a healthy leader, and a real onset during the damping costs three hops |
| The minority takes its term back | Every rule of recovery relies on terms that never fall |
| **The late voters decide** | Chosen |

The late voters know what the candidate cannot. A node whose own frames are late gets no current echo from anyone, and a leader beside a deaf minority gets them from its quorum.
So the candidate asks for the votes of the next term without entering it, and the first reply of that term confirms its ballot. [failover.md](../docs/failover.md#1-an-early-ballot) has the rules.
The early candidate has the ordinary role, without the term. That kept the timers, the queues of waiting writes and the conditional votes as they were, and the figures held at the first attempt.

The message is new, so it needs version 6. At version 5 this binary skips no pre-vote, and still guards the table that an older candidate requests.

## What went wrong

Both showed only with the onsets spread over 200 ms, in about one seed of 20. In each, something arrived for the term that the fast members would formerly have left behind.

| Write p99.9 | Cause | Fix |
|---|---|---|
| 6.5 s, 496 failed calls | The candidate turned slow after its request. Its replacement asked for the same term, whose votes were spent | An early ballot names its term, and one that replaces another takes the next |
| 5.8 s, 8 failed calls | The late request of a slow rival got the fast members' votes, just before the late votes arrived | They drop it while the ballot is open |

**The same mistake elsewhere.** A deaf *leader* plans such a table for its own side, and its frames still arrive. In 200 simulated seeds the majority's election always came first, but only by about 40 ms.
A scripted schedule shows the outage, so a follower now declines that table too.

**K356.** With exactly half of a cell slow, the early term was off, since a partition into halves would have raised terms on both sides. It no longer can, so half is enough. The longest write fell from 2.37 s to 0.98 s on processes, in one run each.

## Cost

One fast round and two flushes after the slow hop. Simulated write p99.9 in the first second, in ms, as the median and the worst of ten seeds:

| Case | Before | After |
|---|---|---|
| `onset-3-of-9` | 964, 978 | 954, 992 |
| The same, spread over 200 ms | 1,076, 1,793 | 1,096, 1,795 |
| The same, with pauses of 20 ms | 1,063, 1,130 | 1,084, 1,153 |
| The same, after an earlier delay | 1,055, 2,219 | 1,076, 2,566 |
| `onset-4-of-9` | 2,523, 2,575 | 2,524, 2,560 |
| The same, spread over 200 ms, 34 seeds | About 2,530, 2,808 | 2,536, 2,871 |
| `onset-4-disks` | 2,391, 2,443 | 2,391, 2,443 |

Only the row of 34 seeds has the two fixes above.

**A slow uplink.** An independent model-run test of this fix delayed three of nine nodes by 800 ms toward the other six only, so their leaders kept a fast quorum and declined.
They voted at 1.35 to 1.55 s, once they judged their side slow, and the votes arrived just after the ballot's deadline of 2 s. A slow member then won the next term, and was replaced in turn.
An early ballot now stays open for 3 s. One delay is out of reach here: until the first late frame arrives, the leader's input is that of K340.

| On processes, the median of four shards in one run | Longest write | Writes are slow for |
|---|---|---|
| Before K340's fix | 0.87 s | 1.09 s |
| With a deadline of 2 s | 3.26 s | 4.69 s |
| With 3 s | 1.47 s | 2.41 s |

**Still possible.** A suspect member that cannot hear the leader either grants its early vote, and so raises its term. That costs one election, and takes two separate faults.

**Tests.** `early_term_test.go` has the schedules, each with its mutant. `TestCutMinorityLeavesAWorkingLeaderItsTerm` and `TestMajorityReplacesALeaderThatCannotHearIt` run lasting and flapping cuts in the simulator.

What remains of that delay is the known issue [K421](k421-slow-uplink.md). The promise of one delay stays in the guarantees.
