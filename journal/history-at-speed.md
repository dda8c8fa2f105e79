# History at speed

**State.** History is on in a new cluster. This entry has what its first runs on a quiet machine found: a burst of files that refused writes, and the costs that remain.
Runs are of seven nodes with one disk on a quiet 32-vCPU machine, unless they say otherwise. Latencies are in milliseconds.
`wqkv bench` sends the digest of an idempotency key and no metadata, so its changes take about 50 bytes in a file, where those with a UUID and 16 bytes of metadata take 80.

## All tails froze at once

Earlier runs on five busy CPUs had lost 4 to 6% of their writes with history on, and blamed overload. That was at best half of it. With 20 cores to spare, `wallet` at 750,000 operations/s
ran well for 16 to 20 s, and then failed for several seconds. No benchmark of 5 s could see that. The load is even, so three things came together:

- All 128 tails of outcomes reached 1 MiB within a second.
- The tails reached the node's budget, which then froze a quarter of them at once: 64 MiB on each node, each file copied five times.
- The tails had become most of the state. The log is limited to half of the state, so checkpoints wrote two bytes for each byte of the log.

| Change | Reason |
|---|---|
| The budget freezes only its excess, every 100 ms | Files then leave at the rate at which records arrive. The tails also drift apart, and each should be frozen at about twice the mean |
| A shard's first tail is smaller by 0 to 50%, by the reversed bits of its ID | One offset lasts for good, and later files have the full size. A random size for each tail would shrink all files |
| The log's limit adds the size of the tails, up to 256 MiB | Checkpoints then write about 0.7 bytes per byte of the log (computed). The price is disk space, and a longer replay at a restart, which was not timed |

Three alternating runs of `bench/run-local.sh --idempotency-keys --keys 500000 --rate 750000 --duration 32s`. The three changes were measured only together.
The second pair of runs lost 39 and 23 s of CPU time to the host.

| | Failed | Write p99 | Worst second's write p99 | Disk writes in the worst 2 s, MiB/s | Server CPU per operation, µs | Disk, GiB |
|---|---|---|---|---|---|---|
| Before | 332,712; 360,469; 2,673 | 594; 1,221; 89 | Failures; failures; 270 | 580; 538; 493 | 13.0; 12.7; 12.8 | 4.5 |
| **After** | 0; 0; 0 | 16.9; 20.6; 17.7 | 36; 46; 55 | 372; 356; 372 | 12.3; 12.3; 12.3 | 5.6 |

## CPU

Both rows are from before those changes.

| Keyed `Add`s | History off, µs per write | On | Added |
|---|---|---|---|
| 14 shards, 150,000/s for 16 s, alternately | 40.3; 39.8; 40.9 | 43.7; 43.7; 46.1 | 8.5% by the medians, and 12.7% in the worst pair |
| 128 shards, 200,000/s for 40 s, one run each | 40.0 | 44.7 | 12% |

The second row's profile, in its last 15 s: recording 4.4%, history in checkpoints 1.7%, building its files 1.5%, and copying the files of both kinds 4.7%. The nodes' peak memory was 3.3 GiB together, against 1.7 GiB.
**The cost is about 4 µs per write whatever the rest costs, so the ratio rises with every other gain,** and at saturation, where a write is cheaper. Longer records add to it too.

Three things were changed before those runs, by the shares of a profile on a busy machine. None was timed alone.

| Finding | Share | Change |
|---|---|---|
| A builder grew its buffer from nothing, because each garbage collection empties its pool | 0.9% | It reserves the size first, and prefetches the records in their sorted order. That took the builds from 3.3% to the 1.5% above, on another machine. A microbenchmark could not show the prefetch through its noise |
| Each replica advanced its files at every tick, only to compare an unchanged report | 2.0% | One without work does so every 100 ms |
| Tails of 2 to 5 MiB were merged, six or more at a time | Merges took 4% of a run with smaller tails, without their copies | Only 16 files are merged. 3,000 tails of 4 MiB now stay 3,000 files, and were 499 |

Not built:

| Option | Why not |
|---|---|
| Each replica builds its own file | A copy cost about 0.3 µs per record and replica, and a build 0.6 or more |
| The builder sends the file from memory | It saves the sender's five reads, 1% for both kinds, and needs another cache with a lifetime |
| A checkpoint just after each `AddFile`, when the tail is empty | The log would have to hold a whole cycle of tails, about 700 MB, and a restart would replay that |

## Statements and the feed

| Case | Result |
|---|---|
| `feed --seconds 25`, in a run that had the burst above | A delay of 36 at p50, 92 at p99 and 234 at most |
| `history --fill-seconds 190`: 40 million changes of a million keys | The last 50 of an ordinary key: p50 1.8, p99 4.4. The merchant: 0.7 and 2.0. A key without any: 1.7 and 3.9 |
| The catch-up of those, through the Go client | 2.18 million changes/s |

The feed reads a file of up to 4 MiB in one pass, so leaving those unmerged also spares it the eight passes over a merged one.

