# Admission control in the first two releases

[admission.md](admission.md) has the mechanism that replaced this one.

## Problem

At five times the peak, with refused requests retried at once, a cluster must refuse quickly, keep 80% of its goodput
and be normal 2 s later. The first version bounded its queues by count only: 16,384 requests per iteration and 32,768 pending.

`go run ./scenario --server-cpus 0-1 overload` confines seven nodes to two CPUs, so that the other 30 can generate the
overload. Eight clients retry each refusal three times with no delay, so up to 20 times the peak is attempted. The peak was at first that of a
closed loop with 8,192 operations in flight. One run per row unless stated, on a 32-vCPU EPYC VM.

## Attempts

| Version | Goodput, % of peak | Refusal p99 | Reweights, elections | Note |
|---|---|---|---|---|
| Count limits only | 39 | 901 ms | 222, 486 | 4 CPUs, busy machine |
| 1,024 requests per iteration, delay-bounded queue, client throttle | 47 | 148 ms | 0, 0 | The same; the generator sent up to 1.1 s late |
| The same, 2 CPUs, quiet machine, two runs | 100, 106 | 118, 113 ms | 0, 117; 93, 175 | |
| A busy leader's reads go partly to followers | 122 | 105 ms | 34, 142 | |
| The throttle stays on under excess demand; bursts bounded by time (two runs) | 142, 128 | 29, 24 ms | 75, 53; 0, 59 | |

The first two rows measure the generator as much as the cluster: it could not offer 2.3 million operations a second. The three parts of the second
row were added together, so their separate gains are not known.

- **Iterations are bounded.** Long iterations made nodes miss the 120 ms heartbeat timeout, so the overload caused elections.
- **The queue is bounded by time**: what drains in 150 ms, and in 30 ms once a backlog has lasted 250 ms. The burst
  after a failover or a scheduling pause is therefore queued, not refused.
- **The client throttles itself.** After a refusal, each answer from that node permits 9/8 of a request, and the client refuses the rest.
  Nearly all of the 4 million refusals a second then cost the nodes nothing.

A limit on pending requests by throughput times delay was rejected without building: distant sites, a stalled disk and an election all
raise that count without any overload.

## Wrong guesses

- The throttle first ended 250 ms after the node's last refusal. It worked so well that refusals stopped, it ended, and the whole
  excess arrived at once. Its own refusals now extend it, and one request per tick keeps it from deadlocking.
- Goodput above 100% is not a gain in capacity. Batches are larger than in the closed loop, and the mix shifts toward reads because a
  compare-and-set must be admitted twice. Writes alone reached 111% and 94% of their peak, so the benchmark checks them separately.
  Measured against the goodput itself, the offered load is 3.5 to 4 times the capacity.

## Elections remained

Some runs still have elections. Seven nodes share two CPUs, and one is occasionally silent for 120 ms or flushes late, so its peers
judge it down or slow. The changes stop by themselves, and latency was normal 2 s after the overload.
Plain gRPC and JSON callers pass through a node's own client, which throttles in the same way, but were not measured under overload.

Two later runs of the final code gave 140% with 83 reweights and 26 elections on two CPUs, and 176% with no reweight and 4 elections on three.
On three CPUs the offered load was only 2.8 times the goodput, so the closed loop understates the peak.

## Tracing the verdicts

Every change of verdict was logged with its numbers, on a machine with other load (load average 14 to 52).

- The elections follow real silences. At the surge's onset, nodes sent no frame for 120 to over 250 ms, and their own loops showed gaps of up to 172 ms.
  Of 43 verdicts in one run (10 came from the final kill), 35 were Down, 6 a slow disk and 2 a slow network. Pause discounting was not at fault.
- A flush that waits for a CPU is read as a slow disk: 275 ms against a minimum of 0.5 ms.
- A peer that returns with a round trip 60 ms higher stays Down for up to 1 s. That can pass the 500 ms after which votes move.
- Other processes on the same CPUs make the nodes unequal. In one such run four nodes had round trips and flushes of 100 to 200 ms, and three mostly under 20 ms.

The margins for Slow, and for staying Down, now grow by the node's own longest pause of the last 2 s, and by 150 ms while it has a standing backlog.
A fault of 800 ms is still seen under overload; one under about 150 ms is seen only 2 s after it. The 120 ms timeout is unchanged, because a starved node cannot be
told from a paused one, so **a silence that long still causes elections**. After the change the slowest write was 140 ms for a kill and 154 ms for a pause (30,000/s).

The scenario now takes the peak from an open loop at twice the closed loop's rate, which gives 28 to 66% more (12% in the contended run), and offers five times that.

| Build; two CPUs | Peak | Goodput, writes, % of peak | Reweights, elections | Polled verdicts: Down, Slow |
|---|---|---|---|---|
| Before, with the closed-loop peak, load average 52 | 214,000/s | 166, 126 | 0, 34 | 21, 3 |
| Before, two runs | 426,000, 306,000/s | 116, 95; 156, 125 | 0, 0; 0, 0 | 3, 0; 10, 6 |
| Own pauses only; CPUs shared with other load, two threads per node | 98,000/s | 170, 162 | 141, 128 | 195, 101 |
| Pauses and backlog, four runs | 316,000 to 383,000/s | 115 to 147, 99 to 120 | 0, 0 in each | 1 to 5, 0 |

A fifth run of the last build, at load average 42, did not end within its limit of 80 s (others took 49 s) and was not diagnosed. In one of the four, over 0.1% of the
steady operations failed later than 2 s after the surge. The old build also passed twice, so these runs do not prove the change's gain; much of the earlier
count may have come from other load on CPUs 0 and 1. Goodput still exceeds the peak, as the mix shifts toward reads: the offered load is 3.4 to 4.3 times the goodput.

On three CPUs (one run) the peak was 504,000/s against 270,000/s in the closed loop, goodput 126% (writes 96%), with no reweight and no election.

## A pause shrank the queue

At the full peak on seven nodes, one run refused 53,664 operations 2 s after a node was slowed. It did not repeat: the same fault on the same commit
refused none. Stopping one node twice for 90 ms, 12 ms apart, refused 11,318.

The queue's limit is its delay divided by the mean duration of a full iteration, and the first sample of a backlog started that mean. A
pause of the process during a backlog therefore cut the queue from 32,768 requests to 2,048, just before the requests that had arrived in the
pause were read. The client's throttle then prolonged the refusals. Samples are now clipped to twice the mean, which starts at 3 ms.
That this also caused the first event is an inference: it left no trace.

Six such double pauses and a slow node at 750,000 operations/s, alternating runs, while other tenants slowed the host (median read 7 to 36 ms):

| Build | Operations refused |
|---|---|
| Before | 259,402; 1,037,243; 24,431 |
| After, with the changes of [peak-latency.md](peak-latency.md) | 4,203; 0; 0 |
