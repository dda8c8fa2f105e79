# Server CPU per log entry

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

A saturated cluster spent 5 µs of server CPU per `wallet` operation. A profile charged each write, over its six replicas, 2.7 µs for outcomes, 3.6 µs for
the key table and 2.5 µs for garbage collection and scheduling. Stored data and digests had to stay as they are, for state copies in a rolling upgrade.

## Method

The 32-vCPU EPYC VM was busy, and alternating runs of one binary differed by 30%, which hid every change below. So the variants ran at the same time on the
same CPU, which gives them the same disturbance, and were compared by CPU time; four CPUs gave four repeats. Ratios then mostly agree within 3%. Absolute times
are inflated, and comparable only within a row.

    go test ./internal/core/replica -run '^$' -bench Follower -benchtime 300x -args -keys 500000 -write-rate 400000

It covers a follower of 128 shards from the `Append` to the store, with half Puts and half Adds on uniform keys.

## Changes

| Change | Before, ns per entry | After | Own gain |
|---|---|---|---|
| Outcomes: 32 KiB segments with a prefetched index (`267c5a3`) | 1,150, 1,158, 1,212, 1,255 | 997, 994, 1,035, 1,102 | 12 to 15% |
| The codec's reader advances an offset (`68baa66`) | 997, 994, 1,035, 1,102 | 974, 983, 1,016, 1,070 | 1 to 3%, with no new mechanism |
| `PREFETCHT0` instead of loads (`807d0a4`) | 1,197, 1,220, 1,343, 1,069 | 1,100, 1,140, 1,264, 1,006 | 6 to 8%; a first version gained 4 to 14% at 3 million keys |

### Outcomes

A bucket grew from one 4 KiB segment by splitting and by reallocating, every second, and each lookup missed the cache in a Bloom filter. Readers of
every release accept segments of any size, so only the sizes and the index changed. A bucket now takes its segment count from the bucket before it, and
drops its indexes once requests have left it.

| | Before | After |
|---|---|---|
| Memory per outcome | 23 to 24.5 bytes | 20 to 23 |
| Allocation per entry at 400,000 writes/s; at 26,000 | 140 bytes; 152 | 102; 163 |
| A repeated request, in an indexed segment | 1.2 µs | 0.3 µs |
| One of the first 200 repeats of old requests, most of which rebuild an index | 4 µs | 26 µs |
| A repeat on `8f30b3f`, in a state copy from this version | 1.2 µs | 6 µs |

The last three rows are single runs on a shard with 700,000 outcomes. That run also loaded each version's stream into the other, repeated every request and compared the digests.

## What did not work

| Option | Result |
|---|---|
| The index without a prefetch | No measurable gain: the slot missed the cache as the filter had. |
| Allocating a bucket's expected size at once | 82 bytes of garbage instead of 102, but a table of two buckets took 47 bytes per outcome. Segments double instead. |
| Passing an entry's fields instead of a struct, whose copy stalls on store forwarding | -1 to 5%, under 2% on average. Not kept. |
| 64 keys per prefetch batch instead of 32 | Within 4% either way. |
| Huge pages for the whole heap | 5 to 8% of a follower's time, which the noisier runs in [state-machine.md](state-machine.md) had missed. That is about 2% of a node, and Go has no interface for it. Not kept. |
| Profile-guided optimization | 0 to 1% here. On a cluster, user CPU per operation changed by -5 to +6% in six simultaneous pairs. A first build took 55 s on four CPUs, against 16 s. Not kept. |

Three suspects were small in profiles of a cluster with half writes and 0.5 or 3 million keys, as shares of user CPU time: the linear scan of `findLastWrite` 0.6%,
log compaction 0.7%, and writing checkpoints 0.9%. Concurrent marking and sweeping took 0.7 to 1.4%, and allocation 3%.

## Distance to the floor

The profile of a follower is now flat. Decoding twice takes about 15%, parsing and copying the log 10%, the key lookup with its prefetch 20%, and hashing for the
request digest 10%. The first decode lets a replica halt before an entry that it cannot apply, and the digest is a stored format. On a cluster with 3 million keys,
prefetching remains 10% of user CPU time, probably in page table walks.

## Longer apply jobs, not kept

Commit `8c3599c`, a build that was not kept, lets a follower that is not the successor collect eight ticks of entries per apply job. It saves 10 to 12% per entry, and its effect on a takeover was not measured on a cluster.
It shifts the simulator's random stream, after which `TestOverloadKeepsItsGoodputAndEnds` fails at ten times saturation: one key has just under 90% goodput, and spread load 85% with two takeovers.
Without that shift the figures are identical, so the fault is the admission's: over 32 seeds the worst second for one key is 90 to 100%. [A simpler delay](per-shard-cost.md) replaced it.
