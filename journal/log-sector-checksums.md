# A checksum for each sector of the log

## Problem

After a crash and a reboot, nothing but the log records its last flushes. A block had one checksum, so a corrupt last batch looked like a torn one and was dropped.
With random bytes in the last blocks of five nodes, 30 of 30 acknowledged writes were lost, in place and in copies ([K166](k166-zeroed-log-tail.md)).
That entry argued that the files equal those of a torn write. The argument holds only if a torn write can leave arbitrary bytes.

## Options

| | Commit record | Sector checksums (chosen) |
|---|---|---|
| Method | Flush the batch, then a record of its sequence, then reply | Every sector is valid before and after a write, so any other is damage |
| Median of an 8 KiB flush in a prototype, three runs; alone 569, 426, 535 µs | 1,120, 827, 1,037 µs | 540, 402, 502 µs |
| A device that corrupts a sector at a power loss | Taken as torn | Taken as damage: peers repair it, or the operator decides |

A commit record that is written concurrently with its batch leaves the last batch ambiguous. A check of whole blocks, in three lines, passed the script, and took ordinary tears inside a block for damage.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| What position does a checksum cover? | The sector's index in its file, plus the file's first block number at creation. Recycling stays a rename | The block number: every recycling would rewrite 8 MiB. The index alone: an unwritten sector of another segment would pass |
| A whole segment replaced by another? | The manifest has a checksum of the pairs of name and origin. Origins are also unique, and never exceed the file's name | Those two rules alone: see the wrong guesses |
| Which invalid sectors count? | All after the start of the log, in spare segments too. The scrub rewrites those after the end, so that they do not wait for a restart | Only those of the first incomplete block. That is enough for pure corruption, but ignores the evidence if that one block has also reverted |
| When does a log switch? | Before the first batch under a saved map of version 5 | At the manifest's binding to version 5: a canceled raise undoes that, and the node must then go back to the previous release |
| How? | One manifest update ends the old segments at the end of the log | Waiting for the next segment: up to 32 spare ones are prepared, so the fix would start up to 256 MiB later. Converting in place: not atomic |

The switch deletes the spare segments before it creates one, so it usually needs no free space. That one batch waits for a new segment of up to 8 MiB.

## Cost

`BenchmarkEncodeBlocks`, median of nine runs on a busy 2.8 GHz Xeon. Neither encoder allocates.

| Batch | Version 1 | Version 2 |
|---|---|---|
| 300 bytes | 0.29 µs | 0.55 µs |
| 8,000 bytes | 0.43 µs | 1.23 µs |
| 256,000 bytes | 18 µs | 42 µs |

The encoder is two to three times slower, although it still makes one pass: XXH3 has a fixed cost per call, and there are nine calls per block. That is about 0.4 µs per block.
A whole `Append` of 8,000 bytes, in both formats alternately, 2,000 times each, had medians of 308, 292 and 299 µs in version 1, and 316, 293 and 301 µs in version 2.
A block holds 0.8% less. A scrub pass also reads the spare segments, which adds up to 51 s.

## Wrong guesses

- CRC-32C was expected to be faster on 508 bytes. In three alternating runs, 8,000 bytes took 2.3, 1.8 and 1.4 µs, against 1.3, 1.2 and 1.7 µs with XXH3, which also keeps 64 bits for the block.
- The last file of version 1 is longer than its segment. If the first segment of version 2 is missing, the rest of that file can stand in for it, with blocks that look unwritten. A rule of its own reported that, until the checksum of the origins covered it.
- The blocks before the start of the log seemed not to matter, since a start does not read them. One of the first 20,000 seeds corrupted such a block. Recycling moved it after the end of the log, and a later start reported damage on a recovered disk.
  A start now excludes a partly read segment from recycling, which costs one new segment. A sector that decays there while the node runs is still recycled, and counts as damage until the scrub's next pass rewrites it.
- Unique origins that never exceed the name seemed to identify a file. But every recycled file has an origin below every name. An independent model-run test swapped two, and put a deleted one in the position of the last:
  each lost 3 of 51 flushed batches without a report. The tags of the blocks could reveal the swap, but not the deleted file. The manifest's checksum reveals both, and needs no further flush, since every change of the list updates the manifest.
- The test of a segment with another's content passed without the checks that it was written for. Its setup had extended the log, which records the end in the manifest. Two surviving mutants showed that.

## Remainder

A disk that returns the exact earlier content of a sector of its last batch equals one that lost power during that flush. If it returns that for all sectors of several batches, it equals one that lost power before them.
Beyond a minority of such disks no format helps, and [the guarantees](../docs/guarantees.md#1-durability) assume that there are no more.

## Tests

`storage/tail_test.go` and `legacy_format_test.go` crash at every disk operation of a recovery and of the switch. `engine/log_tail_test.go` has the schedules, and `TestCorruptLogTailIsToldFromPowerLoss` uses real processes.
Without the rule, that test reads an old value, and the simulator fails at seed 5. The mutants are in `mutants_log_tail_test.go`.
