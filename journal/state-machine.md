# The state machine: key pages and request outcomes

## Problem

At peak one of 128 shards holds 300,000 balances and 700,000 request outcomes (150,000 writes/s kept
for 10 minutes). The budget is 80 bytes per balance. The state machine runs on the event loop, so
growth, expiry and the start of a checkpoint may not pause it for more than about 1 ms. `Scan` needs
hash order. The simulator creates millions of stores, so an empty one must be tiny.

All figures are from a 32-core AMD EPYC virtual machine (32 MiB of L3) that was running other work
(load average 4 to 16). Repeats differ by up to 40%, and a figure without a range is a single run.
Keys are uniformly random, the worst case for caches. Times include 50 ns to generate the request.

    go test ./internal/kv -run '^$' -bench . -keys 10000000

## Keys

| Option | Bytes per key | Full GC | Get | Snapshot, hash order |
|---|---|---|---|---|
| Go `map[string]entry`, 10 million keys | 126 | 220 to 340 ms | 1,020 to 1,470 ns | neither |
| Directory of pages, 10 million keys (chosen) | 49 | 46 to 56 ms, with 10 million outcomes | 1,200 to 1,360 ns | both |

A page is one pointer-free allocation of about 3 KiB: 128 slots, then up to 104 records without gaps.
It covers a range of hashes, splits at its median and merges with a neighbor. There is no dead space,
so there is no compaction. A snapshot copies the directory, and the first later write to a page copies
that page. The Go map is no faster at this size, is faster at 1 million keys (560 to 640 ns against
760 to 880), and misses the memory budget.

Rejected without being built:

- One open-addressing table and an arena per shard. Doubling rehashes 300,000 keys in one call, the
  arena needs compaction, and a snapshot copies 15 MB.
- Extendible hashing on the top hash bits. All keys of a shard share those bits, the shard count need not
  be a power of two, and keys with a long common hash prefix would blow up the directory.

The directory is searched by interpolation. Against binary search, at 4 million keys, a prefetched Get
takes 394 to 499 ns instead of 503 to 608; on Add the difference is within the noise.

### Cost by size

| Keys | Bytes per key | Insert | Get | Put | Add | Get, prefetched | Add, prefetched |
|---|---|---|---|---|---|---|---|
| 1 million | 53 | 1,310 to 1,650 ns | 760 to 880 | 990 to 1,230 | 1,020 to 1,160 | 330 to 370 | 800 to 810 |
| 10 million | 49 | 1,580 to 1,780 | 1,200 to 1,360 | 1,270 to 1,380 | 1,480 to 1,550 | 470 | 910 |
| 40 million | 49 | 2,040 | 1,640 | 2,280 | 2,150 | 750 | 1,010 |

The work per operation does not grow with the key count, but the time doubles from 1 to 40 million
keys. The design assumed about 100 ns per cache miss, which was wrong here. A profile at 4 million keys
puts 80% of a Get on four dependent loads: the slot (43%), the record (23%) and the directory's two arrays.

- **Huge pages: no gain.** With `MADV_HUGEPAGE` on the Go heap (850 MB became huge pages), Get took
  1,190 ns against 1,202 and Add 1,549 against 1,481. The hypervisor's page size was not checked. Not kept.
- **Overlapping the misses: 2.2 to 2.9 times faster on Get, 1.3 to 2.1 on Add.** `Prefetcher` runs each
  step of the lookup for 32 keys, in any mix of shards, before the next step. Go has no public prefetch
  instruction, but independent loads in a short loop overlap. Smaller batches were not measured.

### Equal hashes

XXH3 is not collision resistant: the tests construct keys with equal hashes from its public constant.
A scan cursor is a hash, so such keys stay in one page and in one scan response. To bound both, a ninth
key with the same hash is refused as invalid.

## Request outcomes

An outcome is a 64-bit hash of the request ID and key, a 32-bit hash of the whole command, and the
result as varints, including the value that a rejected Put returned. It takes 24.5 bytes of memory
at peak and about 20 in a checkpoint. The ID and key alone would take 32 bytes.

Outcomes are bucketed by the ID's timestamp in steps of 1,024 ms, whatever the retention. Expiry drops
whole buckets; the comparison of an ID with the horizon is exact. A bucket is a linear hash table of
append-only segments of about 4 KiB, so a hot key or a client with a stopped clock causes no large
rehash, and a snapshot shares segments without copy-on-write.

| Lookup in a segment, 4 million keys, 3 runs | Bytes per outcome | Add |
|---|---|---|
| Linear scan | 21.2 | 2,370 to 3,400 ns |
| Bloom filter, then linear scan (chosen) | 23.8 | 1,590 to 1,860 ns |
| Index of 32-bit slots (estimated, not built) | 26 to 31 | |

Almost every request is new, and the filter answers it from one word. A repeat scans its segment: 1.7 µs.
Operations allocate nothing themselves, but growing and splitting segments makes 115 to 150 bytes of
garbage per write.

### Collision bound

With n outcomes in its bucket, a new request matches another's 64-bit hash with probability n/2^64 and is
refused as reused. It gets the other's answer only if the 32-bit hash matches too. These are computed
figures for random IDs, not for IDs chosen to collide.

| Load | n | False refusal | Wrong answer |
|---|---|---|---|
| 150,000 writes/s over 128 shards | 1,200 | once in 3,000 years | once in 10^13 years |
| 100,000 writes/s on one key | 102,400 | once in 60 years | once in 10^11 years |

Reuse of an ID with other arguments goes unnoticed with probability 2^-32, and then gets the first
outcome. No collision applies a request twice.

## Pauses and checkpoints

One shard at peak size, whose stream is 24.7 MB:

| Call | Time |
|---|---|
| `Snapshot` | 67 µs |
| Add, with a new snapshot every 10,000 writes | mean 1.7 µs, p99.99 161 µs, maximum 835 µs in 690,000 |
| Scan, limit 100 / limit 10,000 (stops after 24 pages) | 14 µs / 185 µs |
| `WriteTo`, to a discarding writer | 7.6 ms, 3.3 GB/s |
| `ReadStore`, from memory | 42 ms, 0.6 GB/s |
| `Digest` | 16 ms |

`ReadStore` is well short of memory speed, because it rehashes every key and walks every outcome. That
rebuilds the slots and filters and validates the structure. At this rate 10 million keys with 23 million
outcomes load in 1.4 s on one core, and shards load in parallel, so it was left as it is.

## Semantics that the API leaves open

- A missing key has version 0, for Delete as for Put. Deleting it with `expected_version` 0 is applied.
- Add accepts only the form that it writes: `007`, `+5` and `-0` are not numbers.
- Both bounds of an Add apply to the new balance, whatever the sign of the delta.

## Limits

- `Snapshot` and a page split are linear in the shard's page count. By extrapolation `Snapshot` passes
  1 ms at about 400 MB per shard.
- An outcome stays until the horizon passes its ID's timestamp. The state machine has no clock, so
  its caller must refuse IDs that lie far in the future.
- A rejected Put keeps a copy of the value that it returned, up to 64 KiB, for the retention period.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

[server-cpu-per-entry.md](server-cpu-per-entry.md) later replaced the filter.
