# K437: copies of writes saturated the cells of a large cluster

## Problem

[The run on 300 machines](overload-on-300-machines.md) failed 72,000 operations when one node in seven turned slow under 600,000 reads and 150,000 transfers per second. Most were refusals.
Healthy small members saturated, so their shards lost their fast quorum, and the nodes counted 600,000 writes/s in place of 340,000.

## Cause

A temporary variant of the simulator's limit cases counted each router's messages by kind. It had three cells of 1, 2 and 4 cores with the machines' load, 170 µs per frame of a router, and the cost of 400 clients.
Five nodes turned slow, among them two of one cell's three leaders. It failed like the machines, with the same three statuses.

The largest source was the copies with which overdue writes ask for the leader: 50,000 to 60,000 per second, for 13,500 transfers. Pings were a fifth of that.
Most concerned a leader that still sent frames, such as the source of a transfer whose destination was slow. Their budget was 20 per second, leader and router, which hundreds of routers multiply.
Small members got as many as large ones once a write was 300 ms old. **The refusals were right:** the cell was overloaded, by these copies.

## Fix

`router/core/fan_in.go` tightens the limits with the number of nodes, which stands for the number of routers. Below 30 nodes nothing changes. At 300:

- A leader that sends frames may be confirmed twice, and then once per 950 ms. A copy that finds a new leader resets that.
- A write repeats its copy after 1.9 times its age, at most a second, unless it follows a hint.
- A write skips weak members for 1.5 s while a strong follower responds.
- A read with two attempts in flight repeats like a write, but after 250 ms at least. Attempts on degraded nodes had not counted.
- A transfer whose destination does not answer is retried every 300 to 600 ms, for 2 s or half its timeout. A link counts as stalled after a second, which a slow election and a credit's backoff can exceed.

| Simulated, with the limits of 300 nodes | Failed operations of 84,000, seeds 1 to 3 | Write p99 in the seconds 3 to 5, ms |
|---|---|---|
| Before | 6,648, 19,123, 12,944 | The timeout |
| A prototype of the first limit, seed 1 | 102 | 2,607 |
| And of the second | 10 | 923 |
| The first three | 0, 0, 3 | 174, 133, 354 |
| All five | 0, 0, 0, and 0 in seeds 4 to 7 | 177, 92, 203 |

**Cost.** A write whose first copy came before the takeover finds the new leader later. When a seventh of 300 modelled leaders fall silent, write p99 is 66 to 72 ms. A transfer to a shard that is down fails after 2 s, not 0.2 s.
**Rejected:** keeping reads from weak members too. The strong followers then saturated, and 27 operations failed in place of 1.

`fan_in_test.go` has the tests. The first second still has a write p99 of 0.8 to 3 s. On machines [the onset still failed](overload-on-300-machines.md#the-onset-under-transfers-is-not-fixed-k437), which led to the runs below.

## Searches, detours and pings

**The question** was which messages saturate the one-core machines of every cell, and whether the onset passes without them. One machine has no cost per packet like that of small machines.
A temporary build counted each router's messages by kind and by the capacity of their target, and had a switch for each suspect. Every run below is a single one, on a random layout, with 20,000 keys per machine and a delay of 10 s. Every balance was verified, except in the run of the old rules on 300 machines, whose results were only half fetched.

**105 machines** with 210 clients, and the limits of 300 nodes, passed at the peak's load per node. So the guess that a third of the size would show it was wrong. At 1.76 times that load 19,949 operations failed, and none did with searches and detours off and pings a second apart.

**300 machines** were therefore needed. Messages per second from the nodes' own routers, in the seconds 4 and 5 of the delay:

| | Before | After |
|---|---|---|
| Search probes | 59,500 | 800 |
| Detours of credits | 43,700 | 120 |
| Dials | 7,300 | 350 |
| Frames to one-core machines (1,500 and 600 while healthy) | 31,800 | 3,900 |

Both follow from an answer that is 300 or 400 ms late, which is normal for an election on a slow quorum. Detours go through the *source's* members, which is how the load reached cells without a slow node. A detour that won then sent every credit of that shard twice.

**Fix** (`fan_in.go`, from 30 nodes on).

- While two members of a shard respond, or have not been dialed, it gets no search or detour until it has given no answer for 3 s. A leaderless redirect of an operation's first choice lifts that, since a node without a replica answers so.
- An answer through a relay lifts the limit on detours for 30 s, so that only the first credit in a partial partition waits.
- A degraded node that has had no operation since its last ping is pinged at most every 950 ms at 300 nodes. Those pings were a sixth of the clients' frames to one-core machines.

| 300 machines, 750,000 operations/s | Failed from the onset to 4 s after its end | Write p50 in its seconds 3 to 10, ms | Healthy one-core machines, busy |
|---|---|---|---|
| Before | 176,651 at half of the generators, so about 353,000 | 142 | 85% |
| **The fix** | **43,723** | 72 | 67% |
| And no hedge of a read to a weak member | 95,895 | 75 | 71% |
| And no search at all for 5 s | 67,226 | 68 | 68% |

Neither further change gained, so both were dropped. The three parts of the fix were not separated.

**Cost.** In a large cluster, the first credit that only a detour can deliver waits 3 s in place of 0.4, and its link refuses transfers for two of them. A shard whose removed replicas still answer is found after 3 s in place of 1.5.
A router notices the recovery of a node that it does not use up to a second later. The runs took 293 core-hours.

**Tests.** `TestElectingShardOfLargeClusterCausesNoSearchOrDetour`, `TestCreditOfLargeClusterKeepsItsDetourInPartialPartition` and `TestUnusedDegradedNodeOfLargeClusterIsPingedRarely`.

### What remains

**K437 stays open:** 0.4 to 0.9% of the operations still fail. The load is now local. The busiest two-core machines had 1,000 to 4,900 writes/s, against a healthy mean of 160, and most refusals and marks came from such leaders.
The probable cause is a cell with two or three of its three four-core nodes slow, which about three of 33 cells should have. Its other machines, 60% busy before, cannot take over. The runs did not record each node's cell, so that is an inference.
No limit on messages can help there. Leaders would have to stay on a slow node that has spare CPU time, or shards move between cells within seconds.

Searches also still leave their cell in the first second, 170,000 probes in all, where fewer than two members seem to respond. The last row of the table shows that they no longer decide the result.
