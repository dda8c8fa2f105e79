# One window per gateway, which follows the wait for a CPU

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

With [a queue and a window per caller](caller-queues.md), a node still refused after 2.5 s, and kept half of its goodput in the worst second.
Unless stated, runs are `scenario --seconds 4 --interface stream --server-cpus 0-1 --multiples 2.5` with four more CPUs for the generator, on a busy host.
Saturation was fixed at 96,000/s for spread load and 84,000/s for one key.

## Where the seconds were

The evidence is from counters per half second, `ss`, an execution trace and `perf`.

| Candidate | Finding |
|---|---|
| The generator | Not through a node's stream: it offered the full rate with 2.5 of its four CPUs. It is the limit for unary calls, at 60 µs each, and beside the proxy above 500,000/s |
| grpc-go's stream quota and HTTP/2 flow control | No sign: the gateways received the offered rate in every half second |
| Go's scheduler | **The cause.** In 1.5 s, one node's goroutines waited 9.6 s after a `Gosched`, and its intakes 9.9 s for a turn. Sockets held 15 to 86 KB unread. The event loops had 21% of the CPU time |
| The nodes' queues | Empty, so 0.4% of the results had a mark in the first 1.5 s. The windows stayed open until 190,000 requests were in progress, at 1.2 to 1.5 s each |
| The intake | Another 1.1 to 1.4 s. Its limit was 600 ms of the *peak* rate of *starts*, which is the offered rate while the window is open. Some requests reached half of their timeout |
| A compare-and-set | It is timed from its `Get`, so a refused `Put` was a late refusal |
| Small messages | The open loop sent 1.0 to 2.3 operations per message. Receiving those through connect took 17% of the CPU time |

## Steps

Each is on top of the last, and one run unless several figures are given. Goodput is in percent, with the worst second in brackets; refusal p99 is in ms.

| Step | Spread | Its refusals | One key | Its refusals |
|---|---|---|---|---|
| Before | 84 (49), 85 (62) | 2,572, 2,638 | 45 (40), 43 (39) | 2,556, 2,523 |
| Messages that arrive together form one batch | 79 (55) | 2,556 | 47 (46) | 2,507 |
| One window per server, which closes when timers are late; limits from the mean rate of results; follow-ups refused last; pauses of 15 ms | 119 (110) | 135 | 54 (50) | 377 |
| Marks per caller again, since a light client's shards outvoted the hot one | | | 56 (45), 61 (59) | 49, 50 |
| `SO_RCVLOWAT` during a pause. The scheduler's share of the profile fell from 11.6 to 6.5% | | | 66 (62), 66 (62) | 47, 51 |
| A pause is a quarter of the latency | 120 (99) | 145 | | |

The parts of the third step were not timed separately, except for the pauses: alone, with other yields, they gave 79 (48) for spread load and 64 (63) for one key.
Through the proxy, pauses exhausted a stream's flow control window. Limiting them by the rate of input cut the refusal p99 on one key from 191 to 57 ms.
A queue limit from the mean rate refused 72 and 8,012 operations of two closed loops, so a queue takes at least 512.

The window has no state beside the throughput and the count in progress. Timers were 1 to 4 ms late on these nodes; the threshold of 1.5 ms is above the millisecond by which the runtime rounds.
Latency is still no signal, since a slow majority raises it. A server that lacks CPU time *and* has a latency above 150 ms falls to 1,024 requests in progress.

## Before and after

The engine of `5161fb1` with this gateway, and with that of `d9cdd17`; three alternating runs at 2.5 times. The performance page has the CPUs and the saturation, which the new code set for both.

| | Goodput before | After | Refusal p99 before | After | Light client's refusals |
|---|---|---|---|---|---|
| Stream, spread | 45, 59, 70 (30) | 107, 94, 114 (87) | 2,056 to 2,753 | 95 to 124 | 63 to 141, then 0 |
| Stream, one key | 52, 55, 53 (46) | 76, 86, 77 (71) | 2,523 | 50 to 55 | 0 |
| Proxy, spread | 99, 102, 100 (84) | **92, 91, 89 (63)** | 524 to 1,155 | 741 to 1,045 | 9 to 27, then 10 to 36 |
| Proxy, one key | 90, 89, 75 (67) | 91, 86, 82 (77) | 12 to 14 | 37 to 39 | 0 |
| Unary, spread | 83, 74, 71 (53) | **67, 59, 59 (51)** | 1,819 to 2,130 | 684 to 807 | 0 to 3, then 0 |
| Unary, one key | 12, 38, 32 (0) | 34, 30, 45 (12) | 2,867 to 4,325 | 459 to 561 | 0 |

Spread load lost goodput where seven nodes share one CPU. The likely cause, not tested: their latency at saturation exceeds the window's 150 ms, so rounds are smaller.
The proxy's collapse when the generator was asked for 10 times was not traced, or run with the earlier code.

At 80,000/s by stream, `peak-kill` failed 31 operations before and 0 after, and `peak-delay` 282 and 1. `peak-pause` failed 691, 7,898 and 14,174 before, and 19,611 and 14,345 after:
the generator keeps its streams to the paused node until an operation is overdue.

## No gain

Three alternating runs of spread load, with saturation at 110,000/s:

| | Goodput | Refusal p99 | Light client's p99 |
|---|---|---|---|
| As chosen | 118, 112, 115 | 104, 100, 114 | 602, 606, 635 |
| Starts yield to the scheduler, and senders do not | 111, 117, 116 | 109, 85, 115 | 639, 557, 651 |
| A window of 100 ms instead of 150. Not chosen: a write between distant sites takes longer | 112, 106, 110 | 100, 82, 88 | 447, 440, 404 |

## CPU time per operation

`DEV_FLAGS='--nodes 5 --replicas 5' bench/run-local.sh wqkv --interface NAME --rate 0 --concurrency 8192 --duration 5s --keys 100000` on six CPUs, alternating, in µs. The Go client cost 4.8 in one run.

| | Stream | Unary |
|---|---|---|
| Generated code for `Get` | 12.7, 13.4, 14.1 | |
| `Get` field by field (chosen) | 11.9, 12.2, 12.7 | |
| And a router's frame every 2 ms instead of 0.3. Dropped, since it adds latency | 11.8, 11.9, 12.1 | |
| A second series: 8f30b3f | 13.5, 12.9, 13.0 | 33.1, 31.8, 32.3 |
| As chosen | 12.3, 11.3, 11.6 | 27.4, 28.2, 28.6 |
| Upper bounds, dropped: no clock reading or pending count per request, and header blocks with one allocation and fewer checks | 11.9, 11.4, 11.3 | 28.1, 26.9, 25.5 |

Of a stream's operation, the event loop takes 43%, apply jobs 9%, flushes 7%, the router about 17% and the gateway 20%. Each node forwards to every leader, so rounds are smaller than with the Go client.

## Missed targets

- **Unary calls.** Reading and refusing one costs about 7 µs on a starved node, against 34 for a served one. At 2.2 times, that is 43% of the CPU time, and nearly half of it decodes headers.
- **One key through nodes that share CPUs.** The busiest thread gets 7% of two CPUs, while all seven nodes read and refuse.
- **Refusals of spread load** wait for a pause and for a CPU in each direction.
- **HTTP/1.1** has one call per connection, so a queue per caller would never fill.
