# Admission control

## Problem

At five times the peak, with refused requests retried at once, a cluster must refuse quickly, keep 80% of its goodput
and be normal 2 s later. The first version bounded its queues by count only: 16,384 requests per iteration and 32,768 pending.

`go run ./scenario --server-cpus 0-1 overload` confines seven nodes to two CPUs, so that the other 30 can generate the
overload. Eight clients retry each refusal three times with no delay, so up to 20 times the peak is attempted. The peak is that of a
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

## Not solved

Some runs still have elections. Seven nodes share two CPUs, and one is occasionally silent for 120 ms or flushes late, so its peers
judge it down or slow; they were not traced further. The changes stop by themselves, and latency was normal 2 s after the overload.
Plain gRPC and JSON callers pass through a node's own client, which throttles in the same way, but were not measured under overload.

Two later runs of the final code gave 140% with 83 reweights and 26 elections on two CPUs, and 176% with no reweight and 4 elections on three.
On three CPUs the offered load was only 2.8 times the goodput, so the closed loop understates the peak.
