# The simulator

## Problem

The abstract model of the protocol had one shard per node and no snapshots, log truncation, torn writes or request
deduplication. The production engine has all of them. `internal/sim` runs that engine and the real storage log over a
simulated network, disk and clock, on one goroutine, from one seed.

    go test ./internal/sim                                          # fixed seeds and the damping cases
    go run ./internal/sim/cmd/simulate -first 1 -count 1000000      # many seeds, with counts of rare states
    go run ./internal/sim/cmd/simulate -first 264 -count 1 -trace   # one seed, every message and state change

A seed replays only at the commit where it was found, since any change to the engine or the fault list changes the schedule.

## Decisions

**An oracle of all log entries, not only a history check.** After every iteration the simulator reads each replica's
positions and adds new entries to a tree whose trunk is the committed log. Answers are checked against it at once, so a
failure stops at the event that caused it. A read must reflect every write committed before it was submitted, even an
unacknowledged one, which is stricter than linearizability.

**Porcupine gets each write as an instant.** The first version gave it the interval from the first attempt to the answer.
Open-loop clients leave dozens of writes open on a stalled shard, and all eight workers were stuck in the checker within
the first 100 seeds. Narrowing a write to its commit is sound, because a smaller interval allows fewer orders.

**Disk losses stay within the protocol's limits.** A node may lose data only if all damaged nodes hold fewer than W votes
of every table that can still be used. Rollbacks without a sign run only with `recovery_timeout` off. If the planner
proposes a table that breaks the bound, the run ends early and is counted (1% of seeds).

**Frames may be duplicated, reordered and delivered to a later boot**, which TCP does not do. A loss is followed by a
connection reset, as with TCP, because idle shards rely on that signal.

**Cost.** 20 to 25 ms of CPU per seed for about 3 virtual seconds, on a loaded machine. The profile is flat: three
quarters is in the iterations, of which health evaluation is the largest part (17% of the total).

## Bugs found

None gave a wrong answer or lost a write. Seeds of rows 1 to 3 belong to the commit "Add the seeded simulator", the others
to "Fix two replica leaks and a stale cluster clock".

| # | Seeds | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | 620, 1188 | A connected write quorum refused every write as "ahead of the cluster's time" | The median clock kept the last reading of unreachable peers forever, so it outvoted corrected clocks | Readings count for 2 s |
| 2 | 264, 804 | A non-member kept its data and sent pre-votes forever | It held an uncommitted table from a deposed leader. `Remove` named the older position of the committed table, so it looked stale | `Remove` names the sender's applied position, which becomes the tombstone |
| 3 | 1179, 3904 | A removed replica came back and stayed | A snapshot arrived after `Remove`, and its sender was healthy, so the replica never asked | A recovering replica keeps sending `LeaderCheck` |
| 4 | 25746 | The same, with a delayed append that also ended recovery | `Remove` was ignored by a replica without data | It records the tombstone; a replica behind its tombstone keeps sending `LeaderCheck` |
| 5 | 13078 | A removed replica stayed in a joint table | `Remove` was lost, and a delayed append cancelled the check | A replica in an unfinished change keeps sending `LeaderCheck` |
| 6 | 17187, 20626 | A removed replica followed a deposed but healthy leader | All messages of the new leader were lost, and only a reset of the connection to the old one caused a check | A reset of the connection to any member causes it |

After these fixes, seeds 1 to 55,000 passed. In the last 35,000 of them, 14,879 made progress with only a read quorum and
13,297 with only a write quorum; 6,387 skipped that phase because every quorum needed a damaged or recovering node.

## Sensitivity

Seeds run until the first failure, with one-line mutants:

| Mutant | Seeds |
|---|---|
| No joint phase | 2 |
| Recovering members count toward the threshold | 19 |
| A read joins a round in flight | 84 |
| Rule 4c counts members with lost state | 362 |
| Recovery ends on any flushed entry | 249, and only as a leak; 1 after adding an invariant for the end of recovery |
| RPC IDs repeat after a restart | not within 1,500; 33 after adding a fault that gives one boot's replies to the next |
| No tombstone | not within 1,500; it needs a scripted schedule |

## Damping

With the default settings, a node that alternates between 800 ms and healthy every 1, 3, 10, 20 or 30 s causes at most 4
reweights per shard in 5 minutes. The first version of the test set the rebuild delay to 10 s instead of the default 60 s.
At 20 s and 30 s the replica then moved away and back, which made 8. The bound holds only while the rebuild delay exceeds
the slow interval.

