# A queue and a window for each gRPC caller

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

At 2.5 times saturation the proxy kept 19% of its goodput, refused nothing and failed 340,000 operations. All runs here are
`scenario --seconds 4` on seven CPUs of a host with a load average of 15 to 120. One build's speed varied twofold between runs, so only large differences count.

| Cause | Evidence |
|---|---|
| The stream's window of 4,000 and the turns of connections were queues outside admission | The proxy started 160,000/s of 400,000 offered, at 60 to 130 ms each, and its router refused nothing. The rest waited in grpc-go, and a timeout counts from arrival |
| The generator collapsed too | A stream with one overdue operation was closed, and each operation of its backlog became a goroutine and a unary call. The offered rate fell below 7,000/s |
| The router polled each overdue write in every tick | With 20,000 to 65,000 `Add`s pending on one shard, ticks were 39% of the proxy's CPU time, under the partition's mutex. Goodput was 16% while the nodes were half idle |
| Windows per shard add up to seconds on a node | Seven routers with 128 shards each: 10,000 to 22,000 pending per node at 20,000/s. A light caller waited behind them and was refused |

Garbage collection was not a cause: 5% of the proxy's profile.

## Options

| Step | Result at 2.5 times, one run unless stated |
|---|---|
| No limit on a stream's operations | Proxy, spread: 41%. The turns still held the excess back |
| And the generator repaired | 97%, with no refusal and 546,000 timeouts |
| And no turns, so that the router gets everything | 55%; by stream 31%, against 83%. Rejected |
| A queue per caller that refuses on arrival, before decoding | Proxy: 78% and no timeout. Stream: 99%, with 381 refusals of the light client |
| A window per caller, at 200 ms of its own throughput | 82% and 20 refusals. A light caller's own throughput would close its window, so the size became a share of the server's |
| A shard's operations share a rate of polls | Proxy, one key: 16% became 80% |
| A refusal by the router keeps its permit | Stream, one key at 4 times: 41, 44, 29% became 55, 41, 39% |
| And a congested caller's small reads and writes pause for 5 ms | 57, 63, 45%. Refusal p99 fell from 1,030 to 2,520 ms to 310 to 1,290 |
| Marks count for 600 ms | Stream, spread at 3 times: 1, 40, 11 refusals of the light client became 1, 2, 0 |
| The same with a window of 100 ms | 2, 0, 0 and no less goodput. Not chosen: a write between distant sites takes longer, which was not measured |
| A router never refuses a flow with fewer than 8 waiting | 4, 10, 1 refusals became 15, 0, 9. Dropped |
| Unary calls are parsed without a turn | A mistake. Five nodes on one CPU at 1.3 times: 55 and 49%, against 86 and 79% with turns and 85 and 93% before this work |

Not built:

- Refusing by age when a request leaves the queue. A tolerance for bursts would make the first refusals 600 ms late.
- A window that follows latency or scheduling delays. It would close in front of a slow majority, which works today.
- A window that follows every mark. One hot key would make a connection refuse all of its other keys.

A stream's message without a timeout still blocks, since a bulk job that relies on flow control looks like an open loop.

## Before and after

The same generator and engine; "before" reverts the server's changes, and is one run. The performance page has the other multiples.

| At 2.5 times | Goodput (worst second), % | Timeouts and other failures | Refusal p99, ms | Light client's refusals |
|---|---|---|---|---|
| Proxy, spread | 45 (0) to 77, 86 (68) | 417,000 to 5, 0 | 4,915 to 872, 156 | 0 to 7, 0 |
| Proxy, one key | 82 (73) to 91, 90 (81) | 0 | 4,686 to 22, 17 | 0 |
| Stream, spread | 104 (82) to 85, 98 (62) | 233,000 to 145, 124 | 5,538 to 2,556, 1,843 | 220 to 16, 41 |
| Stream, one key | 63 (51) to 74, 70 (49) | 0 | 127 to 2,523, 2,507 | 0 |
| Unary, spread, a later series for "after" | 103 (63) to 58, 77 (43) | 1,487 to 3, 3 | 778 to 1,045, 950 | 436 to 0, 29 |
| Unary, one key, likewise | 54 (31) to 61, 45 (35) | 1,698 to 0, 2,319 | 4,145 to 3,424, 4,063 | 0 |

## Missed targets

[gateway-window.md](gateway-window.md) continues from here.

- **Nodes that share CPUs.** On one key, the leader's event loop gets 0.18 of three CPUs even at 0.8 times. The open loop sends one or two operations per message, and reading, receiving
  and writing those take about a third of every node. Saturation is measured by a closed loop, whose messages are large.
- **Late refusals** at 2.5 s are probably a router's, at half of the timeout. On one key by stream they are worse than before.
- **Marks are late.** A node without CPU time showed none for 500 ms while 13,000 operations were pending. The light client's remaining refusals come from the router's queue.
- **Unary spread load trades goodput for timeouts** on a starved node: parsing a call is most of a refusal's cost.
- **The generator** stops near 450,000 stream operations/s on four CPUs, mostly on cache misses, and shares them with the proxy.

## CPU time per operation

Closed loop at 8,192 in flight, five nodes and the generator on seven CPUs, three alternating runs, in µs. The Go client cost 7.1 in one run.

| | Stream | Unary |
|---|---|---|
| Before | 22.4, 20.5, 21.5 | 53.9, 55.4, 67.0 |
| With the queues, before the last change to turns | 20.4, 16.8, 21.4 | 54.1, 47.4, 69.7 |
| And pauses of 2 ms from 64 in progress; dropped | 17.5, 19.0, 22.7 | 61.9, 55.8, 72.2 |

| Share of the nodes' profile, % | Stream | Unary |
|---|---|---|
| Event loop | 41 | 42 |
| Router | 21 | 17 |
| Gateway: input | 7 | 11 |
| Gateway: decoding and starting | 5 | 3 |
| Gateway: results and output | 10 | 8 |

The gateway adds about 5 µs to a stream's operation. Without it the engine and the router would still take 17, and at the Go client's batch sizes about 12, so 10 is out of the gateway's reach.
Its largest single items are parsing HPACK (6% of a unary call) and protobuf (about 4% of a stream's operation); neither was replaced.

At 5,000/s the proxy adds 0.2 to 0.3 ms to a read's p50. Read p99 was 2.3 to 4.6 ms with the Go client, 2.3 to 5.2 by a stream to the proxy and 3.5 to 5.6 by unary calls, so the ratio is not resolved.
`GOGC=800` in the proxy made no clear difference. The queue's worker costs an idle proxy about 4% more CPU time per call.
