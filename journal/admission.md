# One admission mechanism

## Problem

8f30b3f had fourteen admission checks and still collapsed. Seven nodes on three CPUs of an 8-core VM, four Go clients, open loop, one run each:

| Pattern and multiple of saturation | Goodput, mean / worst second, % | Timeouts | Light client's failures | Takeovers |
|---|---|---|---|---|
| From one account, 2.5 | 1 / 0 | 26,038 | 626 | 351 |
| From one account, 10 | 3 / 0 | 29,605 | 509 | 311 |
| To one account, 10 | 70 / 19 | 71,125 | 3,302 | 34 |
| One key, 2.5 | 96 / 74 | 0 | 71 | 47 |
| Spread, 2.5 | 128 / 81 | 14 | 982 | 308 |

False takeovers are half of the cause: see [excused-lateness.md](excused-lateness.md). With a first version of the window and the old stall timeout, transfers to one
account still fell to 3 to 15%. Unless stated, the runs below add 200 ms to that timeout to separate the two.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shrinks the window | A mark from the node on a request that waited in its queue | Latency. A slow quorum at 800 ms would close the window and refuse operations that succeed today. Not built |
| One window or one for each class | One per shard, in arrival order | Separate windows converge to equal sizes, which would shed cheap reads for expensive writes. Not built |
| Priority for settling requests | Their own flow in the router's queue, exempt from its limit | Strict priority: the credits to one account would starve every other client of that node. Not built |
| Shrink on a change of leader | No | It would refuse operations in a failover below saturation. Not built |
| A share for other shards | Above a limit, a holder may take more while it holds less than is left of a further quarter (a dynamic threshold, as in switch buffers) | A fixed reserve per shard, which was written twice |

## Steps

The VMs' speed varied by 40% between consecutive runs of one build, which hid every effect of the constants. Those were chosen in the simulator (seed 1, seven nodes on three CPUs).

| Change | Effect |
|---|---|
| Queue, marks and window; no mark on a transfer whose credit waited | VMs: to one account 8 to 24%. Simulator: 47, 74, 21% in three seconds |
| A credit passes its mark on; an outage no longer frees every permit; a congested window does not double in silence | VMs: 99 and 105% with a slice of 256 requests, and 79 and 60% with 1,024. Simulator, the first alone: 94 to 104% |
| Client sockets are read 32 KiB at a time during a backlog | Spread at 10 times: 78, 89, 99% became 109, 114, 115%. Reading the flood had made iterations so long that nodes looked silent, and hedges were then free |
| A mark sets the window from the results of one round trip, not from the requests in flight | To one account at 10 times, first second: 56 to 92% |
| Marks after 25 ms instead of 10 | No loss in the simulator; fewer refusals at 80% load on VMs, within their noise |
| The queue's limit follows the measured throughput | One key at 10 times: p99 of 1,050 became 317 ms, and the p99 of refusals 989 became 0 ms |
| In an outage, a shard's operations share one resend per 200 ms | Requests per operation: 9.7 (8f30b3f), 6.1 while any new leader hint ended the outage, 2.5 at 100 ms, and 1.8 and 1.9 now |

### The slice

A small slice helps the light client and costs capacity, since a shard's round serves fewer requests. Closed loop at 16,384 in flight on a 32-core host that withheld half of its CPU time, three runs:

| Requests per iteration | Server CPU per operation, µs | Simulator: light client's p99 at 2.5 times, against 7 ms |
|---|---|---|
| 128 | 10.2 to 12.7 | 10.5 |
| 256 | 9.4 to 10.1 | 18 |
| 512 | 8.1 to 9.4 | 35 |
| 1,024 | 8.2 to 9.4 | |
| 1,024, before this work | 7.5 to 10.3 | |

The slice is now 1,600 reads, and a write counts as four: 1,000 operations of `wallet`, or 400 writes. Capacity was preferred, so **with spread load on shared CPUs the light client's p99
was about five times that at 80% load** with a slice of 1,024, against a target of three. It is never refused.

### The queue's limit: three versions

1. Each flow could hold twice what it had been served in its last 100 ms. A stall of the host then looked like a low rate, and a closed loop of 16,384 was refused up to 42,019 times in 5 s, where 8f30b3f refused none.
2. A clock that skipped stalls cured that, but ran slowly for thin flows (512 of them, at 15 requests/s each). The first interval admitted a second of work, which was then refused at half of its timeout.
3. A decaying peak of the throughput, which only completions advance, needs no clock and no state per flow.

Removing the node's own limit in step 3 was a wrong guess: the sources then debited 3.5 s of transfers before the first mark returned, and goodput fell to 25 to 37% under a timeout of 2 s.

