# The archive's files, and how they are merged

**State.** `internal/core/archive` has the file format, the catalog and the merge policy, and `storage.Archive` keeps the files on disk. Every shard uses them from protocol version 5.
[archive-state.md](archive-state.md) has the tail and the retention, and [archive-replication.md](archive-replication.md) has how files reach the replicas.

## The problem

Idempotency outcomes are in memory, at 44 to 46 bytes each. A day at the peak needs 11.4 GB per node beside 39 MB of balances, and seven nodes of 256 MiB refused
every write after 4.1 million keyed `Add`s to one account. After the retention of 24 hours a resend pays twice. So outcomes must go to disk, and stay there without limit:

- Memory is at most 2.5 bytes per key within a share of `memory-limit`, and does not grow beyond it.
- With years of keys, a new write reads at most four blocks.
- A keyed write costs at most a tenth more server CPU time while the filters are in memory.

## Which engine

A prototype wrote 50 million records over 48 shards, each with an outcome and a history row. Process CPU µs per record or lookup, warm page cache, medians of three runs; the first two rows are single runs.

| Layout | Write | Write amplification | Miss; share that reads | Hit |
|---|---|---|---|---|
| Pebble, batches | 20.3 | 10.9 | 5.5; 2.4% | 27 |
| Pebble, ingested files | 5.2 | 4.1 | 3.7; 2% | 23 |
| `pebble/sstable` files, never merged | 1.9 | 1 | 2.5; 0.1% | 43 |
| Own sorted files, never merged | 0.97 | 1 | 2.5; 0.1% | 12 |

A whole `Add` costs 15 to 37 µs on six replicas together, and each replica would pay Pebble's figure. Own files also let one replica build and the others copy.
With 8-bit filters, a quarter of the misses read a file; with 16 bits, 0.1%. That prototype never merged, so a miss probed 64 filters for a day of keys, and 1,920 for a month: 59 µs, and 2.9% read.
Its block index also took 8 bytes per 4 KiB, which is 2 GB for a full disk of 1 TB.

## A file has no index

| Option | Reads per file | Memory per TB | Disk per outcome |
|---|---|---|---|
| The last hash of each page in memory | 1 | 2 GB | 45 bytes (computed) |
| That index on disk | 2 | 0 | 45 |
| Full pages, a hash for every 64th, and interpolation | 1 of 12 KiB, sometimes 2 | 32 MB | 45 |
| **The hash selects a home page, and full pages overflow into the next** | 1 of 8 KiB | 0 | 48.2 (measured) |

Only the last was built. The hashes are keyed, so they are spread evenly, and pages are 94% full on average. A read covers the home page and its successor:
2,000,000 lookups in ten files of 350,000 records took 2,000,000 reads. Clustered hashes cost reads, never answers, and the property test draws them.
The 48.2 bytes are a hash (8), a time (4), a size (1), an outcome of 27 to 33 bytes, 2.8 of slack and 2.3 of filter. The time lets a merge drop expired records, and bounds what a dropped file loses.

Checksums are seeded with the file's extent, its sum of records, its count of home pages and the page's index, so an intact page from elsewhere is damage. There is no header: nothing reads a file without its descriptor of about 66 bytes.

The filter library's hash function is now a stored format, and a change in it would turn stored keys into new ones. A committed file pins it.
The library's loader trusts its sizes, so `decodeFilter` checks them first.

## A merge is one kind of entry

Frozen tails are numbered. A file covers a rectangle: a range of tails, and a range of hashes. **The log entry of a merge is the new file's descriptor and nothing else,** and applying it replaces
what the catalog has in that rectangle. A large merge sweeps the hashes upward in steps of one 16 MiB file, and each input file is released as soon as the sweep has passed it.
So a merge of 100 GB needs no 100 GB of free space, survives a change of leader between any two steps, and uses the same build, copy and quorum steps as a tail's file.

A wrong first idea was to name runs by an ID. Then this loses records: a leader builds a file from runs 3 to 5 and is deposed; its successor merges run 6 into run 5; the first file arrives, and replaces
a run 5 that has grown. Named by their first and last tail, the runs no longer match, and the file is refused. That race is a test and a mutant.

## Which runs are merged

A *run* is a set of files with disjoint hashes, and a lookup visits one file of each. *Young* runs have their filters in memory, and are merged 16 at a time. Once their filters have `MaxYoungFilterBytes` together,
they join the newest *old* run. There are three old runs, and a fourth while those are merged with each other, which can take hours. `merge_policy.go` derives the sizes at which they are.

`BenchmarkMergePolicy` runs the real policy and catalog on descriptors, with tails of 24,000 outcomes, and merges that may write 100 times as fast as tails arrive. An ordinary shard has 62.5 writes/s at the peak,
the merchant's 5,000, and a month or a year has a third of that. A young limit of 4 million is 20 MB of filters, or 1 GB for 48 shards.

