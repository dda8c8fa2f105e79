# Latency at the peak: threads, not instructions

## Problem

At 750,000 operations/s over 40 million keys, write p99 was 14 to 15 ms against a target of 10. A compare-and-set crosses eight iterations of the
[event loop](event-loop.md), and an iteration took 650 µs although the pacer asked for 400. The profile suggested more CPU: a second loop per node.

## Wrong guesses

- **"The loop is saturated."** Moving the followers' entries to a second goroutine took a quarter of its work away and changed write p99 from 16.0
  to 15.1 ms. Timing the loop's phases by the clock showed why: 200 to 280 µs of each iteration were the pacer's sleep, and sleeps held
  about half the time of all iterations above 1 ms. A CPU profile shows none of that.
- **"Then sleep less."** With no pacing, write p99 was 21 and 34 ms on a shared machine. Spinning through the interval cost 3 µs more per operation and left p99 unchanged.

The long sleeps were the Go runtime's. It preempts the loop every 10 ms, and the goroutine then waits for some thread to take it. With
`LockOSThread` the sleeps' share of long iterations fell from between 13 and 29 ms per second to 1 or 2. Threads also waited for a CPU for 15 to 20% of the
time while a third of the CPUs were idle. Pinning each node to three CPUs gave the unchanged code a write p99 of 8.7 and 10.2 ms, but
a server cannot assume that.

## Each change's own gain

Seven nodes and the generator on an otherwise unused 32-vCPU EPYC VM, 2 million keys, 750,000 operations/s, three interleaved runs of 5 s, all
verified. Each row differs from "kept" in one setting.

| Build | Read p50 / p99, ms | Write p50 | Write p99 | Server µs per operation |
|---|---|---|---|---|
| Before (`58e941d`) | 2.5 to 2.7 / 5.8 to 7.3 | 5.3 to 5.8 | 10.2 to 12.7 | 7.7 to 8.3 |
| Kept (`125ee28`) | 1.7 / 4.6 to 4.8 | 3.8 | 7.8 to 8.4 | 9.2 to 9.4 |
| Followers' entries applied on the loop, once per tick | 2.0 to 2.1 / 6.9 to 7.4 | 4.4 to 4.8 | 11.2 to 11.5 | 8.4 to 8.6 |
| The loop has no thread of its own | 2.0 to 2.1 / 6.0 to 6.5 | 4.4 to 4.6 | 10.2 to 11.3 | 9.0 to 9.1 |
| Interval of 400 µs instead of 200 | 2.3 to 2.4 / 5.4 to 5.6 | 4.8 to 5.0 | 9.3 to 9.7 | 7.6 to 8.0 |
| The flusher parks on its channel | 1.6 to 1.7 / 4.0 to 4.2 | 3.8 to 4.2 | 7.1 to 8.0 | 9.2 to 9.7 |
| Added: the flush starts before the iteration's reads | 1.7 / 4.4 to 4.5 | 3.6 to 3.8 | 7.3 to 7.8 | 9.2 to 9.6 |
| Added: the client pauses 100 µs instead of 250 | 1.6 / 4.2 to 4.4 | 3.6 | 7.4 to 7.6 | 9.2 to 9.4 |

The first three changes work only together, and the shorter interval costs a fifth more CPU at this load. The flusher's polling gains nothing at p99. It is kept for low load,
where an `Add` took 0.82, 1.95 and 0.84 ms against 0.92, 2.38 and 1.18. The threads cost an idle node 0.004 cores.

Two more changes, from two runs each on a noisier host, against a write p99 of 10.9 and 12.0 ms:

- **Balanced peers: 9.4 and 9.8 ms.** Nodes prefer peers with which they share most shards. On seven nodes the differences are rounding, yet
  they made all prefer the same three, and one node received 10,300 frames/s against another's 3,300. Differences under 0.1 are now ignored.