### A closed loop must not be refused

With 16,384 operations in flight on a starved host (0.4 to 1.6 million/s), all of them gather at the slowest node. 8f30b3f refused none. Refusals in 5 s:

| Change, each on top of the last | Runs |
|---|---|
| The third limit, at 200 ms | 3,438; 21,076 in 13 s |
| 600 ms until the first refusal. The same limit in the node cut the first second of transfers to one account to 81%, so it keeps 200 ms | 0, 152, 1,300, 2,282, 4,363, 2,872, 0 |
| A mark leaves at least 19 ms of the recent throughput. After a stall, one round trip has few results, and the window fell to 2 | 1,050, 824, 2,408, 0 |
| A round trip adds the square root of the size instead of a sixteenth. The node's queue is fair among clients, not among one client's shards | 0, 0, 0, 0 |
| A slice of 1,600 instead of 1,024 | 0, 0, 0, 0 |

The host was less starved in the last two rows than in most runs above them, so the steps' separate gains are uncertain.

### A slow majority looks like an outage

On 300 machines, 8fdcc0b failed 167 operations that started within 6 s of an 800 ms delay on a seventh of the nodes. 8f30b3f had failed none, also in one run.
The failures were spread over most of the 100 generators, at most 8 each, so slow generators were a wrong guess. 129 were writes in flight at their deadline. The results name no key or shard.

Simulator: one shard of six replicas, and 50 routers at 3 operations/s each with a timeout of 5 s. A fifth of the operations are a read and then a write. Latencies are means over the seeds, in ms.

| Router | 4 slow, 60 seeds: read p99 | Slowest write | Failures | 5 slow, 48 seeds: failures | `outage`: requests per operation |
|---|---|---|---|---|---|
| 8f30b3f, with its own nodes | 2,303 | 3,230 | 0 | 197 | |
| One resend per 200 ms | 2,533 | 3,567 | 0 | 215 | 1.8, 1.9 |
| The same with the old discovery interval | 2,538 | 3,570 | 1 | | |
| No pacing of resends | 2,348 | 3,264 | 0 | 201 | |
| No pacing while at most 16 operations wait | 2,348 | 3,264 | 0 | | 2.4, 2.6 |
| A credit of 16 resends | 2,338 | 3,246 | 0 | 201 | 2.0, 2.1 |
| **A credit of 6 resends (chosen)** | 2,378 | 3,331 | 2 | 191 | 1.8, 1.9, 1.9 |

Pacing delayed the hedges of reads, and cost a tenth of the tail latency. The credit recovers about two thirds of that, but only for a router with few operations per shard.
With all 3,000 operations/s of `four-of-7` on 14 nodes, the slowest read took 1,860 and 1,942 ms with 8f30b3f, 2,851 and 2,867 with pacing, and 2,703 and 2,753 with a credit of 16. None failed.

Pacing does not explain the failures. Two placements fail about equally in both releases: five slow replicas of six, and a popular key in a shard with a slow quorum.
The run's most popular key had about 12 compare-and-sets per second, which conflict until their deadline once a round takes 800 ms. With such a key, failed writes in 24 seeds were:

| Slow replicas | 8f30b3f | Pacing | Credit of 6 |
|---|---|---|---|
| 3 | 217 | 228 | 239 |
| 4 | 734 | 707 | 708 |

In the run, the shard of that key changed members because of two delayed nodes, and two more nodes in its cell were judged slow. So conflicts are the likely cause, but this is not proven.
The late lane, `avoids` and the longer stall timeout were not varied separately, and the simulated nodes had no noise to lengthen that timeout.

### No gain

Each in three seeds at 10 times saturation: a decrease by an eighth instead of a quarter; marking by the queue's length as well as the wait; and emptying the hedge budget at a mark.

### The limit under overload is 90 ms

It was 200 ms, for which a test of a persistent backlog had gone from 100 to 300 ms, and its reviewer judged that weaker. The test has 100 ms again.
All runs on real processes in this journal and in the performance figures were made with 200 ms.

## Limits

- The window is open until the first mark, so the onset admits one round trip of the offered load. At 10 times saturation those operations take up to a second.
- Limits in counts do not shrink with the simulator's cost scale. At scale 30 and 21 shards, the burst of hedges is a second of work, and the first second of spread load reaches only 70 to 82%.
  With a burst of 8 it reached 84 to 92%. The test uses scale 10 and 7 shards.
- A Go client of 8f30b3f ignores marks. Its throttle still reacts to the node's refusals.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

In the run, the shard of that key changed members because of two delayed nodes, and two more nodes in its cell were judged slow. So conflicts seemed the likely cause. [It was an election](slow-quorums.md).
