# The archive at speed, and reads in batches

**State.** A job of [checks](archive-checks.md) gives the disk all its reads with one `io_submit`. [performance.md](../docs/performance.md#idempotency-keys-on-disk) has the current figures; this entry has every run.

All runs are of `bench/archive/run.py` or its cluster, with history off, on otherwise idle 32-vCPU AMD EPYC virtual machines. Seven nodes share one disk, which served 14,000, 32,000, 77,000 and 103,000 direct reads
of 8 KiB per second at queue depths of 1, 4, 16 and 64. *Withheld* is the CPU time that the host kept from the machine during a run. Latencies are in milliseconds.

## CPU with the filters in memory

`cpu --seconds 25`, 150,000 keyed `Add`s per second, alternately, 1 s withheld. `ef65440` took 41.6, 40.3 and 41.4 µs per write, and the archive 41.7, 40.5 and 41.3: a ratio of 1.00.
A run has under 4 million keys, so it includes tails and the first tier of merges, but not [the amplification of an old cluster](archive-files.md#which-runs-are-merged).
The filters' probes were 2% of the profile, so overlapping their cache misses further was not tried.

## The problem beyond the filters' share

With one `pread` per lookup, `cold` gave a p99 of 4.8, 3.4 and 3.3 with all filters, and 7.2, 36.9 and 53.3 with a tenth (37 s withheld). The median rose from 2.0 to 4.2, though one read takes 0.07.
A closed loop reached 18,000 to 23,000 `Add`s per second, with less than half of the disk's reads. So ten million keys needed about nine minutes, which is why a first attempt printed nothing in seven. Each load now prints its figures.

Reads were 46% of the profile: two thirds in `pread`, and most of the rest to open, check and close the file. A job did its reads one after another, and a goroutine in a short system call keeps its processor,
of which a node has five here. The likely effect is that the disk's queue stayed short while the flusher and apply waited.

| Option | Result |
|---|---|
| Keep files open | Not built: at most a third of a read, and [other costs](disk-limit-and-forecast.md#reads-open-their-file) |
| `io_uring` | Not built: container runtimes often forbid it |
| **Linux AIO: up to 32 reads in one call, and each file opened once per batch** | Below |

One cluster with 1.5 to 2 million keys was restarted with each variant in turn, three times: 6 s of the merchant at 5,000/s, then a closed loop of 3 s. 29 s were withheld, and the last two runs look disturbed.

| Variant | p50 | p99 | Server cores | Reads per `Add` | Closed loop, thousand/s |
|---|---|---|---|---|---|
| Single reads | 3.7; 3.2; 3.8 | 5.5; 4.9; 7.1 | 3.8; 3.4; 4.0 | 2.7; 2.0; 3.0 | 14; 20; 12 |
| Batches | 2.9; 3.0; 3.2 | 4.4; 5.3; 11.0 | 3.1; 3.1; 3.1 | 2.9; 2.0; 2.6 | 32; 30; 24 |
| All filters | 1.9; 2.1; 4.7 | 3.7; 3.4; 22.9 | 2.4; 2.7; 2.5 | 0 | |

Batches double the throughput, to 77,000 to 100,000 reads/s, which is this disk's limit, and about halve the CPU time that reads add. These runs show no gain in the p99.

A batch only prefetches. After any failure, and for an overflowing page, the lookup reads as before, and that read classifies the error. So the simulator's disks and macOS need no AIO, and only the tests on real files run it.
Without AIO a job's 29 reads are sequential, where they were 4. A context is never destroyed, and a node has at most 16. The kernel frees them at exit, which may delay the reset of a killed node's connections; that was not measured.

Then `cold --key-count 2000000 --seconds 8`, 1 s withheld:

| Filters | p50 | p99 | Server cores | Reads per `Add` |
|---|---|---|---|---|
| All | 1.9; 1.9; 1.9 | 3.3; 3.4; 3.1 | 2.35; 2.37; 2.36 | 0 |
| A share for a tenth | 3.1; 3.1; 3.1 | 7.0; 5.1; 5.3 | 3.16; 3.21; 3.20 | 2.0; 2.0; 2.5 |

**The ratio is 1.62, against an aim of 1.5.** Two causes are likely and untested. The reads' CPU time raises the leader's [pacing](event-loop.md), by up to 0.2 per iteration. And so small a share merges into the newest old run every 20 s, with no limit on the rate.

## One key

`hot-key --fill-seconds 730 --seconds 6`, one run, 4 s withheld. It stored 70.9 million `Add`s before that limit, and none failed. The filters' share was full at about 58 million.

| Million keys | 5 | 15 | 25 | 35 | 45 | 55 | 65 | 71 |
|---|---|---|---|---|---|---|---|---|
| Closed loop, thousand/s | 141 | 134 | 112 | 67 | 111 | 129 | 46 | 92 |
| p99 at 10,000/s | 4.2 | 3.4 | 6.4 | 5.1 | 11.3 | 7.2 | 10.2 | 6.1 |
| Reads per `Add` | 0 | 0 | 0 | 0 | 0 | 0 | 0.39 | 0.46 |

The last p99 is 1.48 times the first, but four of the others exceed 1.5 times, so that is luck as much as a result. The largest node had a peak RSS of 322 MiB, and 3.3 GiB in 442 files.
All nodes served 2.7 s after a kill, `node replace` took 54 s with one state copy per replica, and all 10,313 resends got their first outcome, before and after it.
Some nodes logged `cannot save an archive file` for the hot shard. The cause was not recorded, and the smaller run had none.

The closed loop fell to 47,000/s at about 30 million keys with no reads, and again at about 60 million. That is when the young runs become an old one. The policy merges no tier during that merge, so each new tail
probably adds a probe until it ends. This was not profiled.

With `--scale 0.07`, which shrinks the share too, all 7 million `Add`s succeeded. The p99 at 10,000/s was 4.4, 3.3, 3.4, 3.8, 6.0, 4.3, 5.7, 9.9, 5.1 and 4.8. The restart took 1.9 s and the replacement 10 s.

## Memory

`memory --scale 0.2`, with a share of 9.6 MiB for 5.1 million keys, 1 s withheld:

| Million keys | 0.9 | 1.8 | 2.7 | 3.6 | 4.5 | 5.2 | 5.8 | 6.4 | 6.8 | 7.1 | 7.5 | 7.8 | 8.0 | 8.3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Live heap per node, MiB | 11.2 | 14.6 | 14.2 | 18.6 | 21.2 | 23.3 | 23.8 | 20.1 | 22.9 | 24.0 | 22.7 | 22.2 | 22.1 | 22.6 |

The slopes are **3.29** bytes per key and replica within the share, and -0.11 beyond it. The heap varies by 4 MiB at a constant size of the filters, so the first is imprecise at this scale.
The first six steps were an open loop at 179,000/s, and the sixth crossed the share: 121,827 writes were refused with `resource_exhausted`. A load above the disk's rate of reads is refused from the moment that the share is full.

At full size, `memory --fill-seconds 110` stayed within its share of 48 MiB, with 3 s withheld and no failure. At 4.2, 8.4, 12.6, 16.8 and 21.0 million keys the heap was 20.7, 29.1, 37.6, 47.4 and 54.6 MiB:
**2.51** bytes, which these five samples cannot tell from the aim of 2.5. The write p99 of those steps, at 200,000/s, was 18, 14, 12, 37 and 17.

A later run on four busy CPUs, `memory --scale 0.6 --rate 70000`, had 18.4, 22.4, 25.0, 35.0 and 37.9 MiB at 2.6 to 12.7 million keys: 2.49 bytes, with the same uncertainty. One overloaded step refused 7,266 writes.
The filters themselves took 2.31 bytes per key in a run of `cold`, so the slopes' excess is probably the tails' and the descriptors'.

## A month

`month --scale 0.1` has 607,000 keyed writes in 160 s. The two retentions ran at once on 16 CPUs each, 4 s withheld. Cells are means per node, every three days. No write failed.

| Retention | Figure | Values |
|---|---|---|
| Unlimited | Live heap, MiB | 15.4 19.2 19.6 20.7 21.7 21.1 21.9 20.5 20.4 21.8 |
| | Files | 18 45 71 92 113 130 128 125 101 113 |
| | Archive, MiB | 2.3 4.8 7.2 9.7 12.1 14.5 16.8 19.1 21.5 23.6 |
| | Write p99 | 5.5 6.1 7.5 7.8 7.3 6.8 9.5 6.4 7.8 7.9 |
| 7 days | Live heap, MiB | 15.5 19.1 19.5 20.5 21.0 20.2 21.9 20.3 21.3 21.7 |
| | Files | 26 59 81 91 111 118 94 105 93 72 |
| | Archive, MiB | 2.4 4.9 7.2 8.2 10.1 12.1 8.6 10.6 11.9 9.2 |
| | Write p99 | 5.7 6.5 8.6 7.7 7.6 7.2 10.0 6.9 8.4 8.4 |

A key takes 47.5 bytes on each replica. The level count of files under the unlimited retention comes from the scale: merged files have a maximum size, so a real node gains one for every 16 MiB.

## Reads and probes during merges

Four causes were found later. Each of the first three has a test that fails without its fix.

| Cause | Evidence | Fix |
|---|---|---|
| No tier was merged while the young runs became an old one, as guessed above | The policy's model, with merges five times as fast as the tails: up to 449 probes per lookup | Tiers go first. At most 80 |
| The policy counted 2.3 bytes per record, and the cache 3 plus 384 per file | The model, with tails of 1 KiB: up to 11 reads | Both use `BoundFilterBytes`. At most 4 |
| From an `AddFile` until its filter was loaded, each write read the file | 1.3% of the checks of a busy cluster, and 160 requests to peers per second for a healthy hot shard | The job that saves the leader's copy also reads the filter, and the `AddFile` waits up to 40 ms for that copy |
| Merges that cannot keep up | A closed loop with tails of 1 KiB, files of 16 KiB and 64 KiB of filters, on four busy CPUs: 10.4 reads per write before those fixes, and 9.6 after | **None** |

The wrong guess was that the second cause explained the fourth. A step of a merge takes several flushes whatever its size, so files of 16 KiB bound the merges far below that load. The reads then slow the writes, and none failed.
So four reads are the bound only while merges keep up. Freezing larger tails during a backlog would reduce the reads, and was not built.

`cold --key-count 2000000 --seconds 5` after these fixes and other work on the event loop, with under 1 s withheld:

| Filters | p50 | p99 | Server cores | Reads per `Add` |
|---|---|---|---|---|
| All | 2.0; 2.0; 2.1 | 3.3; 3.3; 3.5 | 2.32; 2.33; 2.38 | 0 |
| A share for a tenth | 2.9; 2.9; 2.9 | 4.6; 4.5; 7.2 | 2.95; 2.98; 3.16 | 3.0 |

The ratio of the medians is 1.40, and that of the worst runs 2.05. The runs were too short to include many merges. With all filters, the closed loop that filled the key reached 187,000 to 194,000 `Add`s per second.

## The rate of merges

A node now fetches merged files at 64 MiB/s at most, and a merge waits for a write quorum of copies. That keeps the merges of many leaders below the throughput limit of a cloud disk; its effect on latency was not measured.
A lower rate would fall behind a hot key, whose 7 MB/s of outcomes are rewritten about five times.

## `cannot save an archive file`

A run on 300 machines kept the cause: `its source has the SHA-256 ...`, with different hashes for one file, and equal ones at two receivers. That fits prefixes of the file.
A sender opens the file for each chunk, so one that a merge supersedes during the transfer ends early, and the receiver had hashed what it got. A test reproduces it. The other lines were connections that had been cut.
No copy was at risk: a node that is told of damage verifies its copy first. The receiver now names the early end, and logs no warning for a failure of its source.

## At full size

Two runs of `hot-key`, with 3,072 `Add`s in flight. I expected that to raise the rate of 1,024, and it did not: both reach about 190,000/s, so the round trip was not the limit. The commit that raised it says otherwise, and is wrong.
A run on this machine has 15 minutes. The first, on the disk, therefore ended at 90.5 million, with 43 s withheld. The second, of `1fe7b494`, had its data on a `tmpfs` and 8 threads per node, and the four cases below ran beside it, with 14 s withheld.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Disk: closed loop, thousand/s | 199 | 179 | 190 | 157 | 163 | 175 | 121 | 102 | 80 | 55 |
| Disk: p99 at 10,000/s, over 5 s | 6.5 | 15.0 | 3.8 | 7.6 | 4.1 | 9.2 | 9.7 | 5.9 | 7.4 | 11.0 |
| Disk: reads per `Add` | 0 | 0 | 0 | 0 | 0 | 0.06 | 0.35 | 0.64 | 0.98 | 1.25 |
| `tmpfs`: closed loop, thousand/s | 179 | 215 | 186 | 147 | 158 | 160 | 138 | 120 | 127 | 99 |
| `tmpfs`: p99 at 10,000/s, over 3 s | 22.5 | 3.1 | 5.6 | 10.0 | 20.6 | 3.3 | 20.2 | 6.5 | 14.0 | 9.7 |

| | `Add`s | Failed | Peak RSS, MiB | Files | Restart of all nodes | `node replace` | Resends with their first outcome |
|---|---|---|---|---|---|---|---|
| Disk | 90,477,390 | 0 | 324 | 587, of 4,443 MiB | 2.7 s | 63 s, no join canceled | 10,512 of 10,512 |
| `tmpfs` | 100,441,331 | 0 | 354 | 622, of 4,827 MiB | 2.6 s | 78 s, no join canceled | 10,296 of 10,296 |

The fall to 47,000/s during large merges is gone. **The last p99 is 1.69 times the first on the disk, against an aim of 1.5.** The second run's 0.43 is no success: adjacent tenths differ by up to seven times, also without any read.
Each probe directly follows a closed loop at 5 to 20 times its rate, so it probably measures whether that loop has left a merge running. That was not tested. The median is steadier, and rose from 2.2 to 3.9 on the disk.

| Case, beside the second run | Result |
|---|---|
| `cpu --seconds 12` | 38.2, 38.1 and 37.8 µs against `ef65440`'s 39.9, 38.5 and 40.5 |
| `cold --key-count 2000000 --seconds 10` | p99 12.1, 11.1 and 13.1 against 9.6, 9.9 and 9.3, on 2.7, 2.6 and 3.1 cores against 2.3, 2.3 and 2.1, with 2.7 to 3.1 reads per `Add`. The ratio of 1.26 is flattered by the baseline, which is three times that of an idle machine |
| `month --scale 0.3`: live heap, MiB | 21.9 24.0 24.4 23.8 24.3 24.7 24.8 24.0 24.7 26.4 |
| Its files | 79 115 148 173 191 233 249 274 292 336 |
| Its write p99 | 10.4 10.2 12.4 11.6 11.8 13.4 11.8 11.1 11.6 12.8 |

An earlier attempt at `cold` with 4 million keys, with 399 s withheld, filled its key at 25,000/s and reached its timeout without a result.

### Why the count of files stays linear

The runs are bounded, and so are the reads, but a run of *n* bytes has *n* / 16 MiB files. A logarithmic count needs files that grow with their run, to gigabytes. A file is the unit of three other bounds:
its builder has it in memory about four times, its filter is built from all its hashes at once, and a merge needs no free space beyond a few files. So larger files need a streaming builder, a filter for each part of a file,
and copies that resume. That was not built. The linear cost is a descriptor of 66 bytes and a directory entry per file, or 66,000 files and 4 MB of descriptors per TB.

### Memory, again

| Run | Bytes per key and replica |
|---|---|
| `memory --fill-seconds 100`: four samples up to 16.8 million keys, 113 s withheld | 2.63 |
| `memory --scale 0.5 --rate 70000` on four busy CPUs, now with 24 steps. 4,345 writes were refused | 2.75 with a standard error of 0.10. Beyond the share, -1.9 with one of 1.6 |
| Four samples from 1.2 to 5.6 million keys, with heap profiles | 2.02 for the heap, and 2.35 for `wqkv_archive_filter_bytes` |

Between the first and the last of those profiles, the filters' allocations grew by 65 MB on seven nodes, and no other site by more than 2.1 MB. The tails and the buffers of files shrank by 26 MB.
So the filters are the only cost per key that was found, and the slope of the heap depends on where the tails are at its ends. **That slope is above the aim of 2.5 in four runs of six.**

### The tails of 1,024 shards

No test had that many shards over their budget. `tails --rate 12000 --seconds 120`, once, on four busy CPUs: the largest node's tails reached 33.1 MiB after about 25 s, and then stayed at most 33.3, against a budget of 32.
None of the 1.44 million writes failed, and all 11,430 resends got their first outcome. The peak RSS was 194 MiB, with 3,201 files.

## Not changed

The scrub pauses 10 s between passes and reads at most 5 MiB/s, as for the other files, so it reads a small archive again and again.
