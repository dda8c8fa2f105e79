# History files

**State.** Built in `internal/core/historyfile`, and replicated by `internal/core/filesync`. The rules are in [archive.md](../docs/archive.md#history-files).
[history-at-speed.md](history-at-speed.md) has the later runs on a quiet machine, and a simpler merge policy. All timings here are from a machine with 3 to 10 runnable threads per core, so only sizes, counts and shares of a profile are reliable.

## The problem

A month at a third of the peak gives an ordinary shard 54 million changes, and the merchant's 4 billion. Two readers need them in different orders: a statement by key, newest first, and the feed in the order of the log.
History may add 15% to a write's CPU time, which is about 2 to 6 µs for all six replicas together.

## The layout

A prototype wrote 50 million records, with a warm page cache:

| Layout | CPU µs per record | Bytes per record | Last 50 changes, µs |
|---|---|---|---|
| Pebble, in batches | 20.3 | 114 | 114 |
| Pebble's sstables | 1.9 | 116 | 325 |
| The log's order, with a chain of versions | 0.76 | 99 | 906, in 55 reads |
| **By key** | 0.97 | 51, and 41 for the outcome | 192, in 12 reads |

The nodes use direct I/O, so reads count more than those times do. Storing both orders would double a disk that the merchant fills already.

Outcome files find a hash without an index, because their hashes are spread evenly. Here one key can be 98% of a file, so a file has an index of 12 bytes per block of 16 KiB. A node caches 16 MiB of them, and a key then costs one read per file.
The order is by 32 bits of the key's hash and then by position, and not by key or version: three passes of a radix sort do that whatever the skew, one entry can have several changes, and restored ones keep their old versions. Keys with one hash are interleaved, and each row has its key.

## Compression

One file of 75,000 adds and transfers, each with a UUID as its idempotency key and 16 bytes of metadata, which take 110 bytes in memory. The times are the best of 25:

| Blocks | Bytes per change | Encode, ns | Decode, ns |
|---|---|---|---|
| Only the keys, positions and times relative to the previous row | 89.3 | | |
| **S2** | 79.9 | 174 | 39 |
| Zstandard, fastest | 57.5 | 690 | 160 |

The prototype's 51 bytes were a wrong guide: it stored an identity as 16 bytes, and the API returns the 36 characters that were sent. Only an entropy coder shrinks those.
On balances S2 about pays for itself in smaller copies, and no more. It stays for values that are text, of which only padded ones were tried. Zstandard saves 28% of the disk, but its 0.6 µs more per build is a fifth of the CPU budget, and the feed decodes a file several times.

## Large tails instead of merges

The first design froze a tail at 2 MiB, and merged 12 into a file. Shares of the profiles of six nodes with 4 shards, at up to 50,000 keyed `Add`s per second for 45 s:

| Tails | Recording | Building tails | Building merges | Copying files, of outcomes too |
|---|---|---|---|---|
| No history | | | | 4.6, 4.7, 4.8% |
| 2 MiB | 3.7, 4.0% | 3.4, 3.2% | 2.3, 2.8% | 8.3, 7.7% |
| **8 MiB** | 4.0, 3.7, 3.6% | 4.3, 4.2, 3.6% | None | 6.3, 7.2, 5.8% |

So history's own functions take 8 to 10% of the servers' time with large tails, and 13% with merges that had not reached every record yet. That omits its longer entries and its garbage, and a third run with 2 MiB that was too slow to merge.
The totals were 40 to 47 µs per write without history, and 44 to 59 with it; that spread hides the answer, so **the 15% are not shown, and are probably missed where files are merged**.
Five of the six runs with history fell behind that rate and were refused in part as `resource_exhausted`, and none of the three without. Three later runs on a less busy machine had no refusal. The cause was probably overload, but those runs did not record it.

On a quieter machine, three alternating runs of 18 s at 100,000 per second, near the saturation of five CPUs and without merges, took 38.1, 36.9 and 41.5 µs per write without history.
With it they took 42.1, 44.5 and 46.9: **10%, 21% and 13% more**. They had 4 to 6% of their writes fail, and one run without history 0.5%.

Tails of 8 MiB need memory, so the node's budget for all tails rose from 64 to 256 MiB, which is a 16th of 4 GiB. That is about enough for 48 replicas. A node with more, or with less memory, freezes early, and merges bound the files then:

| Mean tail | Files for 3,000 tails | Their records | Rewrites of a record |
|---|---|---|---|
| 50 KiB | 12 | 146 MiB | 2.7 |
| 300 KiB | 40 | 880 MiB | 2.0 |
| 1 MiB | 195 | 3,009 MiB | 1.0 |
| 4 MiB | 499 | 11,957 MiB | 1.0 |

By arithmetic, at 90 bytes per change in a tail, a month has 580 files in an ordinary shard and 46,000 in the merchant's. A descriptor takes about 100 bytes in a checkpoint, so their catalogs have 60 KB and 4.6 MB.
An ordinary key has 5 changes in each file, so its last 50 are 10 reads. A key that seldom changes passes every file, and a page then ends after 32.

A merge never splits by hash, as those of outcomes do: the feed would then need every part at once, and expiry could not drop whole files. It stops at 32 MiB, because the feed decodes a whole file for each batch that it keeps.
For a file of 24 MiB that took 2.9 µs per change with batches of 1 MiB, 1.0 with 4 MiB, and 0.4 with the whole file. An unmerged file needs three passes at 4 MiB.

`bench/archive/run.py history --scale 0.031` has the records and keys per shard of the full benchmark, in 4 shards instead of 128. One run, with seven nodes and the client on six shared CPUs:

| 3.5 million changes | Result | Target |
|---|---|---|
| Last 50 of an ordinary key | p50 2.4 ms, p99 9.0 ms | 10 ms |
| Last 50 of the merchant | p50 0.8 ms, p99 5.9 ms | 10 ms |
| One consumer's catch-up | 238,000 per second | A million |

The full size has not run. It has more replicas per node, and so merged files.

## One mechanism

A history file has an ordinary descriptor with a second kind. So the commands, fetches, pins, scrub, status and backups did not change, and `filesync` gained two lanes and a small interface for what differs.
The lanes have their own limits per node: the merges of outcomes run for hours, and would starve a shared one. The filters' memory is still divided by the outcome files alone.

The catalog is a plain list, and not that of outcomes, whose runs cost a binary search per file at each change. It loses only a prefix. A drop that left a hole would keep more data, but every reader would need a rule for the hole, and `retained_since` could not describe it.

**Credits.** A full shard admitted every credit, since that settles a recorded write and took no space. With history each adds a record, and the merchant's shard gets little else: its tail would have grown without bound.
It now refuses them while it is oversized or its tail cannot become a file. The source resends them, and after a second refuses new transfers, as for a destination that is down.

## Backups

A restore streams the changes through the log, as it does the outcomes, so any shard count works. The new shard's `retained_since` comes first, in the same exactly-once stream. Sent last, it would have claimed the changes that turning history off and on during the restore had discarded.
A change with a value of 64 KiB exceeds a batch, which may therefore have 4 KiB more.

## What the tests found

- A pin that a restart replays kept no file that was already superseded, because such a file has no descriptor. Pins now compare names.
- Just after a restore, a follower that had its last entry, and not the commit, answered that it had not finished. Reads of a closed shard now wait for its whole log.
- The first test of the write quorum let its mutant survive: it stalled three members, which were also the builders in turn.