| Load | Young limit | Stored GB | Files | Most reads | Mean probes | Write amplification | Largest temporary space, MB | Daily backups, per new byte |
|---|---|---|---|---|---|---|---|---|
| Shard, a day at the peak | 4 million | 0.26 | 28 | 0 | 11 | 3.2 | 0.1 | 1 |
| Shard, a month | 4 million | 2.6 | 173 | 3 | 12 | 5.5 | 52 | 3.4 |
| Shard, a year | 4 million | 32 | 1,885 | 3 | 12 | 9.5 | 84 | 7.3 |
| Shard, a year | 1 million | 32 | 1,885 | 4 | 9 | 13.1 | 46 | 9.4 |
| Merchant, a day at the peak | 25 million | 21 | 1,252 | 3 | 16 | 5.8 | 146 | 1 |
| Merchant, a month | 25 million | 208 | 12,372 | 3 | 18 | 10.5 | 211 | 5.1 |
| Merchant, a month | 4 million | 208 | 12,375 | 4 | 13 | 16.2 | 103 | 6.0 |

Temporary space is sampled at every 16th tail, and excludes the file of 16 MiB that is being built. A node with 48 shards stores 12.5 GB per day at the peak, and 4.2 GB at a third of it.

Merging 8, 16 or 32 young runs at a time gave the month's shard an amplification of 6.5, 5.5 and 4.8, with 8, 12 and 19 probes. A probe takes about 40 ns when the filters exceed the cache, and a rewrite about 1 µs, so 16 and 32 are about equal.
With very uneven tails a lookup probed up to 66 filters.

| Step, per record; three runs on a heavily loaded machine | ns |
|---|---|
| Build a tail's file | 289 to 293 |
| Build a merged file from 16 | 207 to 228 |
| Decode it again, as the builder must | 41 to 46 |
| SHA-256, on each replica | 45 to 47 |
| One lookup in a file in memory | 728 to 734 |

With an estimated 110 ns per copy, one rewrite on six replicas costs about 1 µs. So a day's shard pays about 3.5 µs per keyed write, and a year's about 10, against the 2.9 µs that the smaller table in memory should save.
**That meets the CPU target while the filters fit, with little room, and misses it for an old cluster.** If it must fall, let each replica run the merge itself: it is deterministic, and 210 ns is about the cost of a copy and its check.

### Options that were not built

The amplifications are computed, for the year's shard, without the young tiers.

| Option | Why not |
|---|---|
| Four runs in all, whatever the memory | 22 instead of 9.5, and a merge after almost every tail, even while all filters fit |
| Four levels with partial compactions, as in LevelDB | The same bound on reads, and about a third more writes. Files are cut in the middle, so the catalog needs several live ranges per file |
| Merging the young runs straight into all old ones | One rewrite fewer. But their filters would have to stay in memory for the hours of that merge, or a lookup reads 20 files |
| Never merging the files, and keeping a local index of hash to file number | Merges would move 8 bytes instead of 48, and backups would copy each byte once. But files and descriptors grow by one per tail (26,000 a year in a shard, 180,000 a month for the merchant), and every replica needs a second, unreplicated structure before it can lead |

## What a second reader found

- **A merge of newer runs dropped an expired capture while its hold stayed in an older run,** so the hold would have counted as open. The property test allows any record before the horizon to be missing, and
  so missed it. Now only a merge that includes the oldest run drops records, as an LSM tree drops tombstones only in its last level.
- **A descriptor with a wrong `HomePageCount` made stored records absent,** with valid checksums. The field is now in their seed.
- **A page with valid checksums was trusted.** A time of 2³²-1 in it stopped the merging process, and one hash that was too high hid the rest of the page. A read now checks the order and the times of each whole page.

## What this design asked of the rest

| Requirement | What was built |
|---|---|
| The archive may expire a hold before a closing in a later tail, so the hold's outcome must be in its closing's tail too | `Freeze` copies it into each new tail while the capture is in transit |
| Freeze at 1 MiB, which is every 6 minutes for a shard at the peak and every 5 s for the merchant, or earlier over the node's budget | As asked. One tail is frozen at a time, so under a burst the next one is simply larger |
| A builder whose memory fails before it sums a merge's records goes unnoticed | The builder compares the result with its inputs' descriptors or, for a partial step, with a second read of them. The other members [repeat that comparison](merged-file-checks.md) |
| After `DropFile`, a write without `first_sent_at` cannot be told from a resend of a lost one | The drop makes that field required for good |

Still open:

- **A backup that copies every new file copies 3 to 9 times the new bytes,** because merged files have new names. Reading only the records that are later than the base's would store each once; [archive-backups.md](archive-backups.md) says why that was not built.
- The second read of a partial merge step is not in the costs above. It adds the inputs' bytes in reads, and at most the 210 ns of a build per record, on one replica.
- `storage.Archive` reads with direct I/O, like every other file, so there is no page cache to be cold, and each read opens its file, which is [a third of its CPU time](disk-limit-and-forecast.md#reads-open-their-file).
