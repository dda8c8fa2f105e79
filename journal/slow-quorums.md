# The onset of a slow majority

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md). [slow-onset.md](slow-onset.md) rebuilds it, with each step's gain.

## Problem

On 300 machines, 8fdcc0b failed 167 operations within 6 s of an 800 ms delay on a seventh of the nodes. Placement, the router's pacing and conflicts on a popular key were [wrong guesses](admission.md#a-slow-majority-looks-like-an-outage).
The logs had the answer: one cell had four delayed nodes of nine, and its shard 350 elected a leader 10 s after the onset.

The simulator reproduces it with nine nodes in three zones, 24 shards and onsets spread over 200 ms. A candidate dropped its ballot after a timeout that it predicted from the latency before the fault.
Its quorum of votes arrived 800 ms later and did not count. A slow member then won, handed over, and the race began again. It was no regression: 8f30b3f has the same code, and fails on real machines too (below).

## Options

| Design | Verdict |
|---|---|
| The slow leader commits the joint table, and sends the final one with a handover | Not built. On paper it also takes two slow round trips, but not if the leader is dead or a replica must move. It needs the followers to withhold their campaigns, and a planner that acts while every peer looks Down |
| A longer ballot | Rejected: a split vote beside a dead member would cost that time too |
| A fast candidate, with every round but the vote and one commit removed (chosen) | The steps are below |

1. The term's vote stays open for 2 s while pre-votes are retried.
2. The candidate does not wait for slow pre-votes. A partition looks the same, so the node must hear most peers or another zone, and raises the term once. The price is one election per such shard when a partition heals.
3. A slow voter that is ahead sends its entries. Otherwise only a slow member could win once the term has risen.
4. A member whose frames flow late receives the log at once, and not 0.5 s later at its verdict.
5. `Joint` may accompany the term's first entry. Rival joint entries share the committed table, so the commit in the term was never needed for safety.
6. A member without votes joins with one entry, and no useless reweight precedes or interrupts the move.

Simulator, six replicas, four nodes delayed. Cells are the median and worst shard, in ms. *Slow until* is the start of the last call over 300 ms. The first row has 100 seeds, the next two 50, and the last 21, with random stalls on all nodes.
Steps 1 to 5 were built together, so their separate gains are unmeasured.

| | 3 slow with the leader: longest call | Slow until | 4 slow with the leader: longest call | Slow until | Failed |
|---|---|---|---|---|---|
| Before | 2,847, timeout | 3,196, over 7,000 | 3,010, timeout | 4,840, over 7,000 | 1,519 |
| Steps 1 to 5 and the single entry | 1,756, 2,233 | 1,596, 1,726 | 2,648, 4,167 | 4,061, 4,889 | 0 |
| No reweight during the move; one candidate skips | 1,757, 2,233 | 1,596, 1,731 | 2,244, 2,757 | 2,521, 3,318 | 0 |
| With the fixes below | 1,780, 2,052 | 1,647, 1,781 | 1,996, 2,701 | 2,515, 2,879 | 0 |

The bound of two slow round trips plus 200 ms holds for the median shard with three slow members. It is missed if the fast members need a second vote for missing entries, and by calls whose resends the router paces.

Each step that changes the protocol has a schedule in `slow_quorum_test.go` and a mutant. The final code passed 12,600 random seeds, of which 600 sufficed to reach every branch of `slow_quorum.go`.

## What real machines added

| Finding | Fix |
|---|---|
| Two delayed nodes reported their old round trip to each other, and passed for healthy for half a second: 33 to 56 times per run | The minimum restarts when a link returns |
| It still happened 83 times in a run with five delayed nodes in a loaded cell. Too few nodes near the fastest for a reference reproduces that | A confirmed delay over 350 ms outlasts the reference. Not rerun on machines |
| A silent node changed between Down and Healthy every millisecond, because the margin follows the median of the reachable nodes | Only a shorter silence ends a fault |
| One-core nodes stalled under the added load, and lost their votes to delayed nodes | An intermittent fault is excused if the quorum would need a constant one |
| 26 writes timed out in one run although their shards were fast after 3 s. One slow refusal reserves half of the timeout; the results do not prove that cause, but a router test reproduces it | A new leader gets the write, and an unknown write reserves nothing |
| With five delayed nodes in a cell, a delayed node skipped its pre-votes before its own verdict (simulator) | A node that suspects its own network skips none |

## 63 machines

Nodes of 1, 2 and 4 cores in three zones, TLS, 157,500 operations/s on 1.9 million keys, and 5,000 `Add`s/s on a hot key. After 25 healthy seconds, nine nodes pause for 80 ms twice a second for 5 s.
Three seconds later 12 others are delayed, four of them in one cell. Each letter is one set of machines. Latencies are in ms.