## Seeds 100,001 to 300,000: four shards without progress

No seed gave a wrong answer. Four made no progress, all because an idle shard sends nothing and so kept a wrong belief. The seeds belong to
commit `02757b9`; each is now a schedule in `internal/replica/stale_leader_test.go` that fails without its fix.

| Seed | Cause | Fix |
|---|---|---|
| 222,065 | A wiped voter had heard of a leader, never checked on it because it had no data, and refused every pre-vote. Its vote was needed, so the shard was down for good. | A replica without data defends no leader. |
| 224,849 | A removed leader's `Transfer` was lost, and the others went on believing in it until a write arrived. | A `LeaderCheck` shows that its sender does not lead. This was only half of the cause: see below. |
| 268,000 | A leader was deposed and removed during a 700 ms partition, and stayed an idle leader. | A leader probes a member after a connection reset. |
| 285,164 | A removed replica's table named nobody who could tell it so. | After six failed campaigns it asks the map's intended members. |

Seeds 1 to 350,000 on `e1cf25c` then had four more such failures, 224,849 among them: the first fix had been checked against a script, not against the seed.

| Seeds | Cause | Fix |
|---|---|---|
| 65,106, 198,504, 224,849 | A delayed append made followers believe in a former leader again. | A replica that does not lead answers an acknowledgement with `NotLeader`. |
| 327,296 | A deposed leader caught up a follower that had been removed, and then went quiet. | A deposed leader tells its members. |

With these two fixes added to that commit, all four seeds pass.

## The first million

Seeds 1 to 1,000,000 on `d12067e`, on 160 cores for three minutes: no wrong answer, and five seeds that did not settle.

| Seeds | Cause | Outcome |
|---|---|---|
| 638,501, 873,601, 995,519 | A removed replica missed the notice, and its late acknowledgement was ignored. | The leader answers it with the notice. |
| 941,871 | A rolled-back replica asked only the intended members outside all its tables, and its newest table named only itself. | It asks those outside the newest table. |
| 37,936 | A leader resumed from a pause and, before reading its frames, was forced to a table in which one member held W votes. That member had lost its disk meanwhile. | Not a fault: the vote policy forbids the table, and the loss exceeds the protocol's limit. The simulator had stopped counting the node as damaged too early: see [below](#the-accounting-of-seed-37936). |

With the two fixes added to that commit the first four seeds pass.

## The second million

Seeds 1 to 1,000,000 all pass on `774eaf1`, and again on `6c7f1fd`. Seed 37,936 passed there only because its schedule had changed. The states reached on `774eaf1`, fault counts omitted:

| State | Events | Seeds |
|---|---|---|
| answer: expired | 6410727 | 213451 |
| answer: invalid_argument | 138278 | 27550 |
| answer: not_found | 24377868 | 950943 |
| answer: ok | 156290376 | 999934 |
| answer: redirect | 192230797 | 996429 |
| answer: rejected | 34754839 | 857645 |
| answer: resource_exhausted | 90522454 | 286193 |
| answer: unavailable | 42421830 | 611139 |
| answer: unknown | 3748427 | 240318 |
| checkpoints | 41779874 | 660907 |
| configurations committed | 31549838 | 723424 |
| crash during a disk operation | 1417948 | 472113 |
| crash during start | 733363 | 368017 |
| disks corrupted | 530277 | 227232 |
| disks restored from a copy | 270061 | 116449 |
| disks rolled back without a sign | 82778 | 40043 |
| disks wiped | 547544 | 229884 |
| elections | 7326266 | 999955 |
| expired request in the log | 13228 | 1157 |
| flush delayed by a full disk | 585026 | 83720 |
| flush failed | 300563 | 153696 |
| forced tables with R < W | 4797595 | 597440 |
| forced tables | 10022651 | 661863 |
| hedged rounds | 97758254 | 985118 |
| horizon raised | 501756 | 336666 |
| leader elected while recovering | 3916069 | 1000000 |
| leader elected with lost state | 53763 | 47142 |
| leadership transfers | 2317163 | 616296 |
| log truncations | 81639601 | 1000000 |
| maps published | 240661 | 122898 |
| progress with only a read quorum | 423881 | 423881 |
| progress with only a write quorum | 383273 | 383273 |
| quorum phase ended: a new table needs an isolated node | 10725 | 10725 |
| quorum phase skipped: every quorum needs a damaged or recovering node | 179223 | 179223 |
| quorum phase starts with a recovering member | 307500 | 307500 |
| recovery from lost state | 7355561 | 780460 |
| repeated request in the log | 13725344 | 746659 |
| replica removed | 6298045 | 603327 |
| run ended early: the planner's table does not tolerate the disk losses | 11550 | 11550 |
| snapshots installed | 8016694 | 817471 |
| start with a damaged log or checkpoint | 339947 | 180949 |
| uncommitted configuration truncated | 89727 | 56310 |
| uncommitted entries truncated | 238732 | 141830 |

