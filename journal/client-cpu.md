# The Go client's CPU time

The client and the generator cost as much as all seven servers. The target was 2 µs per operation. **It is missed:** at 750,000
operations/s the cost fell from 9.3 to 7.6 µs, and at saturation it was 6.5 to 7.6 µs before the longer frame pause, which was not measured there.

All figures include the generator, which verifies every answer: `wallet`, 500,000 keys, seven nodes on the same 32-vCPU EPYC VM, three
alternating runs of 3 s. The VM was otherwise idle unless a row says "busy". `bench/run-local.sh` prints the figure as `client_cpu_us_per_op`.

## Floor

| Threads, with 4,096 operations in flight (one run each) | Operations/s | µs per operation |
|---|---|---|
| `GOMAXPROCS=1` | 498,000 | 2.0 |
| `GOMAXPROCS=2` | 526,000 | 3.6 |

So today's code needs 2 µs, and the rest is the price of running on several cores. An operation starts on one goroutine and ends on another, and
each of 1.1 requests writes a partition, a route, a slot, a connection and two counters that another core wrote last. By the code, that is about 17
dependent cache misses; at an estimated 200 ns each they take 3.4 µs. The profile agrees: the most sampled instructions are first loads from those structures.

Before the longer pause, the 9.3 µs at 750,000/s were therefore about 2 µs of work, 2.2 µs in the kernel (24% of the profile: small frames and wake-ups) and, as the
remainder, 5 µs of cache misses and scheduling. The guesses that came first were wrong: clock reads take about 3%, histograms 1%, and no allocation shows in the profile.

## Changes

| Change | Load | Before, µs | After, µs | Kept |
|---|---|---|---|---|
| One generator client per 375,000 operations/s instead of 250,000 | 750,000/s | 9.48, 9.24, 9.25 | 8.52, 8.49, 8.76 | Yes |
| A pause of 300 instead of 100 µs between the frames of a busy connection | 750,000/s | 8.52, 8.49, 8.76 | 7.62, 7.55, 7.91 | Yes |
| | 250,000/s | 12.5, 12.6, 12.3 | 10.5, 10.2, 11.0 | |
| | 512 in flight | 8.7, 7.8, 9.1 | 7.4, 7.0, 8.0 | |
| A read of a known version skips the ledger's update | 750,000/s | 9.30, 9.21, 9.34 | 9.32, 9.22, 9.22 | Yes: no gain, and no more code |
| One client for 750,000/s | 750,000/s | 9.48, 9.24, 9.25 | 7.52, 7.66, 7.74 | No: one client was the limit with 40 million keys ([event-loop.md](event-loop.md)) |
| One client and three pacers instead of nine | 750,000/s | 9.32, 9.29, 8.81 | 6.37, 6.04, 6.23 | No: a pacer would have 4 µs per operation |
| Six pacers instead of nine | 750,000/s | 9.32, 9.29, 8.81 | 9.10, 8.66, 8.76 | No |
| Two clients instead of eight | 16,384 in flight | 6.5 to 7.6, at up to 2.1 million/s | 6.4, 4.7, 4.9 at 1.0 to 1.4 million/s | No |
| Contended fields on their own cache lines | 750,000/s | 8.75, 9.02, 10.15 | 8.77, 8.99, 9.82 | No |
| Prefetch the slots of a frame's responses, with short bodies inline | 750,000/s | 8.77, 8.99, 9.82 | 8.39, 8.79, 9.41 | No |
| Prefetch the generator's operation, with its key inline | 750,000/s | 8.39, 8.79, 9.41 | 8.09, 8.28, 9.25 | No |
| Prefetch routes and partitions | 750,000/s | 8.09, 8.28, 9.25 | 8.19, 8.62, 9.34 | No |
| One goroutine handles the responses of all connections | 750,000/s | 8.19, 8.62, 9.34 | 8.75, 9.21, 9.80 | No |

The padding and the first two prefetches gain 6% together (9.32, 9.22, 9.22 to 8.66, 8.75, 8.62 µs), for assembly in the client library. They are
the commit "Try prefetching the client's operations".

The longer pause applies only with 256 operations in flight, so it leaves low load alone. Above that it adds 0.05 to 0.14 ms to the read p50, which is 1.4 ms at 250,000/s,
and costs a closed loop of 512 from 2 to 6% of its throughput. At 750,000/s p99 was no worse: reads 4.7 to 5.8 against 5.7 to 6.2 ms. It can delay a hedge by 0.2 ms more; no stall was measured with it.

