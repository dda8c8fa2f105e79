# What the fixes after 6a4e5e2 cost in speed

`bench/run-local.sh` ran on an otherwise idle 32-core machine, alternating 6a4e5e2 and 7db6239, for 8 s per load. Every run was verified and had no failure. Cells list the four runs in order.

| Figure | 6a4e5e2 | 7db6239 |
|---|---|---|
| Saturation, million/s | 1.54, 1.64, 2.17, 2.00 | 1.68, 1.99, 1.90, 1.93 |
| Saturation, server µs per operation | 5.98, 5.47, 4.66, 4.92 | 5.91, 5.32, 5.47, 5.41 |
| 750,000/s, server µs per operation | 9.82, 9.58, 9.37, 9.45 | 10.21, 10.02, 10.25, 10.37 |
| 750,000/s, write p99 in ms | 8.6, 8.2, 8.1, 8.4 | 10.9, 9.7, 10.5, 12.9 |
| 100,000/s with a pause of 2 s, write p99.9 in ms | 7.7, 6.2, 7.7, 7.2 | 9.2, 8.0, 7.2, 8.0 |

Saturation is within the noise. At the peak rate the CPU time rose by 7% and the write p99 by about 2.4 ms, to above 10 ms in three runs of four.

The fixes were not timed one by one. The candidates are [four more `stat` calls per flush](k13-damaged-and-volatile-files.md), [keyed hashes](k15-chosen-hash-collisions.md),
and [more checkpoints](k82-disk-limit.md) now that the log counts whole blocks.

## After the fixes of the outages

The same runs with 6a411a8. The host was contended in the first five of the eight runs (36 to 171 s of waits for a CPU, against 4), so only the last pair is clean.
All were verified. One run of 6a4e5e2 had 2 failed operations at saturation.

| Figure | 6a4e5e2 | 6a411a8 |
|---|---|---|
| Saturation, million/s | 1.37, 1.71, 1.60, 1.97 | 1.25, 0.97, 1.82, 1.88 |
| Saturation, server µs per operation | 6.30, 5.44, 5.61, 4.99 | 6.84, 7.98, 5.60, 5.49 |
| 750,000/s, server µs per operation | 9.07, 9.36, 9.80, 9.75 | 9.81, 9.57, 10.40, 10.39 |
| 750,000/s, write p99 in ms | 20.2, 19.6, 11.0, 9.0 | 20.9, 32.0, 11.5, 11.1 |
| 100,000/s with a pause of 2 s, write p99.9 in ms | 12.7, 20.0, 10.9, 7.3 | 13.3, 20.4, 9.9, 8.4 |

The clean pair has the same 7% and 2 ms as before, so these runs show no further cost.

## After the remaining fixes

The same runs with 8d0c555. The waits for a CPU were 64, 88, 19 and 6 s for 6a4e5e2, and 135, 45, 13 and 8 s for 8d0c555. All runs were verified, with no failure.

| Figure | 6a4e5e2 | 8d0c555 |
|---|---|---|
| Saturation, million/s | 1.35, 1.29, 1.72, 1.89 | 1.16, 1.36, 1.66, 1.55 |
| Saturation, server µs per operation | 6.34, 6.23, 5.52, 5.28 | 7.10, 6.70, 6.06, 6.39 |
| 750,000/s, server µs per operation | 9.55, 9.35, 9.81, 10.01 | 9.17, 10.66, 10.83, 10.53 |
| 750,000/s, write p99 in ms | 14.1, 15.5, 10.6, 10.7 | 27.4, 13.2, 14.5, 15.3 |
| 100,000/s with a pause of 2 s, write p99.9 in ms | 8.6, 11.1, 8.6, 9.4 | 13.4, 8.8, 8.1, 8.6 |

In the last two pairs the write p99 is 4 ms higher, where it was 2 before.

Four pairs of dedad21 and 8d0c555, meant to attribute that, show nothing: the host was contended in all of them (127 to 278 s of waits). They saturated at 0.78 to 0.98 and 0.76 to 1.20 million/s.
At 750,000/s, so near saturation, two runs of each had failures: 222,253 and 95,093, against 35,779 and 257,726. All were verified.

## The release

The same runs with 935b118. The host was contended throughout: the waits for a CPU were 106, 63, 88 and 86 s for 6a4e5e2, and 158, 36, 75 and 32 s for 935b118.
All runs were verified. The first of 6a4e5e2 had 28,197 failed operations at 750,000/s, and no other had any.

| Figure | 6a4e5e2 | 935b118 |
|---|---|---|
| Saturation, million/s | 1.37, 1.53, 1.31, 1.39 | 1.05, 1.50, 1.25, 1.55 |
| Saturation, server µs per operation | 6.35, 5.66, 6.14, 6.08 | 7.50, 6.28, 7.07, 6.20 |
| 750,000/s, server µs per operation | 9.19, 9.86, 9.46, 9.11 | 9.10, 10.59, 10.26, 10.48 |
| 750,000/s, write p99 in ms | 456.7, 12.9, 17.7, 19.8 | 46.3, 13.6, 18.2, 12.1 |
| 100,000/s with a pause of 2 s, write p99.9 in ms | 19.2, 27.9, 12.4, 9.2 | 19.3, 9.0, 9.5, 8.3 |

At 750,000/s the median CPU time is 11% higher. The contention hides any difference in latency, so the 4 ms above remain the best estimate.