## The accounting of seed 37,936

A node stopped counting as damaged once each of its replicas had recovered, or had no data and no votes. In this seed n4 was a member of shard 0 with zero
votes and an empty replica. The paused leader still held an acknowledgement from n4's previous boot, so it took n4 for caught up and accepted a forced table
that gave it W votes. A member without data now stays damaged whatever its votes. A non-member need not: when it is added, the leader's record of it starts empty.

With only this change, the seed passes on `d12067e`, where n4 stays damaged until 2,797 ms instead of 1,576 ms. `TestDamageAccounting` fails without it.
The checks reach as much as before. Of seeds 1 to 10,000:

| Seeds that | Before | After |
|---|---|---|
| made progress with only a read or only a write quorum | 8,009 | 8,013 |
| wiped a disk | 2,269 | 2,268 |
| ended early on a planner's table | 109 | 116 |

## One trigger for a stale leader: not tried

Several events correct a follower's belief about an idle shard's leader; `internal/replica/leader_check.go` lists them. A `LeaderCheck` that only its own reply
clears might replace the `NotLeader` sent for a late acknowledgement, but not the others: they cover followers that have no check pending. It would add an RPC ID
to the state, and the faults in question occurred in about one seed of 100,000, so only a million seeds could accept it. The triggers were left as they are.

## A third million, with routers, transfers and takeovers

Seeds 1 to 1,000,020 on `31ecb34`, on 480 cores: no wrong answer, and two seeds without progress, 149,859 and 444,759. Both drew a limit of three unanswered
requests per node. Credits for a shard without a quorum, which are resent for ever, held all three, so a healthy shard on the same node refused every write.
A real node reaches this state when 32,768 requests wait for one shard.

Exempting credits would have left the same fault to clients' requests, and a fixed share per shard would cap a hot key on an idle node. Each shard now has a reserve
beyond the node's limit. With that change added to the commit, both seeds pass.

## Restores and imports

The tools block on real routers and files, so the simulator cannot run them. A directed test sends their steps for keys and tombstones instead: two overlapping runs of a restore, with repeats up to 3 s late,
beside clients that read, delete and import the same keys, under the random faults. It is outside the seeds of `simulate`, whose key model knows no tombstones.
5,000 seeds of it passed, and 30 catch three mutants. It omits the `Fence`, since the oracle takes a version to be a log index, and the steps for outcomes, payments and history.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### A million seeds with groups of shards

Seeds from 1,000,000 on. At `50e4207`, 5 of 480,000 found a removed leader that sent its removal notice to itself. At `299867a`, 999,999 of a million pass.
Seed 1583936 completed no read on a quorum with two members that had lost state, although no disk fault had hit them. The simulator was at fault.

It waited a fixed time for `init`, 12.5 ms here, and seven nodes on one slow CPU needed longer. A power loss at 12.9 ms then left two with a map and no replicas. They rightly came back with lost state,
which the promise of progress counts as failed, but the check had them as undamaged. A real node answers `init` only once `IsCreationFlushed`, and the simulator now waits for the same.
The check is unchanged, and so is every seed that had flushed in time. With that change added to the commit, the seed passes. A crash during `init` is therefore not simulated.

### The wait for init is withdrawn

A review judged 1d3abbf weaker, since it no longer simulates a crash during `init`. It is reverted with its test. The check should instead count a node that crashes before its first flush as damaged.

## A crash before init has flushed

The check now does that. The oracle knows whether a node has ever flushed a shard's first entry, so a node that loses replicas after flushing them still fails the run.
`TestOnlyCrashBeforeInitHasFlushedCountsAsDamage` has both cases.
