# Saturation and the tail on one machine, after the admission work

**Both targets of issue 55's last row are missed.** `wallet` saturates at 0.84 to 0.91 times the rate of `ef65440`, against 1.25. Write p99 at 750,000/s is 14 to 19 ms, against 10.
The windows per node and the deadlines cost little, and what they cost is won back within the noise.

## Method

`bench/run-local.sh BINARY --keys 500000` on 32-vCPU machines that ran nothing else, with the builds in turn. Runs last 3 to 6 s and have no warm-up; all were verified. Cells list the runs in order.
Each table is from one machine. Runs of one build differ by 5%, and a machine's first run is often a third slower.

## What the admission work cost

| Load | `c1899175` | With windows per node and deadlines (`80821bd2`) |
|---|---|---|
| 16,384 in flight: million/s; client µs | 0.99, 1.65, 1.67; 5.6, 4.4, 4.4 | 1.54, 1.60, 1.64; 4.9, 4.8, 4.7 |
| 750,000/s: write p99, ms | 14.0, 13.9, 14.2 | **22.0, 27.4, 23.2** |
| Keyed transfers, 8,192 in flight: thousand/s | 202, 234, 243 | 228, 240, 236 |

**Wrong guess:** that a burst at the start closed a node's window. In none of 15 runs did the clients count over 100 marks or queued operations. The old generator against the new nodes had the old p99.

Nearly all slow operations had been sent late, most of them in the first 200 ms. In its first 50 ms the generator took over 5,000 page faults, since its ballast puts each new operation on an unused page, and it fell 15 to 25 ms behind.
A client's loop has little time to spare at 150,000 operations/s, so the 0.2 to 0.3 µs that the admission added probably lengthened that recovery.

## Changes

| Change | Gain |
|---|---|
| A definite result releases the node's permit under the lock that records it; only an operation's first attempt is prefetched | Measured with the next two |
| The generator's pacers run in the rounds of their loops, instead of handing over each burst | The client at 750,000/s: 5.8, 5.6, 5.4 µs before, and 5.1, 5.0, 4.9 after. At saturation, where no pacer runs, the client is 0.15 µs cheaper, which is within the noise |
| The event loop prefetches its reply targets, and copies less | `Respond` and `allocateTicket` fell from 6.2% to 3.7% of the loop, in one profile each on seven CPUs. Saturation: 0.88, 1.46, 1.63, 1.68, 1.75, 1.68 million/s before; 1.73, 1.67, 1.74, 1.74, 1.82, 1.72 after |
| The generator makes 64 MiB of its heap resident before the start | Faults in the first 50 ms: 5,600, 5,200, 6,000 before, and 980, 790, 580 after. Write p99 of the first second: 26, 29, 35 ms before, and 23, 22, 22 after |

The second and the fourth change only the benchmark, and no user's client.

| Load | `c1899175` | With all four |
|---|---|---|
| 16,384 in flight: million/s | 1.14, 1.63, 1.78 | 1.65, 1.56, 1.70 |
| 750,000/s: write p99, ms | 12.7, 16.6, 12.4 | 13.8, 15.3, 13.6 |
| Keyed transfers: thousand/s | 200, 248, 266 | 245, 250, 244 |

| Load, on a busier host | `ef65440` | With all four |
|---|---|---|
| 16,384 in flight: million/s; server µs | 1.58, 1.74, 1.84; 6.0, 5.8, 5.7 | 1.32, 1.58, 1.66; 7.6, 6.8, 6.5 |
| 49,152 in flight: million/s; refusals | 1.79, 1.45, 1.21; 0, 19,656, 32,474 | 1.43, 1.53, 1.62; 9, 0, 0 |
| 750,000/s: write p99, ms | 16.6, 10.9, 11.5 | 18.6, 15.6, 19.3 |

No run at 750,000/s, with 16,384 in flight or of transfers had a failure.

## What did not work

| Option | Result |
|---|---|
| A second thread writes a node's frames. It is the commit "Write a node's frames on a second thread, and vary the batch limits (experiment)", which the next one reverts | The loops fell from 95% to 80% busy, **and the rate from 1.54, 1.65, 1.67 to 1.45, 1.46, 1.45 million/s**. At 750,000/s a read's p50 rose from 2.0 to 3.1 ms. A closed loop's rate follows its latency, and each of a read's hops now waits for another thread |
| 12 clients instead of 8 at saturation | 1.54, 1.65, 1.67 against 1.51, 1.68, 1.66 million/s: the generator is not the limit |
| 7 or 9 clients instead of 5 at 750,000/s | With 9, write p99 was 15.1, 12.7, 13.2 ms against 13.8, 15.3, 13.6, for an eighth more client CPU |
| A time slice of 300 µs (`sched_setattr`) for the loops, for all threads of the nodes, or for the generator's too | The seconds after the first stayed at 9 to 16 ms, with single ones far above, as without |
| Iterations every 100 µs instead of 200 | Write p50 falls by 0.5 ms, and the p99 of later seconds by 1 to 2 ms, for 8% more server CPU. A whole run still had 16 to 20 ms. Not kept |

## Why more operations in flight lower the rate

An iteration starts at most `MaxIterationWeight`, about 1,000 of these operations. So batches stop growing at about 16,384 in flight, and the rest only adds a queue and larger working sets.
With 49,152 the wait reaches `TargetDelay`. Then 4 to 9% of the results are marked, a fifth of the operations wait in a shard's lane, and the client takes 7 to 8 µs instead of 4.5.

With three times the weight and 12 clients, that load completed **1.88, 1.94, 1.82 million/s instead of 1.46, 1.65, 1.42**. Twice the weight gave about 3% with 16,384 in flight.
It is not kept. The limit bounds how long a full node leaves its peers unanswered, and the [limit cases](limit-cases.md) were all measured with it. A limit that grows only while iterations take a few milliseconds is the next thing to try.

That closed loop is still refused at times: 24, 9 and 329 operations in three of twelve runs, and 22 in one of three on `c1899175`. The one recorded cause was the full queue of a shard's lane.

## What stands in the way

**Saturation.** The loops are 86 to 96% busy, at about 3.8 µs per operation, and the target needs 3.0. Batches three times as large still take 3.5.
In a profile on seven CPUs the loop has no large part:

| Part | Share of the loop |
|---|---|
| The leader's applying, with its outcomes and history | 15% |
| Socket calls | 15% |
| Answering reads; prefetching their keys | 11%; 5% |
| Admitting requests; decoding them | 11%; 6% |
| Peers' messages | 9% |
| Ticks | 5% |
| Rounds, appends, the writes' prefetching and the rest | 23% |

The parts that need no engine state are a fifth, and moving the largest of them cost more in latency than it saved. So the target needs [several threads per iteration](shard-groups.md).

**The tail.** After the first second, the quietest seconds have a write p99 of 9 to 12 ms, and the first has 14 to 23. In the worse seconds, about as many operations were sent over 4 ms late as took over 12 ms.
The generator's send delay is 2.3 to 3.5 ms at p99, against 1.6 to 2.0 for that of `ef65440`. Why its loops stall was not found; one cause is [the CPU that takes the disk's interrupts](late-generator.md).