JSON lines had reached 155,000 changes/s, since `protojson` took 6 µs for each. They now have an encoder of their own, which a property test compares with `protojson`, and one allocation has all messages of a response.
One run on four CPUs of a busy machine then had 1,061,000/s through the Go client, 758,000 through gRPC and 961,000 as JSON lines that the consumer only counted.

## History files still have no filters

A key that seldom changes costs a block in every file, and a filter seemed the obvious cure. By arithmetic it is none. An ordinary shard at the target has 17,000 keys, and nearly all are in each file of 8 MiB,
so a filter takes 20 KB: more than the block that it saves. It helps only in memory, where a month of 48 shards needs 560 MB.

`PreviousVersion` could lead from one change to the file of the next. But a deleted key, a restore, and a step of a payment that keeps the key's version each break that chain, and a statement must never skip a change.
So a search of a whole month reads 580 files, at an estimated 150 ms, and `start_time` bounds it. If that must fall, submit the reads of a page's 32 files together, as [checks do](archive-benchmarks.md#the-problem-beyond-the-filters-share).

## A full shard still refuses credits

The credits of about one second stay in transit until the shard has room, as for a destination that is down. Admitting them was considered again. The source learns of the limit only by the refusal,
so once its credits are answered it debits new transfers. With a pause of 10 s after each such answer, 2,400 sources would still add hundreds of changes a second to a shard that must not grow.
A bound needs a question that precedes the debit, which is what the `Prepare` of an account's payment is.

## The feed under faults, with payments

Besides the test in `test/feed_test.go`, `reconcile.py` followed 5,000 accounts through 70 s of payments with three legs and holds, at 1,500/s with tails of 32 KiB. Its node was killed, one was cut off for 7 s,
two were killed together and one of those wiped, one was paused, and one removed. It reconciled 42 times, the last time after 427,674 changes, and found no difference.

A payment with several legs gives a key one change, which lists the legs. An ordinal beside the version was the alternative. It would have changed every consumer's test for a repeat,
needed a special case for a snapshot's value, and shown balances between two legs that the key never had.

## 100 million changes

The first attempt reached its limit of 400 s and lost its buffered output. It was only long: `bench/archive/run.py history --fill-seconds 420` took 443 s with `91330eb`, in one run on a quiet 32-vCPU machine.

| With 103 million changes in 4,810 MiB of files | Result |
|---|---|
| The last 50 changes: p99 of ordinary keys; of the merchant | 7.0 ms; 1.5 ms |
| Catch-up through the Go client; gRPC; JSON lines | 2.14; 1.14; 1.30 million/s |
| A restart of all nodes: the first new keyed write; all ready | 4.9 s; 5.1 s |
| The closed loop that stored them | Verified, with 3,657 refusals |

## CPU, with transfers

[Saturated runs](apply-cost.md) had shown 23 to 43% for a transfer, so `history-cpu` now has `--transfers`. These runs have 14 shards and idempotency keys, and alternate.

| Load | History off, µs | On | Added, by the medians |
|---|---|---|---|
| `Add`s at 150,000/s for 14 s | 37.4; 38.0; 39.4 | 43.1; 43.5; 43.1 | 13.5% |
| Transfers at 100,000/s for 14 s | 73.7; 73.1; 73.3 | 88.8; 81.6; 84.8 | **15.6%**, and 12,923 writes were refused with history |
| The same for 12 s, with `1fe7b494` | 73.9; 73.4; 74.1 | 80.1; 83.1; 84.5 | 12.5%, and none failed |
| Transfers in a closed loop on four busy CPUs, for 40 s | 57.1 | 72.3 | **27%** in one pair |

The host withheld 514 s during the first two rows. The third ran beside another cluster that used six cores. So the target holds at these fixed rates with little room, and not at saturation, where the rest of a transfer is cheaper.

The last row's profiles show no simple gain. Recording is 5.1%, of which new chunks are 1.4, the encoding 1.3 and the checksum with the index 0.8. Building files is 2.2%, receiving them 1.6, garbage collection 0.8 and checkpoints 0.6.
Those sum to less than half of the difference, and the rest was not found. Reusing chunks would gain at most 2%, and a statement or a checkpoint may still be reading one.

## An independent test of rollbacks and of the disk limit

A model that had written none of history's code tested both on real processes, from the manual. Neither test found a bug.

- `TestCursorsOfUndoneChangesExpireAlsoInsideFiles` rolls back all disks, and then repeats the undone writes with the same identities and balances. The cursors of the feed and of a statement expire while the shard is before them, at them and far past them.
  So does a `Watch` that was open meanwhile. Cursors from before the undone writes continue without a gap.
- `TestHistoryFillsTheDiskAndLosesNoChange` overwrites one key until its history fills five disks of 64 MiB. Writes are refused and a `Void` passes. The statement and the feed have every acknowledged value, also after a kill of all nodes.
  A shorter retention then frees the disks. Its first version never filled them, because its values were repetitive and the files are compressed. It does not test the alerts.
