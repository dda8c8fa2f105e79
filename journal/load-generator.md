# The load generator

## Problem

Every figure of the project comes from `wqkv bench`. It has to drive 750,000 operations a second over 40 million
keys while sharing a machine with the cluster, must not flatter the store during a fault, and has to verify every
answer, also when it runs on many machines from which only about 60 MB can be collected.

## Cost of the generator

An operation is a pooled state machine driven by the routing core's callbacks. Key ranks come from rejection-inversion
sampling (the standard library's Zipf needs an exponent above 1, and a table for 40 million ranks would add a cache miss
to every draw). `go test ./internal/bench -run '^$' -bench Generator -benchtime 1x` runs reads against a store that does
nothing, over 40 million keys. With four pacers, on a 32-vCPU EPYC VM with a load average of 10 to 15:

| Rate | CPU per operation | Send delay p50 / p99 | Allocations in 5 s |
|---|---|---|---|
| 100/s | 183 µs (wake-ups) | 0.11 / 0.48 ms | 903 |
| 750,000/s | 2.2 to 2.4 µs, 1.7 cores | 0.26 / 0.43 to 0.64 ms | 1,661 |

The guess was well under 1 µs. In the profile the Zipf draw is only 0.11 µs. The rest is the per-key state (0.5 µs, a
cache miss), the histograms (0.3 µs, cache lines moving between cores) and the pacers' wake-ups (0.4 µs).

- **Tried and dropped:** `MADV_HUGEPAGE` on the per-key state. Three alternating runs: 2,379 / 2,367 / 2,337 ns without,
  2,281 / 2,233 / 2,220 ns with. Five percent did not justify `unsafe`.
- Pacers sleep on a timerfd, because an idle Go runtime rounds its timers up to a millisecond, which is the size of the
  latencies being measured. At high rates a pacer sleeps at least 200 µs and sends a batch. That delay is counted as
  latency and is also reported as `send_delay`.

With the real client and a seven-node cluster on the same, oversubscribed machine (load average 25 to 45) the process uses 11 to 13 µs
per operation at 750,000/s, about 9 cores, far more than the figure above. A profile gives a fifth to `write` system calls, an eighth to the
scheduler, and spreads the rest over cache misses and mutexes in the routing core and the generator.

- **Wrong guess:** one pacer per 200,000 operations a second. Four pacers fell behind: 681,000 and 673,000 ops/s with a send delay
  p99 of 440 and 496 ms. With one per 64,000, one run held 749,586 ops/s with a send delay p99 of 1.07 ms; the other reached 621,000, and later runs
  at a load average near 40 reached 667,000 to 729,000. These need repeating on an idle machine.
- **Tried and dropped:** waking all pacers together every 400 µs, for fuller frames. CPU seconds of three alternating runs: 39 / 39 / 46
  without, 39 / 47 / 46 with. No gain was visible through the noise, and it adds latency.
- The gRPC client is limited to two connections per endpoint, as etcd's is. It changed nothing: 38,868 and 39,574 ops/s with up to
  1,024 connections, 39,467 and 39,168 with two.

## Not flattering the store

- A failed operation enters the histogram at the timeout. Recording its real latency would let quick refusals improve p99.
- Latency is assigned to the second of the intended send time, so the onset of a fault shows in the right second.
  Throughput is assigned to the second of completion: by intended time, an overloaded store would seem to keep up.
- A live line printed when its second ends misses the slowest operations. `demo` therefore prints each second one second late.
  That did not cover failures, which take the whole 10 s timeout: with five of seven nodes paused for 17 s, all 14 rows showed `FAILED` 0
  and seconds without an answer showed a p99 of 0.00, while the closing report had 7,132 failures. A row now counts the failures since the
  previous one, and a last line the rest; in a repeat they added up to the report's 7,166.

## Whose keys are these?

The workload uses keys like `account/00001234`, and so does a real wallet. Options:

| Option | Verdict |
|---|---|
| Refuse if any key exists | A second run would fail. |
| A marker key that lists the loaded range | Wrong after an interrupted load, or when a user later writes into the range; needs coordination between generators. |
| Recognise own keys by their balance, in a band around 7.315e12 | Chosen. No state, and the band doubles as the bounds of each `Add`, so the store itself refuses to touch a foreign value. It costs six more bytes per value than a seven-digit balance. |

## Verifying with small files

Per-key deltas for 40 million keys are tens of megabytes per generator. But the expected balance is a sum over the
generators, so any linear function of it can be summed too. Each generator keeps 256 sums of (odd pseudorandom weight of the key)
x (its deltas, plus the initial balance of the keys it loaded) modulo 2^64, and the same sums over the final balances of its
share. The totals must agree. An odd weight is invertible, so a single wrong balance is always detected. The read-back must
wait until all generators have resolved their writes; the barrier is a counter in the store, so the generators need no other channel.
Per-key deltas remain as an option for finding the key.

## Porcupine on a hot key

Porcupine keeps a bit set of the history per visited state, so its memory is quadratic, and it backtracks over
subsets of concurrent reads. Ten minutes of the merchant are three million operations. Here every answer carries a version,
which leaves one candidate order: writes by version, and reads of a version by invocation time. The model accepts only that order, and
the history is checked in segments of 2,048, each preceded by an operation that stands for the earlier ones. This is stricter than
plain linearizability, since it also requires that versions increase. Clock error is allowed for by moving every return time later.

The sampled accounts start at rank keys/1000 (at most 1,000), because the first rank alone takes 5% of all reads. The most
popular keys are still covered by the version check on every answer.

## The comparison with etcd

etcd has no `Add`. Emulating it with a read and a transaction would give etcd more work than wqkv, so in the comparison every write of both
systems is a compare-and-set. A first check of the harness on the loaded machine (one 5 s run, 3 CPUs per member, 2,048 in flight) gave etcd
45,169 ops/s at 176 µs of server CPU per operation, in line with the 44,000 to 60,000 ops/s and 199 to 247 µs measured earlier with
another generator.

The first side-by-side run (one round of 5 s, load average 25 to 35, so only indicative): etcd 39,588 ops/s at 186 µs, wqkv 467,713 at
15.8 µs, wqkv through plain gRPC 27,658 at 293 µs.

## Failures at 8,192 in flight

The comparison once reported 18 to 36 failures in 6 million wqkv operations. A build that printed every failure, those of the warm-up included, had 394 in three
runs of 6 s on 8 shared CPUs. All were compare-and-sets on three keys, 345 of them on one. Each had lost 439 to 718 races in its 10 s, and no request
of any took more than 56 ms. 255 were counted as `timeout` and 139 as `unavailable`, because the deadline cut their last read short. A closed loop causes this:
workers that draw a popular key stay on it, and only one of them wins each round trip.

Such a failure is now `conflict_timeout`, for every store, if no request took more than a tenth of the timeout. "Any timeout after a conflict" was rejected, since it would
hide a stall. The rule errs the other way: when etcd's requests took over 1 s on an overloaded machine, its 3 to 6 timeouts per run were counted as other failures.
In eight later runs of 12 to 15 s, all 3,171 of wqkv's failures were conflict timeouts. A ninth, on CPUs shared with builds, had 67,803 other failures, whose causes
that build did not print. They did not recur.

etcd's runs of 15 s were unverified: a transaction that the deadline cancels has an unknown outcome, and cannot be resent. It may now finish up to 30 s late, and still counts as failed.
