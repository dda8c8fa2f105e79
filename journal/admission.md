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

### No gain

Each in three seeds at 10 times saturation: a decrease by an eighth instead of a quarter; marking by the queue's length as well as the wait; and emptying the hedge budget at a mark.

## Limits

- The window is open until the first mark, so the onset admits one round trip of the offered load. At 10 times saturation those operations take up to a second.
- Limits in counts do not shrink with the simulator's cost scale. At scale 30 and 21 shards, the burst of hedges is a second of work, and the first second of spread load reaches only 70 to 82%.
  With a burst of 8 it reached 84 to 92%. The test uses scale 10 and 7 shards.
- A Go client of 8f30b3f ignores marks. Its throttle still reacts to the node's refusals.