## Refused operations

The router refuses an operation in 0.34 to 0.42 µs on one core (`BenchmarkRefusal`, busy). The generator then counted it under one mutex, which
limited 8 cores to one failure per 136 to 150 ns. In the recorder's shards they count one per 8 to 12 ns.

## `spinMutex` was deleted

It had to gain a fifth of the CPU or the throughput by itself.

| Load | With | Without |
|---|---|---|
| 16,384 in flight, million/s | 1.31, 1.69, 2.01 at 8.6, 7.3, 6.9 µs | 1.34, 2.01, 1.57 at 8.8, 6.7, 8.1 µs |
| 750,000/s | 9.3, 9.2, 10.0 µs | 8.8, 9.0, 10.2 µs |
| `Add`s to one key, 4,096 in flight, thousand/s (busy) | 211, 203, 214 at 4.2, 4.2, 4.0 µs | 205, 201, 209 at 3.8, 4.1, 4.6 µs |
| `overload-spread` at 2.5 times 250,000/s, goodput in percent of 250,000/s (busy) | 132, 84, 107, 160, 116, 106 | 104, 118, 90, 107, 95, 104 |

The medians of the overload differ by 7%, far less than its runs do. One run without it offered only 1.0 times the rate, against 1.7 to 2.4 in all others; the cause is unknown.
The inline arrays were already deleted: see [transfer-speed.md](transfer-speed.md) and [idempotency-keys.md](idempotency-keys.md).

## What would reach 2 µs

An operation must stay on one core from its start to its callback. That means one goroutine per router that polls the sockets, submits and completes, as a node's
loop does, and one such router per core in the generator. Moving only the responses to one goroutine lost 5 to 7%, because submissions and socket calls stayed elsewhere. [client-loops.md](client-loops.md) has today's form of it.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

