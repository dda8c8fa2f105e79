# How a leader checks a write against the archive

**State.** `internal/core/lookup` has the filters and the reads, and `shard/check.go` joins them to the write path. [The protocol](../docs/archive.md#checked-writes) has the rules and bounds.
All times below are from a machine of 32 virtual CPUs (Xeon, 2.8 GHz) at a load of 70 to 145, on three of them. They compare designs, and do not show that a target is met.

## The problem

Outcomes are in [files](archive-files.md), and apply must not read one: replicas would then apply at the speed of their slowest disk, and replay would need files that merges have deleted.
So the leader reads before it proposes. That puts a disk, which stalls every day, in front of a write that until now needed only some quorum of disks. And "not found" pays the money again, so it must never be a guess.

## Any node can do a read

| Option | Result |
|---|---|
| A peer checks the write against its own catalog | It needs one peer with every file intact. It must wait for its apply job, and its catalog may be older than the leader's, so the answer may be stale |
| **The leader names the files, by their descriptors** | The peer needs no replica. Files that are intact on different nodes complete one check. A request has about 75 bytes per file |

Only the second was built. A result names its file and its hash. Matching it by the request's ID and position would be shorter, but a reply to the node's previous process could then make a stored key absent.

Files are not pinned during a read. A merge may delete one, the read then fails everywhere, and the leader starts again with its new catalog.

## A check is extended, not repeated

The check travels inside the encoded write from the moment it exists. A write that waited for a read, a turn or a pause therefore needs no other state, and a later file costs it only a probe of that file's filter.
Repeating the whole search would starve a write whose reads take longer than a tail takes to fill.

A check covers the frozen tail too, so the leader's own `AddFile` makes no entry stale. What remains is a new leader that gets a write in the iteration of its election, before it has applied a `Freeze`.
The schedule for that has to deliver the votes by hand. Two runs with 1.1 million checks and several changes of leader had no stale entry.

The refusals for a limit and for a stalled destination moved from the engine's admission into the shard, behind the check. A new write at a limit thus costs its reads before it is refused.

**A first version broke turns.** A write may pass a turn if it arrived before the previous turn ended, since it was then at the head of the queue. A write that was searching was in no queue, entered the log in the middle of
the next turn, and made that caller's `Put` fail. Its time of arrival is now the end of its search.

## When to ask a peer

A fixed 2 ms, as for a commit, would double every read on disks that all take 5 ms, and so make them slower. Each node therefore has a moving average of its latency, and the age of its oldest unanswered request, both for one second.
The leader waits for twice the best peer's figure. With every disk at 10 ms, 300 searches take fewer than 330 reads (`TestEquallySlowDisksAreHedgedRarely`).
That was not enough while the CPUs were saturated: in one run, 98,000 searches sent 133,000 requests to peers, and did 3.5 reads each instead of 2.3. So hedges now have a budget, of one per four searches.
Its effect on such a run was not measured. A peer that lacks the files answers fastest, so a failure counts as 100 ms.

## The cost of the filters

`BenchmarkCheck`, ns per new write, lowest and highest of alternating runs: four for one shard, and three for eight. Neither version allocates.

| Filters | One loop, filters found by name | Two loops, filters found by pointer |
|---|---|---|
| 12 runs, 0.7 MB | 537 to 1,154 | 354 to 628 |
| 30 runs, 1.8 MB | 2,021 to 8,005 | 1,747 to 2,451 |
| 8 shards of 16 runs, 60 MB | 4,534 to 6,517 | 2,394 to 3,348 |

**The aim of well under 1 µs is met only while the filters fit the CPU's cache.** The estimate of 40 ns per probe was too low: a probe is three cache misses, and 70% of the first version's time was spent in them.
With the catalog's traversal and a map lookup between two probes, their misses did not overlap. The two changes were not timed apart; the map by name was 17% of the first profile.

The last row's probes alone, without a catalog, in three alternating runs:

| Variant | ns | Why not |
|---|---|---|
| The library's `Contains` in a loop, as built | 1,264 to 1,700 | |
| All 48 addresses first, then the loads | 1,023 to 1,501 | It repeats the library's hash function for a fifth of the time |
| Huge pages | 940 to 1,375 | Filters would need an allocator outside Go's heap, which the memory limit does not see |
| Both | 733 to 825 | |

Two other ways were not built. Merging 8 young runs at a time, not 16, leaves 8 probes of 12, for one more rewrite of each record, which costs about as much.
A blocked Bloom filter has one miss per probe, but by an estimate one new write in 250 would read the disk, against one in 4,000, which would show in p99.9.

A filter first counted as its pages in the file. That is 8 KiB for 1,500 records, which need 4, so the young runs of a node with 1,024 shards and small tails would not have fitted their shares. It now counts 3 bytes per record if that is less.

## The cost of a read

`BenchmarkSearch` reads three files with direct I/O. A search takes 476 to 871 µs alone, 238 to 320 µs each with 8 at a time, and 148 to 240 with 32, where the three CPUs are the limit.

Five real nodes and the load generator shared those three CPUs, with tails of 64 KiB and 160 KiB of filters, so that about 90% of the keys had none in memory at the end. The merchant sent 5,000 keyed `Add`s per second.

| Run | Result |
|---|---|
| 140 s | 5,002/s in the last 20 s, with 2.4 reads per write. Between seconds 44 and 59, 13,033 writes were refused, nearly all at the limit of searches; the likely cause is the machine's load. Until second 120 there was a request to a peer for every second search, and still only 2.3 reads per search |
| 70 s | 4,999/s, and none failed |

Every balance was right, and all 21,017 resends got their first outcome. Then three runs of 50 s with all filters alternated with three that had 64 KiB, under a tenth. These are their last 20 s, before hedges had a budget:

| Filters | `Add`s per second | p99, ms | CPU seconds of the five nodes in 19 s | Reads per search |
|---|---|---|---|---|
| All | 5,000; 5,001; 5,000 | 30; 33; 15 | 26; 25; 28 | |
| Under a tenth | 4,259; 5,007; 5,006 | refusals; 86; 44 | 37; 35; 35 | 3.5; 2.3; 2.3 |

**So on shared, saturated CPUs the p99 was 2.6 to 3 times that with filters, where the aim is 1.5,** and the reads added about 100 µs of CPU time per write. Reads have since become batches: [archive-benchmarks.md](archive-benchmarks.md) has the runs on an idle machine.

In the leader's profile a read takes 43 µs of CPU time: 21 in `pread`, and most of the rest to name, open and close the file. Keeping files open would save a fifth of that leader's time while it has few.
But the hash selects the file, so with the 12,000 files of the merchant's month a cache of descriptors would rarely hit. It was not built.
