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
loop does, and one such router per core in the generator. Moving only the responses to one goroutine lost 5 to 7%, because submissions and socket calls stayed elsewhere. It was not built.