The client and the generator cost as much as all seven servers. The target was 2 µs per operation. **It is missed:** with [a shared loop](#one-loop-per-router)
the cost fell from 7.1 to 3.0 µs at saturation, and from 8.3 to 3.6 µs at 750,000 operations/s. The sections before that one describe the default client without prefetching.

the commit "Try prefetching the client's operations". A later form of them [stays](#prefetching).

### One loop per router

With `SharedLoop`, one goroutine reads the sockets, runs the callbacks and ticks, and writes the frames. The generator's closed loop submits from its callbacks, and
its open loop from a task on that goroutine (`Router.Repeat`), so an operation stays on one core. The loop's epoll instance is nested in the Go runtime's, because a library
must not raise `GOMAXPROCS` as a node's loop does. With 256 operations in flight it runs every 300 µs and sleeps in `nanosleep`, which keeps its thread.

All rows of this table include prefetching, except the first of each load. Rows marked "noisy" are from a second VM, whose vCPUs waited for the host.

| Load | Variant | µs per operation | Million/s | Read p99, ms |
|---|---|---|---|---|
| 16,384 in flight | Before: 8 default clients | 7.10, 7.11, 7.00 | 1.69, 1.83, 1.83 | 27, 23, 22 |
| | **8 loops** | 3.16, 2.96, 2.93 | 1.95, 2.08, 2.07 | 19, 20, 18 |
| | They wait in `ppoll`, and read each response at once | 3.52, 3.30, 3.30 | 1.88, 2.13, 2.07 | 22, 19, 21 |
| | They park in the runtime, and so change threads | 4.01, 3.95, 3.61 | 1.78, 1.83, 2.08 | 28, 24, 19 |
| | 4 loops, which are the limit | 2.51, 2.41, 2.36 | 1.49, 1.55, 1.60 | 23, 22, 20 |
| | 8 loops (noisy) | 3.09, 3.30, 3.24 | 2.01, 1.89, 1.94 | 20, 21, 20 |
| | 12 loops (noisy) | 4.32, 4.38, 4.09 | 1.61, 1.67, 1.70 | 32, 24, 28 |
| | 16 loops (noisy) | 4.87, 5.47, 5.31 | 1.68, 1.44, 1.40 | 28, 27, 30 |
| 750,000/s | Before: 2 default clients | 8.09, 8.14, 8.25 | | 11.0, 7.3, 5.9 |
| | 2 loops, over 90% busy | 2.54, 2.41, 2.42 | | 43, 24, 28 |
| | 2 loops, with pacers on other goroutines | 5.87, 5.69, 5.95 | | 14, 11, 17 |
| | Before (noisy) | 7.84, 8.29, 8.48 | | 11.7, 6.3, 6.5 |
| | 3 loops (noisy) | 3.14, 3.24, 3.22 | | 16, 17, 15 |
| | **4 loops** (noisy) | 3.64, 3.68, 3.52 | | 10.6, 7.8, 12.1 |
| | 4 loops that run every 150 µs (noisy) | 4.10, 4.11, 4.09 | | 14, 11, 17 |
| | 4 loops that wait in `ppoll` (noisy) | 4.27, 4.24, 4.27 | | 57, 20, 20 |

So submitting on the loop gains 3.4 µs by itself, and keeping the thread 0.8 µs at saturation. More loops mean smaller frames, which cost both sides more.

**The p99 at 750,000/s may be worse** with 4 loops, whose p50 is the same (2.0 to 2.2 ms). A stalled loop delays all its connections, and catches up on one core.
A repetition settled nothing: its host was so busy that the cluster saturated near that rate. In six pairs p99 was 33 to 170 ms with 4 loops and 37 to 239 ms before, at 4.1 to 4.9
against 7.5 to 10.5 µs. With 6 loops, three of those six runs had 4,000 to 40,000 failed operations, whose causes were not recorded; every run verified.

### Why it is off by default

The commit "Try one loop per router, with several ways to pause" gives every router the loop. One `Client` with blocking callers, 80% `Get` and 20% `Put`, runs of 1 s:

| Goroutines | Default | Shared loop |
|---|---|---|
| 1, only `Get` | 185, 194, 187 µs per call; p50 313, 330, 316 µs | 139, 133, 130 µs; p50 316, 312, 296 µs |
| 16 | 82, 82, 83 µs; p50 803, 791, 802 µs | 56, 55, 56 µs; p50 831, 806, 804 µs |
| 512 | 266, 272, 267 thousand/s at 11 µs | 196, 209, 207 thousand/s at 8.1 to 9.2 µs |
| 8,192 | 631, 980, 791 thousand/s at 10 to 13 µs | 432, 476, 454 thousand/s at 7.7 to 8.7 µs |

It saves about a quarter of the CPU time, but one core then wakes every caller, and that nearly halves the peak. Parking in the runtime restores only the row of 512 (235 to 257 thousand/s).
The proxy and the nodes share one router in the same way, so they keep a reader and a writer per connection. A loop also makes its system calls one after the other; no cluster above
seven nodes was measured, and the generator's limit of 16 is an estimate.

### Prefetching

On one core the profile still showed about nine dependent cache misses per operation: slot, body, route, closure, the generator's operation, its key and the ledger. The router now fetches those of 16
responses together, and the generator draws its next key early. That needs one assembly instruction, since a load outside the partition's mutex would be a data race.

| Load | Without | With |
|---|---|---|
| One loop on one core, 4,096 in flight (busy; two runs) | 5.73, 6.25 µs | 4.46, 4.71 µs |
| The default client, likewise | 6.32, 6.45, 5.54 µs | 4.46, 4.97, 3.99 µs |
| 8,192 blocking callers (noisy) | 561, 670, 634 thousand/s at 14.5, 11.2, 11.5 µs | 731, 801, 859 thousand/s at 11.4, 10.8, 11.1 µs |
| 512 blocking callers (noisy) | 228, 263, 262 thousand/s | 236, 253, 255 thousand/s |
| One blocking caller (noisy) | 209, 213, 205 µs; p50 348, 362, 348 µs | 210, 232, 186 µs; p50 359, 389, 307 µs |
| The proxy, 2,048 in flight on streams (noisy) | 154, 229, 219 thousand/s at 25.5, 25.1, 25.2 µs | 213, 202, 226 thousand/s at 24.9, 22.6, 26.4 µs |

The rows of the default client also include one clock read less per call, and a counter of operations in flight per client in the generator; neither was measured alone.

### What is left

A busy loop needs 2.4 µs. Its profile is flat: prefetching is about 9%, clock reads 4%, and no function exceeds 6%. The rest of the 3.0 to 3.6 µs comes with smaller frames and pauses.
Blocking callers still cost 11 µs each, since each call starts and ends on different goroutines.