- **A generator with 12 threads instead of 32: 8.2 and 8.7 ms.** Its own send delay fell from 2.3 to 1.2 ms at p99; 30% of its CPU time had been in the
  scheduler. This gain is the generator's, not the store's, and it is part of the difference between "before" and "kept".

No gain: two or six generator clients instead of three, no pause in the client, fewer pacing goroutines, and no garbage collection in the generator. A
100 µs scheduler slice (`sched_setattr`) and a timer slack of 1 µs were within the spread between runs.

## Applying on a second goroutine

Several engines per node would each need a log, connections and health estimates, and would multiply frames and flushes. Instead a follower lends its store
to a job once per tick, and any other use of the store first finishes that job itself. No result depends on the second goroutine's timing, so the
engine stays deterministic, and a starved goroutine cannot build a backlog. It replaced the loop's applying in 30 µs steps (`58e941d`).

The first tests never met a pending job: the test harness and the simulator's digest check both finished it at once. Now half the seeds append while one is
pending, and a mutant that uses a lent store is caught.

## Ten minutes at 40 million keys

The 5 s runs above promised a write p99 under 10 ms. Over 10 minutes it was 11.1 and 12.4, against 14.2 before these changes, and 8.7 in the median second of both runs.
158 and 182 of the 600 seconds were above 10 ms. In the worst ones only writes were slow (read p99 4 to 6 ms, write p99 30 to 70), and the host withheld almost no CPU.
The disk's mean write time rose from 0.13 to between 0.4 and 0.7 ms within about 2 s of most of the worst; the two clocks were aligned no better than that. All seven logs and their checkpoints share that disk, at about 200 MiB/s,
so no quorum can avoid it.

To isolate the disk, the data directories were put in memory (`tmpfs`, so no real flush), in alternating runs of 75 s. Write p99 was 8.3, 6.9 and 7.6 ms, against 10.1 and 10.8 on the disk; a third
run on the disk did not finish while the host withheld 8 CPUs. So the disk accounts for about 3 ms, more than the miss. A disk per node was not tried.

Under continuous reweighting, the first run had 354,971 refusals and a write p99 of 36 ms, while the host withheld 534 CPU seconds and the generator itself was up to 176 ms late.
Its per-second figures were not kept, so the host as the cause is an inference. Two more runs refused nothing: write p99 was 16.6 ms with 1.4 CPUs withheld in the median second, and 12.8 on a quiet host.

The shorter interval cost nothing at saturation: 2.0 to 2.1 million operations/s, and 11.6 to 13.5 times etcd in six runs.

## Low load

Reads at 1,000/s and `Add`s at 500/s, three interleaved runs each. The host's state moved the same build's read p50 between 0.37 and 0.53 ms, more than any option did.

| Option | Read p50, ms | `Add` p50, ms |
|---|---|---|
| None | 0.37, 0.46, 0.53 | 0.92, 2.38, 1.18 |
| The flusher waits in its own `epoll` (kept) | 0.39, 0.72, 0.47 | 0.82, 1.95, 0.84 |
| It waits on an `eventfd` in the runtime's poller | 0.39, 0.92, 0.37 | 0.78, 2.13, 1.10 |
| It blocks in `read`; 1.5 to 2 times the CPU | 0.44, 0.57, 0.45 | 1.00, 1.45, 1.82 |
| Timer slack of 1 µs | 0.42, 0.77, 0.42 | 0.99, 1.26, 1.01 |
| The loop spins for 200 µs while a request is open | 0.42, 0.65, 0.46 | 0.98, 1.93, 1.40 |
| An idle client writes on the caller's goroutine | 0.40, 1.17, 0.41 | 0.92, 2.99, 0.96 |

Asynchronous I/O from the loop was not built: its submission can block on the file system, and a stalled disk must never stall reads.

The floor is two round trips between two threads (about 0.2 ms) and one flush alone on the disk (0.26 ms). A real read also includes the generator's own timer (0.05 ms)
and waits for the slower of two peers. A real write waits for the slowest of four flushes that share one disk, each started and reported across threads.