| Build | Healthy write p99.9 | Elections, vote changes per second | Failed at the onset | Write p99.9 in seconds 1, 2, 3, 4, and 5 to 8 |
|---|---|---|---|---|
| B: 8f30b3f | 57 | 10.5, 11.8 | 237 | 4,080, 4,063, 3,523, 2,753, 1,647 |
| B: new, without the router's fix | 57 | 1.1, 0 | 0 | 2,671, 1,688, 729, 135, 67 |
| B: the same with 30% of the excused lateness in the stall timeout | 49 | 11.4, 0 | 26 | 3,293, 2,228, 1,188, 158, 71 |
| C: 8f30b3f | 60 | 8.8, 4.4 | 296 | 4,981, 3,998, 6,095, 5,702, 4,145 |
| C: new | 57 | 0.2, 0 | 0 | 3,047, 1,925, 905, 100, 89 |
| C: new | 59 | 1.1, 0 | 0 | 2,163, 1,131, 188, 102, 82 |
| C: new, leaders by squared capacity | 75 | 0.2, 0 | 0 | 1,917, 963, 94, 70, 70 |
| C: the same | 50 | 0.3, 0 | 0 | 2,966, 2,007, 999, 59, 55 |

**With 18 delayed nodes, operations still fail.** One cell then has five, and its four other nodes and the one-core substitutes from other cells saturate. Write p99 was still 1.7 s after 5 s in every build.
8f30b3f failed 7,851 operations, the first version of these steps 554, 179 and 1,868, and the version of set B 43. The generators' results of four further runs were lost; their nodes counted 0.4 to 1.3 healthy elections per second, and 8.7 for 8f30b3f.

## Healthy clusters

- **The longer stall timeout does not explain the 389 ms of the 300-machine run.** On equal machines write p99.9 equals that of 8f30b3f (also 49 and 47 against 50 on set A). Cutting the excused lateness to 30% lowered it by about 13% in two runs, at ten times the elections.
- **Churn.** Eight runs had 0.2 to 2.0 elections per second, where the target for 63 nodes is 0.63; four met it. None had over 0.1 vote changes. On 300 machines, half of the logged elections were returns after a takeover, and nodes of every size stalled.
- **The hot key among pauses** had a p99 of 59 to 100 ms whenever its shard reached the pausing node, against 36 to 56 for other writes. The logs showed why: the overloaded successor handed the shard back, since the stalled node had the most room.
  No handover for load or preference now goes to a node that stalls more, and none for load to the previous leader within 10 s. Only a planner test covers the rule for load.
  Two more rules were dropped for lack of a measured gain: a weak winner of an election hands a hot shard on at once, and a leader with a high peak of lateness leaves before its verdict.
- **CPU.** The three busiest of the 300 machines had one core and served 880 to 1,220 reads/s against a median of 400, which is their share of the most popular key. Spreading by squared capacity lowered the busiest one-core machine from 67 to 62% inside, in one pair of runs.
  Leaders by squared capacity lowered the median one-core machine from 58 to 27 and 35%, with no clear change of latency. It was rejected, because `capacity` would no longer be a node's share and the target is missed anyway:
  from outside, the median of all machines was at 88 and 83% without and with it, and the busiest, which had two cores, at 98 and 96%. Balancing cannot reach 85%; fewer frames per operation could.

## Removed

Two rules no longer gain anything: a leader with late frames yielded to a pre-vote, and a campaigning voter refused a slow rival. With four of seven nodes delayed in one zone, where no pre-vote is skipped, the median shard's longest write was
2,531 ms (three slow members) and 3,245 (four) with both, and 2,405 and 2,855 without. With nine nodes nothing changed beyond noise.

## Left

If the *disks* of a majority turn slow, a round takes up to two flushes of 800 ms. The median such shard's longest write takes 3.2 s, or 3.9 s with four slow members, where 29 calls failed in 14 seeds (13 with the two rules above).
Such a leader [now changes the table itself](gray-failure-rows.md#a-majority-of-slow-disks) before it hands over.

## The stall cases on one machine

One run each of `bench/scenario --short` at 10,000 operations/s, on seven shared CPUs of a host with a load average of 25 to 74. Healthy write p99.9 was 11 to 82 ms in the runs at six replicas, so the latency targets cannot be judged. No operation failed.

| Case | Result |
|---|---|
| A first pause, kill or delay | Two of ten runs met their limits; not judged |
| Stalls for 20 and 60% of the time, late messages, late flushes, 1 Mbit/s | Named, with leaders and votes gone, within 5 s |
| Stalls for 5% of the time; 1% loss | **Not named**, in two runs and one. The host's noise was as large |
| 20% of a CPU; 5 and 15% loss | Votes left after **5.0 to 7.1 s** in four runs; in one, 5% loss was **not named** |
| One slow direction; a distant zone; a slow pair; 6 of 42 | Met |
| One slow node and then a minority killed, at 5 and 7 replicas | Writes go on |
| One slow node in three zones, at 5 and 7 replicas | Its votes left after 1.5 and 1.6 s |
| Ten healthy minutes; flapping | Not run on processes. The planner's tests cover the limit on changes |
