# K330: the first second of an overload

**Found** by the [limit cases](limit-cases.md), after the collapse had been fixed. With 256 clients, the first second completed 20 to 70% of the capacity, and some of its calls timed out.

## Causes

A simulated timeline of transfers from 256 clients at ten times the capacity has three.

| Cause | Measurement |
|---|---|
| Copies for discovery | 20,000 for the 9,000 writes of the first 140 ms, and almost no transfer finished for 300 ms. Busy nodes are silent in turn, and a silent leader's copies had no budget. That of the others was per router and node: 7,168 at once and 36,000/s |
| Every window is open until its first mark | The mark waits in the queue that the excess is filling. What the node then refuses, it has received and must answer |
| The pipeline fills | Unfinished transfers rise from 10 to 300 ms of the throughput. The work spent on them is no goodput yet |

On starved real processes, a slowdown at half of the capacity caused three copies per write too.

## Fix

- **One budget of copies per router:** three a second, and a tenth of its usual calls. A copy is refunded if it finds a leader, is answered within 5 ms, or within 40 ms while only its leader is silent.
  An unresponsive leader needs no budget, unless the router's rate surges and most nodes are silent. This replaces the rule for repeated copies.
- **A surge closes the window of a silent node** at the requests in flight, once no result has come for 25 ms and three times the usual latency. A surge is twice the rate of the last second, so a fault or a hiccup at a steady load causes none.
  The router's queue then takes everything until a result arrives.

## Measurements

The simulator's first second as a share of the capacity, and the timeouts of the run (`overload limit --duration 2s`, seed 1). The next second had 92% or more, before and after.

| Case | Before | Fewer copies | And the window (landed) | And the withdrawn limit |
|---|---|---|---|---|
| Transfers, 256 clients, 10 times | 61%; 0 | 74%; 0 | 74%; 1 | 85%; 0 |
| The same with 150 ms | 46%; 17,231 | 70%; 1,495 | 79%; 977 | 82%; 811 |
| Transfers, 16 clients, 2.5 times, 150 ms | 74%; 511 | 68%; 708 | 70%; 654 | 85%; 386 |
| Transfers, 64 clients, 2.5 times | 98%; 0 | | 100%; 0 | 102%; 10 |
| Holds, 64 clients, 10 times, 1 s | 89%; 39 | | 91%; 279 | 93%; 116 |
| Payments, 256 clients, 10 times | 67%; 0 | 71%; 0 | 72%; 0 | 73%; 0 |

The second column is an earlier form of the budget. With no copies at all, the first case gave 76%. The third and fifth cases have more timeouts than before, perhaps since nodes that copies no longer slow start more debits.

On real processes, with seven nodes on three CPUs, payments from 256 clients had 1,200 to 1,900 redirects per 100 ms at the onset, and now have 120 to 450.
Their goodput could not be compared: other load on the host moved the capacity by a factor of three between runs. With the landed code, the first second was 21 to 81% of a capacity that was fixed by hand.

## What stands in the way

**The pipeline.** Unfinished transfers still jump from about 1,000 to between 10,000 and 20,000 within 200 ms on real processes, with an almost empty queue and so without marks.
A starved node has its best throughput only with batches that large, so any limit on them trades the first second against bursts.

| Attempt | Gain | Why it is not in the product |
|---|---|---|
| Iterations of 10 ms | 74 to 80% in the first case | In one run, starved real nodes refused calls at half of the capacity |
| The same for new work only, with credits unlimited | None, or a loss | |
| While iterations take over 4 ms, unanswered requests may exceed their mean of the last second by only 50 ms of throughput. See the commit "Try a limit on the rise of a busy node's unanswered requests" | The last column. The same goodput from the third second on, and no refusal after a pause of all nodes for 200 ms at 0.8 times | A starved node applied 70 writes of a burst of 1,000, where `TestQueueDelayIsBoundedWithManyClients` requires 120. A closed loop lost 3% in its first 1.3 s. Real processes were too noisy to show a gain |

**Frames.** At ten times the capacity, the nodes receive the excess of the first 25 ms and more, and about 20,000 pings per second. Free pings added 5 points.

**Short timeouts.** `DeadlineWindow` acts only on late answers, so one wave of writes is always late. It then grows until they are late again. 0.4 to 4% of the offered calls time out in the simulator.

**Late refusals.** A router's queue takes 48 operations per node before it refuses, which is 86,000 with 256 clients. At the onset they wait for up to half of their timeout.

**Faults at 0.8 times the capacity.** In the simulator, a pause, a kill and a delay cause no refusal and no timeout. The delay misses "normal within 2 s": its p99 is 60 to 70 ms against 20, for a cause that was not traced.
One run of the pause on real processes was overloaded before its fault, so it shows nothing.

## Cost

A router that has used up its budget finds a new leader only when the old one is unresponsive, after 100 ms. In the simulator, the figures of `onset-0-of-9` to `onset-6-of-9` stayed within their spread between seeds.

## Tests

`internal/router/core/surge_test.go`, and the mutants of `mutants_overload_onset_test.go`.
