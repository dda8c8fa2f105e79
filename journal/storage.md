# Storage: a segmented log, not Pebble

## Problem

The state is in memory, so the disk only has to take log batches and checkpoints. At peak, seven nodes on one disk
each flush 1,000 to 2,000 batches a second. One flush costs over 100 µs of CPU, a hundred times an in-memory update,
and its latency is part of every write. Recovery must also tell a torn tail from lost data, because a replica that
forgot an acknowledged entry must not vote.

## Method

`go test -run '^$' -bench SharedDisk -benchtime 1x ./internal/storage`: 7 stores in one process, each offered 1,500
batches/s of 1 to 20 KB and truncated once a second; 3 s of warm-up, 4 s measured. The `checkpoints` case adds 20 MB
per store per second. Latency is the duration of `Append`, without queueing, which flatters a store that falls behind.
CPU is the whole process's, the load generator's timers included, per flush.

The machine was a 32-vCPU EPYC VM with ext4, shared with other work (load average 6 to 16). Variants ran alternately,
three times; each cell lists all three runs.

## Pebble against the segmented log

Commit `3c0ca66` holds the Pebble store (v2.1.7) in `internal/storage/comparison`, with 64 MiB memtables, no
compression and no level-0 stall. `STORE=pebble` selects it. The segmented log used O_DIRECT and fdatasync here.

| Case | Store | Flushes/s of 10,500 | CPU µs | p50 µs | p99 µs | p99.9 ms |
|---|---|---|---|---|---|---|
| Log | Segmented | all | 141, 136, 148 | 312, 321, 354 | 731, 773, 814 | 1.6, 1.4, 2.1 |
| Log | Pebble | 9,836, 8,455, 8,430 | 248, 278, 280 | 659, 754, 743 | 1,370, 1,620, 2,155 | 9.1, 13.1, 13.4 |
| Checkpoints | Segmented | all | 139, 140, 126 | 377, 368, 426 | 1,319, 1,362, 2,346 | 3.6, 4.3, 5.5 |
| Checkpoints | Pebble, as 256 KiB values | 8,430, 6,778, 6,251 | 341, 494, 733 | 716, 837, 834 | 2,324, 3,796, 4,951 | 3.7, 6.8, 12.3 |

The runs are short, and Pebble recycles a WAL file only after several memtable flushes, so a longer run might narrow
the first gap. The crash tests settle the choice regardless. Both stores were checked by the same model:

| Test | Segmented | Pebble |
|---|---|---|
| Power loss at every disk operation | No loss | No loss in 560 images |
| Power loss during the first open | Always opens | 2 of 232 images do not open; the one examined had a marker without its manifest |
| A bit flipped in an acknowledged batch that has successors | Always `Damaged` | 99 of 99: that batch and its successors vanish with no error |

The last row (100 batches of 1 KB in the newest WAL) means that Pebble would need our own record of the log's end
anyway. We kept the segmented log. Its price is about 1,600 lines that we must get right, and padding each batch to 4 KiB.

## Flush method

| Log only | CPU µs | p50 µs | p99 µs | p99.9 ms |
|---|---|---|---|---|
| Buffered, fdatasync | 154, 173, 154 | 391, 371, 313 | 1,024, 796, 729 | 2.1, 2.7, 3.2 |
| O_DIRECT, fdatasync | 141, 136, 148 | 312, 321, 354 | 731, 773, 814 | 1.6, 1.4, 2.1 |
| O_DIRECT, O_DSYNC | 144, 120, 130 | 318, 289, 256 | 843, 634, 618 | 1.5, 1.0, 1.2 |
| Second series: O_DIRECT, fdatasync | 146, 155, 153 | 328, 354, 310 | 856, 839, 767 | 1.5, 2.1, 1.2 |
| Second series: O_DIRECT, O_DSYNC | 143, 142, 145 | 388, 301, 386 | 1,014, 805, 798 | 2.1, 1.6, 1.4 |

O_DIRECT saves about 12% of CPU. O_DSYNC saves another 6% (lower in five pairs of six); its latency gain in the first
series did not repeat. We use both. The remaining cost hardly depends on the method, so the way to spend less is to flush less often.

## Checkpoints beside the log

| 147 MB/s of checkpoints | p50 µs | p99 µs | p99.9 ms |
|---|---|---|---|
| All files buffered, one fdatasync per checkpoint | 445, 422, 331 | 3,715, 3,575, 1,600 | 10.2, 10.7, 11.9 |
| Direct, one 256 KiB write in flight (kept) | 377, 368, 426 | 1,319, 1,362, 2,346 | 3.6, 4.3, 5.5 |
| The same, sleeping at least 1 ms after each write | 492, 443, 426 | 1,959, 1,340, 1,429 | 6.0, 4.6, 4.6 |
| Second series: 256 KiB writes | 395, 488, 384 | 1,485, 2,292, 1,501 | 4.6, 5.7, 4.7 |
| Second series: 64 KiB writes | 549, 472, 484 | 1,938, 1,480, 1,515 | 6.4, 6.7, 6.2 |

We expected sleeps or smaller writes to remove the remaining interference. Neither did, so there is no rate limiter.
Checkpoints at this rate still double the log's p99. The cause is not isolated; block allocation and deletion are
candidates, which recycling checkpoint files would test.

Other costs, three runs each: creating a store and flushing its first batch takes 8 to 19 ms; replaying 256 MiB takes
195 to 389 ms; writing a 30 MiB checkpoint takes 41 to 71 ms. On `memfs`, a create, 100 appends, a crash and a replay take 0.2 ms.

## Format decisions

- **A header in every block**, at 0.8% of the space. The alternative, a secret salt in each record's checksum, also
  keeps user values from being parsed as records, but needs randomness that the simulator would have to control.
- **Batches cross segments.** Skipping the end of a segment leaves stale blocks inside the log, and needs a special case
  for a batch larger than a segment.
- **Epochs instead of erasing a torn tail.** Two torn writes at one position can together complete the first batch.
  Erasing needs the extent of a batch whose headers may be lost; sealing the segment needs free space at start.
- **The manifest lists spare segments in advance**, so a missing last segment is detected and `Append` does no metadata I/O to
  switch segments. The price is that losing an unused spare also counts as damage.
- **Both manifest slots get every update.** With alternating slots, corruption of the newer one is a silent rollback.
- **A full disk is not a permanent error.** It is found while preparing a segment, before any log block is written.

## Mistakes and test strength

The first version trusted the manifest. Copying an old backup over a live directory keeps the manifest's inode, so the
newer segments were deleted as leftovers with no report. Replay now treats valid blocks beyond the manifest's end or epoch as damage.

Of eight mutations, the tests caught six at once: no flush, no flush before replay, no new epoch, no directory sync at
open or after recycling, and flags lost on restart. Overwriting the only valid manifest slot first survived, and now has a
test. Omitting a directory sync in replay survived because that sync was redundant, so it was removed.

Not tested: XFS, macOS (it only compiles), and a real full disk (only `memfs`).
