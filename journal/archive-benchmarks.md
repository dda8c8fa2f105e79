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

## Not changed

Merges have no limit on their rate. The scrub pauses 10 s between passes and reads at most 5 MiB/s, as for the other files, so it reads a small archive again and again.
