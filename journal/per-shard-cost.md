# CPU time per shard

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md). Its successor is [per-peer-rounds.md](per-peer-rounds.md).
The commit IDs below name builds that were not kept.

## Problem

A saturated cluster spent twice the CPU time per operation with 1,024 shards as with 128. The profile charged it to the first instructions that touch a replica:
every message and every completed flush also ran the shard's `Flush`. **The targets are missed**, and [docs/performance.md](../docs/performance.md#throughput-and-cpu-time) has the figures.

## Each change's own gain

    go test ./internal/core/engine -run '^$' -bench EventLoops -args -shards 1024 -iteration-operations 3000

The variants ran at the same time on one CPU of a busy Xeon VM, twice, and are compared by CPU time less that of the setup. Seven engines share one cache there.
Cells are the saving against the previous row, in percent. No message or file format changed.

| Change | 128 shards, 3,000 operations/ms | 1,024 shards | 128 shards, 300/ms |
|---|---|---|---|
| A read request does not flush a follower (`b9c51b4`) | 0 to 1 | 1 to 3 | 0 to 2 |
| One queue for all followers' acknowledgements (`6c1dc61`) | 0 | 2 to 4 | 2 to 3 |
| A follower waits for 256 entries or eight ticks (`5b64f80`) | 1 | -3 to -5 | 5 |
| An append does not flush a steady follower (`fabacfb`) | 1 to 2 | 0 to 3 | 2 |
| One copy per append (`5f3be43`; reverted) | 1 to 3 | 1 | 2 |

Run alternately, the first row saved 10% with 1,024 shards, and the fourth 3 to 9% in the three settings. The third replaces `8c3599c`: the entries stay in the log,
and their count bounds the successor's delay. Its effect on a takeover was not measured on a cluster. `2677043` removes a quadratic loop that was 2.7% of a saturated profile.

Together, `2677043` against `19368e2` on a 32-vCPU EPYC VM, in three alternating runs of 4 s, in µs per operation. One run of each cell was profiled.

| Load | Before | After |
|---|---|---|
| Saturation, 128 shards | 5.3, 4.8, 4.4 | 4.7, 4.4, 4.5 |
| Saturation, 1,024 shards | 11.7, 11.5, 8.8 | 7.7, 7.1, 7.0 |
| 750,000/s | 10.2, 10.0, 10.5 | 9.8, 9.7, 10.0 |

Write p99.9 at 750,000/s was 24 to 34 ms before and 31 to 38 after, higher in each pair. The longer apply jobs are the suspect.

## What did not work

The first three are in the history before "Remove the prefetch of shards".

| Option | Result |
|---|---|
| Prefetching the replicas that a frame addresses | 3 to 5% in the benchmark, and no more with ticks, flushes and stores. On a cluster with 1,024 shards, all of it gave 8.2, 8.7 and 8.1 µs against 10.3, 9.7 and 7.2; the host withheld CPU time in the first run of both and the second without it |
| No separate commit notice while the log grows | Within 1% |
| An inlined varint decoder | Within 1% |
| Huge pages for the heap | 15% with 1,024 shards, and nothing with 128. Not tried on a cluster |

One read round per peer was not built. A reply could carry a counter that rises whenever any replica of the node changes its last term or its flags, and stand for all shards while it is unchanged.

## Distance to the floor

Shares of the servers' CPU time before these changes, on six CPUs. The floor is an earlier estimate for 1,000 operations per iteration.

| Component | Saturation, 6.0 µs | 1,024 shards, 10.5 µs | 100,000/s, 36 µs | Floor, µs |
|---|---|---|---|---|
| Socket calls | 7% | 3% | 24% | 0.10 |
| The flusher | 7% | 4% | 18% | 0.08 |
| Receiving peers' messages | 10% | 16% | 9% | 0.15 for all of consensus |
| Flushing shards, with reads and the leader's applying | 30% | 32% | 12% | |
| Ticks and apply jobs | 21% | 25% | 5% without the jobs | 0.20 for all applying |
| Validating and admitting requests | 10% | 5% without validating | | 0.15 |

On 32 CPUs the kernel has 29% at saturation and 50% at 750,000/s, where it alone uses the target of 5 µs. No function of the server exceeds 5%.

## The delay of apply jobs is reverted

5b64f80 left followers behind, and is the suspected cause of a higher write p99.9 at the peak. The figures above include it.
