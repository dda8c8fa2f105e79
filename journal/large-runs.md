# The third release on 63, 300 and 1,000 machines

One run each, on shared virtual machines whose speed differs from run to run, so a comparison with 8f30b3f is between different machines. Latencies are p50 / p99 / p99.9 in ms.

| 300 machines | 8f30b3f | 8fdcc0b |
|---|---|---|
| Echo | 2.8 / 19 / 42 | 2.7 / 27 / 67 |
| Healthy write | 19 / 65 / 117 | 17 / 130 / 389 |
| Write among three power losses, late in the run | 20 / 61 / 97 | 19 / 69 / 105 |
| Healthy elections and vote changes per second | 30, 13 | 5, 1.3 |
| The hot key's p99: reweighted; zone cut; seconds 2 to 5 of pauses | 438; 342; 240 | 39; 44; 272 |
| Failed in the faults | 0 | 167, all in the first 6 s of the 800 ms delay |

The healthy tail is twice as long. Read p99 was 37 at the median generator and 383 at the worst, and the tail shrank later in the run, which suggests slow machines.
A longer stall timeout would also lengthen it, and this run cannot separate the two. On 63 machines the same build had a healthy write of 15 / 49 / 77, beside an echo of 2.3 / 19 / 38.
[admission.md](admission.md) has the search for the cause of the 167 failures.

## 1,000 machines

`init` finished, in 94 s against a target of 30. Its output was cut, so the time of each step is unknown. The coordinator then gave 3 s of notice, and 555 generators
read the start up to 23 s late and skipped the open loop, which therefore ran at 45% of its rate. The notice now grows with the generator count; that has not been run at this size.

### The differing balance

The closed loop's check reported one wrong checksum. The difference decodes to +46 on one key, `account/165/00001652`, which is the size of one write.

- That group has three generators, and both steps use the same keys. Two of them skipped the first step, slept until its planned end, and then read their initial balances for the second. The key belongs to one of them.
- The third ran the first step. It was the only one of 445 generators with a timeout there, and one of its two late writes was in the last phase and took 5.2 s.
- A write that lands after the initial read appears as exactly such a difference. Normally the barrier at a step's end prevents that, but a skipping generator did not wait for it.

**This is an inference.** The results keep only checksums and whole phases, so the late write's key and time are unknown. A search for that write in the third generator's checksum, among sums of up to six
keys, found nothing; a range has about six writes, so that would happen about half of the time anyway. A skipping generator now waits until the others' resends have ended.

## Reports

63 machines, `peak.toml`, 8fdcc0b:

```text
echo: 0 results
  echo         157500 round trips/s; 2.3 / 19.2 / 37.9
               CPU % median/max 1-core 35/51 2-core 33/47 4-core 34/48; per op: 21 µs, 4.34 segments, 0.10 peer frames, 12.22 switches; per s: 0 hedges, 0.0 elections, 0.0 handovers, 0.0 reweights
faults: 21 results
  healthy      157504 ops/s, failed 0; read 8.8 / 30.3 / 48.9; write 14.7 / 49.4 / 77.3; hot 5000/s 10.0 / 26.9 / 48.1; send delay p99 1.2; read p99 of the median and worst generator 25, 54
               CPU % median/max 1-core 60/70 2-core 57/64 4-core 50/62; per op: 140 µs, 7.88 segments, 0.84 peer frames, 16.26 switches; per s: 739 hedges, 0.7 elections, 0.1 handovers, 0.0 reweights
  slow-onset   157349 ops/s, failed 0; read 9.9 / 30.6 / 45.1; write 17.0 / 54.5 / 119.8; hot 5000/s 10.0 / 19.3 / 27.5; send delay p99 1.0; read p99 of the median and worst generator 30, 35
               CPU % median/max 1-core 67/78 2-core 60/70 4-core 48/66; per op: 134 µs, 7.80 segments, 0.81 peer frames, 14.86 switches; per s: 5689 hedges, 80.0 elections, 4.0 handovers, 397.0 reweights
  slow-early   157490 ops/s, failed 0; read 9.7 / 28.5 / 40.7; write 16.1 / 49.2 / 69.6; hot 4998/s 10.0 / 20.7 / 31.0; send delay p99 1.0; read p99 of the median and worst generator 27, 39
               CPU % median/max 1-core 59/73 2-core 59/63 4-core 51/64; per op: 129 µs, 7.09 segments, 0.69 peer frames, 14.10 switches; per s: 917 hedges, 2.8 elections, 2.8 handovers, 0.0 reweights
  slow         157522 ops/s, failed 0; read 8.8 / 26.4 / 36.9; write 15.0 / 44.8 / 60.9; hot 4999/s 9.7 / 20.4 / 29.1; send delay p99 1.0; read p99 of the median and worst generator 24, 34
               CPU % median/max 1-core 59/73 2-core 58/64 4-core 48/62; per op: 126 µs, 7.27 segments, 0.72 peer frames, 14.70 switches; per s: 1132 hedges, 0.6 elections, 0.3 handovers, 0.0 reweights
  slow-end     157493 ops/s, failed 0; read 8.6 / 25.6 / 36.6; write 14.8 / 43.5 / 62.0; hot 5001/s 9.3 / 21.0 / 31.7; send delay p99 1.0; read p99 of the median and worst generator 23, 34
               CPU % median/max 1-core 60/70 2-core 57/63 4-core 47/62; per op: 130 µs, 7.70 segments, 0.81 peer frames, 15.56 switches; per s: 968 hedges, 2.1 elections, 2.1 handovers, 16.2 reweights
  stall-onset  157395 ops/s, failed 0; read 9.5 / 29.2 / 48.1; write 15.9 / 50.7 / 94.2; hot 4985/s 9.3 / 20.5 / 27.8; send delay p99 1.3; read p99 of the median and worst generator 28, 38
               CPU % median/max 1-core 58/75 2-core 59/69 4-core 49/60; per op: 139 µs, 7.89 segments, 0.86 peer frames, 15.57 switches; per s: 1767 hedges, 70.0 elections, 13.0 handovers, 34.0 reweights
  stall-early  157526 ops/s, failed 0; read 9.2 / 26.6 / 39.2; write 15.4 / 44.8 / 72.7; hot 5001/s 9.9 / 23.0 / 35.6; send delay p99 1.1; read p99 of the median and worst generator 22, 37
               CPU % median/max 1-core 57/73 2-core 58/65 4-core 50/57; per op: 133 µs, 7.51 segments, 0.77 peer frames, 14.98 switches; per s: 844 hedges, 9.0 elections, 7.2 handovers, 68.2 reweights
  stall        157505 ops/s, failed 0; read 9.1 / 25.0 / 35.1; write 15.2 / 43.0 / 58.9; hot 5001/s 9.5 / 21.9 / 31.5; send delay p99 1.0; read p99 of the median and worst generator 22, 34
               CPU % median/max 1-core 56/67 2-core 58/65 4-core 50/58; per op: 131 µs, 7.32 segments, 0.73 peer frames, 14.89 switches; per s: 676 hedges, 0.7 elections, 0.5 handovers, 0.2 reweights
  stall-end    157508 ops/s, failed 0; read 9.0 / 27.4 / 39.9; write 15.4 / 46.6 / 67.1; hot 5000/s 8.9 / 24.2 / 42.2; send delay p99 1.0; read p99 of the median and worst generator 24, 42
               CPU % median/max 1-core 56/73 2-core 58/64 4-core 49/58; per op: 132 µs, 7.38 segments, 0.74 peer frames, 14.96 switches; per s: 842 hedges, 0.8 elections, 0.3 handovers, 0.0 reweights
  loss-start   157492 ops/s, failed 0; read 8.9 / 25.9 / 39.2; write 15.0 / 44.3 / 70.1; hot 4998/s 9.3 / 20.7 / 32.1; send delay p99 1.1; read p99 of the median and worst generator 23, 39
               CPU % median/max 1-core 57/66 2-core 57/65 4-core 48/58; per op: 133 µs, 7.59 segments, 0.78 peer frames, 15.27 switches; per s: 1222 hedges, 2.6 elections, 2.6 handovers, 12.5 reweights
  loss         157495 ops/s, failed 0; read 9.5 / 32.1 / 56.6; write 15.9 / 54.8 / 88.1; hot 4999/s 10.2 / 28.7 / 49.2; send delay p99 1.1; read p99 of the median and worst generator 29, 63
               CPU % median/max 1-core 59/78 2-core 57/72 4-core 48/58; per op: 131 µs, 7.55 segments, 0.79 peer frames, 15.11 switches; per s: 1882 hedges, 8.9 elections, 8.6 handovers, 17.0 reweights
  loss-end     157500 ops/s, failed 0; read 8.9 / 32.4 / 47.9; write 15.2 / 55.3 / 80.4; hot 5002/s 9.9 / 29.3 / 42.0; send delay p99 1.1; read p99 of the median and worst generator 29, 48
               CPU % median/max 1-core 60/74 2-core 57/70 4-core 47/60; per op: 131 µs, 7.49 segments, 0.78 peer frames, 15.24 switches; per s: 1082 hedges, 0.6 elections, 0.1 handovers, 0.0 reweights
  reweight     157473 ops/s, failed 0; read 9.9 / 33.3 / 49.4; write 16.6 / 55.8 / 83.5; hot 5000/s 11.3 / 30.8 / 46.8; send delay p99 1.1; read p99 of the median and worst generator 29, 52
               CPU % median/max 1-core 65/74 2-core 59/70 4-core 48/60; per op: 133 µs, 7.44 segments, 0.77 peer frames, 14.65 switches; per s: 1692 hedges, 12.9 elections, 6.0 handovers, 92.2 reweights
  reweight-end 157558 ops/s, failed 0; read 9.6 / 32.3 / 47.6; write 16.1 / 53.8 / 81.9; hot 5001/s 10.6 / 30.5 / 51.5; send delay p99 1.1; read p99 of the median and worst generator 30, 47
               CPU % median/max 1-core 62/72 2-core 56/67 4-core 48/62; per op: 131 µs, 7.25 segments, 0.74 peer frames, 14.50 switches; per s: 1465 hedges, 6.4 elections, 6.2 handovers, 7.8 reweights
  power-loss   157501 ops/s, failed 0; read 9.4 / 31.7 / 45.8; write 15.8 / 52.5 / 75.8; hot 5000/s 11.5 / 31.5 / 44.3; send delay p99 1.2; read p99 of the median and worst generator 28, 47
               CPU % median/max 1-core 61/70 2-core 58/62 4-core 48/61; per op: 127 µs, 7.31 segments, 0.76 peer frames, 14.53 switches; per s: 1170 hedges, 4.4 elections, 3.7 handovers, 4.4 reweights
  zone-start   157479 ops/s, failed 0; read 10.6 / 38.9 / 80.4; write 17.5 / 65.0 / 189.4; hot 4998/s 15.7 / 191.5 / 299.0; send delay p99 1.1; read p99 of the median and worst generator 38, 48
               CPU % median/max 1-core 60/79 2-core 55/64 4-core 47/62; per op: 117 µs, 6.26 segments, 0.67 peer frames, 12.34 switches; per s: 2507 hedges, 19.1 elections, 5.2 handovers, 27.2 reweights
  zone-cut     157452 ops/s, failed 0; read 11.5 / 37.1 / 60.4; write 18.8 / 61.4 / 101.4; hot 5000/s 17.2 / 41.7 / 62.5; send delay p99 1.3; read p99 of the median and worst generator 34, 48
               CPU % median/max 1-core 65/85 2-core 59/64 4-core 47/63; per op: 112 µs, 5.75 segments, 0.61 peer frames, 11.24 switches; per s: 1804 hedges, 1.2 elections, 0.5 handovers, 0.0 reweights
  zone-end     157531 ops/s, failed 0; read 10.6 / 38.4 / 74.2; write 17.5 / 61.4 / 111.1; hot 4998/s 17.9 / 54.8 / 92.7; send delay p99 1.3; read p99 of the median and worst generator 34, 53
               CPU % median/max 1-core 60/81 2-core 59/64 4-core 47/62; per op: 126 µs, 6.89 segments, 0.69 peer frames, 13.64 switches; per s: 1861 hedges, 1.3 elections, 0.4 handovers, 10.0 reweights
  verified 1 of 1 tenants: 8400042 balances, 403319 operations in histories; failures map[]
hot-read: 21 results
  hot-read     157503 ops/s, failed 0; read 9.9 / 30.6 / 44.5; write 16.6 / 50.7 / 72.7; hot 30005/s 11.3 / 32.3 / 48.4; send delay p99 1.4; read p99 of the median and worst generator 25, 48
               CPU % median/max 1-core 62/71 2-core 57/63 4-core 51/59; per op: 133 µs, 7.75 segments, 0.78 peer frames, 15.15 switches; per s: 1094 hedges, 5.7 elections, 5.6 handovers, 0.7 reweights
  verified 1 of 1 tenants: 1260000 balances, 327 operations in histories; failures map[]
turns: 21 results
  turns        157529 ops/s, failed 0; read 9.2 / 25.7 / 45.8; write 13.4 / 36.6 / 57.9; send delay p99 1.1; read p99 of the median and worst generator 23, 32
               CPU % median/max 1-core 60/71 2-core 57/61 4-core 50/57; per op: 137 µs, 7.63 segments, 0.80 peer frames, 15.38 switches; per s: 812 hedges, 1.1 elections, 0.6 handovers, 0.0 reweights
  verified 1 of 1 tenants: 1260000 balances, 214 operations in histories; failures map[]
ceiling: 21 results
  closed-loop  1457403 ops/s, failed 420; read 24.1 / 62.0 / 83.5; write 36.4 / 98.3 / 207.9; send delay p99 0.0; read p99 of the median and worst generator 61, 72
               CPU % median/max 1-core 90/93 2-core 76/82 4-core 57/64; per op: 18 µs, 1.26 segments, 0.06 peer frames, 1.76 switches; per s: 8131 hedges, 0.0 elections, 0.0 handovers, 0.0 reweights
  verified 1 of 1 tenants: 1260000 balances, 2057 operations in histories; failures map[conflict_timeout:419 timeout:1]
```

300 machines, the same:

```text
echo: 0 results
  echo         750002 round trips/s; 2.7 / 26.5 / 67.1
               CPU % median/max 1-core 40/63 2-core 42/80 4-core 36/60; per op: 23 µs, 5.24 segments, 0.10 peer frames, 13.26 switches; per s: 0 hedges, 1.5 elections, 1.5 handovers, 1.0 reweights
faults: 100 results
  healthy      749982 ops/s, failed 0; read 10.8 / 95.7 / 247.8; write 16.9 / 129.5 / 389.1; hot 5000/s 12.5 / 90.1 / 243.7; send delay p99 1.5; read p99 of the median and worst generator 37, 383
               CPU % median/max 1-core 62/82 2-core 60/72 4-core 51/63; per op: 138 µs, 8.62 segments, 0.79 peer frames, 16.26 switches; per s: 3999 hedges, 5.0 elections, 2.0 handovers, 1.3 reweights
  slow-onset   736666 ops/s, failed 7; read 13.3 / 452.6 / 1335.3; write 21.2 / 1056.8 / 3096.6; hot 4997/s 14.3 / 67.1 / 444.4; send delay p99 1.5; read p99 of the median and worst generator 340, 827
               CPU % median/max 1-core 72/103 2-core 62/106 4-core 50/64; per op: 137 µs, 9.06 segments, 0.82 peer frames, 15.11 switches; per s: 51031 hedges, 327.0 elections, 6.0 handovers, 1432.0 reweights
  slow-early   752417 ops/s, failed 160; read 11.8 / 202.8 / 978.9; write 18.7 / 227.3 / 1728.5; hot 5003/s 10.9 / 70.7 / 297.0; send delay p99 1.5; read p99 of the median and worst generator 163, 537
               CPU % median/max 1-core 63/86 2-core 61/85 4-core 51/62; per op: 131 µs, 8.21 segments, 0.67 peer frames, 14.68 switches; per s: 9679 hedges, 13.8 elections, 7.6 handovers, 12.0 reweights
  slow         749975 ops/s, failed 0; read 11.5 / 73.7 / 207.9; write 18.2 / 103.4 / 333.8; hot 4999/s 12.2 / 63.7 / 189.4; send delay p99 1.4; read p99 of the median and worst generator 42, 266
               CPU % median/max 1-core 62/79 2-core 60/76 4-core 51/62; per op: 129 µs, 8.01 segments, 0.67 peer frames, 14.46 switches; per s: 6329 hedges, 4.0 elections, 1.6 handovers, 0.1 reweights
  slow-end     750065 ops/s, failed 0; read 11.3 / 63.2 / 207.9; write 17.8 / 90.1 / 319.5; hot 5001/s 12.0 / 52.2 / 210.9; send delay p99 1.5; read p99 of the median and worst generator 39, 371
               CPU % median/max 1-core 61/75 2-core 61/77 4-core 51/62; per op: 132 µs, 8.27 segments, 0.73 peer frames, 15.10 switches; per s: 4774 hedges, 13.7 elections, 9.9 handovers, 49.9 reweights
  stall-onset  748609 ops/s, failed 0; read 12.3 / 98.3 / 162.8; write 19.5 / 120.8 / 276.5; hot 4993/s 14.8 / 111.1 / 280.6; send delay p99 1.4; read p99 of the median and worst generator 60, 203
               CPU % median/max 1-core 64/91 2-core 63/79 4-core 51/65; per op: 135 µs, 8.96 segments, 0.79 peer frames, 15.61 switches; per s: 19513 hedges, 510.0 elections, 68.0 handovers, 123.0 reweights
  stall-early  749787 ops/s, failed 0; read 12.5 / 101.9 / 167.9; write 19.3 / 106.5 / 227.3; hot 5002/s 12.5 / 272.4 / 319.5; send delay p99 1.5; read p99 of the median and worst generator 84, 198
               CPU % median/max 1-core 64/93 2-core 61/78 4-core 50/66; per op: 129 µs, 8.38 segments, 0.72 peer frames, 14.77 switches; per s: 11688 hedges, 56.2 elections, 51.0 handovers, 378.5 reweights
  stall        750141 ops/s, failed 0; read 12.0 / 65.3 / 130.0; write 18.8 / 88.6 / 209.9; hot 5000/s 11.3 / 41.5 / 127.0; send delay p99 1.4; read p99 of the median and worst generator 49, 178
               CPU % median/max 1-core 62/78 2-core 60/77 4-core 50/63; per op: 126 µs, 8.01 segments, 0.67 peer frames, 14.26 switches; per s: 8211 hedges, 17.6 elections, 14.2 handovers, 33.4 reweights
  stall-end    750094 ops/s, failed 0; read 11.4 / 46.8 / 98.3; write 18.2 / 69.6 / 155.6; hot 5000/s 13.5 / 53.0 / 96.3; send delay p99 1.3; read p99 of the median and worst generator 37, 154
               CPU % median/max 1-core 62/80 2-core 60/75 4-core 51/66; per op: 129 µs, 8.11 segments, 0.70 peer frames, 14.64 switches; per s: 6126 hedges, 6.8 elections, 4.4 handovers, 0.0 reweights
  loss-start   749958 ops/s, failed 0; read 11.5 / 47.4 / 77.3; write 18.4 / 68.1 / 121.3; hot 4995/s 14.6 / 36.6 / 66.6; send delay p99 1.4; read p99 of the median and worst generator 42, 116
               CPU % median/max 1-core 62/79 2-core 61/77 4-core 51/66; per op: 133 µs, 8.35 segments, 0.74 peer frames, 15.02 switches; per s: 7439 hedges, 16.4 elections, 13.0 handovers, 77.4 reweights
  loss         750014 ops/s, failed 0; read 11.4 / 49.4 / 83.5; write 18.2 / 75.3 / 141.3; hot 5004/s 12.4 / 32.1 / 55.0; send delay p99 1.4; read p99 of the median and worst generator 46, 74
               CPU % median/max 1-core 63/83 2-core 60/75 4-core 51/67; per op: 134 µs, 8.52 segments, 0.76 peer frames, 15.44 switches; per s: 9713 hedges, 48.0 elections, 43.3 handovers, 46.3 reweights
  loss-end     750077 ops/s, failed 0; read 11.0 / 43.3 / 67.1; write 17.7 / 66.6 / 109.6; hot 5001/s 10.4 / 32.0 / 59.4; send delay p99 1.4; read p99 of the median and worst generator 38, 82
               CPU % median/max 1-core 62/87 2-core 60/75 4-core 51/68; per op: 133 µs, 8.37 segments, 0.74 peer frames, 15.40 switches; per s: 6444 hedges, 14.4 elections, 11.7 handovers, 16.6 reweights
  reweight     749925 ops/s, failed 0; read 12.2 / 51.2 / 110.6; write 19.5 / 84.5 / 221.2; hot 4998/s 15.9 / 38.9 / 54.5; send delay p99 1.4; read p99 of the median and worst generator 48, 75
               CPU % median/max 1-core 61/82 2-core 61/79 4-core 51/65; per op: 131 µs, 8.41 segments, 0.73 peer frames, 14.74 switches; per s: 8665 hedges, 54.2 elections, 24.9 handovers, 310.9 reweights
  reweight-end 749681 ops/s, failed 0; read 12.6 / 44.3 / 67.6; write 20.1 / 70.7 / 116.2; hot 4971/s 13.0 / 47.1 / 59.1; send delay p99 1.5; read p99 of the median and worst generator 40, 81
               CPU % median/max 1-core 62/79 2-core 63/79 4-core 52/63; per op: 137 µs, 8.46 segments, 0.73 peer frames, 14.67 switches; per s: 8180 hedges, 20.2 elections, 17.0 handovers, 72.6 reweights
  power-loss   750119 ops/s, failed 0; read 11.8 / 43.0 / 63.5; write 19.1 / 69.1 / 105.0; hot 5009/s 10.8 / 31.0 / 50.2; send delay p99 1.5; read p99 of the median and worst generator 39, 73
               CPU % median/max 1-core 60/78 2-core 62/74 4-core 51/70; per op: 132 µs, 8.32 segments, 0.72 peer frames, 14.73 switches; per s: 5818 hedges, 15.6 elections, 14.3 handovers, 18.6 reweights
  zone-start   749712 ops/s, failed 0; read 13.8 / 60.7 / 175.1; write 21.9 / 105.5 / 610.3; hot 4997/s 15.6 / 48.9 / 62.0; send delay p99 1.4; read p99 of the median and worst generator 59, 84
               CPU % median/max 1-core 55/86 2-core 61/76 4-core 50/66; per op: 120 µs, 7.46 segments, 0.64 peer frames, 12.55 switches; per s: 11757 hedges, 89.6 elections, 23.3 handovers, 146.9 reweights
  zone-cut     749845 ops/s, failed 0; read 14.1 / 50.4 / 72.7; write 22.0 / 75.3 / 109.6; hot 4998/s 16.2 / 43.8 / 60.9; send delay p99 1.4; read p99 of the median and worst generator 48, 85
               CPU % median/max 1-core 57/86 2-core 61/79 4-core 50/63; per op: 111 µs, 6.70 segments, 0.58 peer frames, 11.12 switches; per s: 8250 hedges, 4.9 elections, 4.2 handovers, 0.0 reweights
  zone-end     750262 ops/s, failed 0; read 13.2 / 51.2 / 87.6; write 21.0 / 77.3 / 132.1; hot 5000/s 16.9 / 38.7 / 68.1; send delay p99 1.4; read p99 of the median and worst generator 47, 113
               CPU % median/max 1-core 55/80 2-core 61/77 4-core 51/61; per op: 127 µs, 7.74 segments, 0.64 peer frames, 13.17 switches; per s: 7574 hedges, 9.0 elections, 3.3 handovers, 11.9 reweights
  verified 1 of 1 tenants: 40000200 balances, 414465 operations in histories; failures map[timeout:129 unavailable:38]
hot-read: 100 results
  hot-read     750037 ops/s, failed 0; read 11.6 / 46.3 / 152.6; write 18.4 / 64.0 / 206.8; hot 29986/s 12.4 / 35.6 / 155.6; send delay p99 1.4; read p99 of the median and worst generator 40, 234
               CPU % median/max 1-core 47/78 2-core 60/73 4-core 52/65; per op: 132 µs, 8.33 segments, 0.71 peer frames, 14.50 switches; per s: 4082 hedges, 26.3 elections, 25.2 handovers, 0.8 reweights
  verified 1 of 1 tenants: 6000000 balances, 1241 operations in histories; failures map[]
turns: 100 results
  turns        750155 ops/s, failed 3; read 11.3 / 75.8 / 223.2; write 15.5 / 96.8 / 344.1; send delay p99 1.2; read p99 of the median and worst generator 36, 307
               CPU % median/max 1-core 53/80 2-core 61/72 4-core 52/64; per op: 134 µs, 8.25 segments, 0.73 peer frames, 14.85 switches; per s: 3782 hedges, 4.5 elections, 4.0 handovers, 0.3 reweights
  verified 1 of 1 tenants: 6000000 balances, 942 operations in histories; failures map[conflict_timeout:2 timeout:1]
ceiling: 100 results
  closed-loop  3199742 ops/s, failed 1310; read 55.8 / 116.2 / 195.6; write 74.8 / 193.5 / 548.9; send delay p99 0.0; read p99 of the median and worst generator 109, 307
               CPU % median/max 1-core 72/94 2-core 77/89 4-core 56/70; per op: 36 µs, 3.14 segments, 0.13 peer frames, 3.24 switches; per s: 22299 hedges, 12.2 elections, 12.1 handovers, 0.1 reweights
  verified 1 of 1 tenants: 6000000 balances, 3926 operations in histories; failures map[conflict_timeout:1285 timeout:25]
```

30 machines, `many-machines.toml`, 016ca21:

```text
gray: 30 results
  healthy      6003 ops/s, failed 0; read 6.6 / 36.1 / 59.1; write 12.0 / 56.3 / 112.1; send delay p99 4.3; read p99 of the median and worst generator 35, 52
               CPU % median/max 1-core 60/74; per op: 690 µs, 36.73 segments, 5.43 peer frames, 106.61 switches; per s: 146 hedges, 0.0 elections, 0.0 handovers, 0.0 reweights
  slow-onset   5646 ops/s, failed 0; read 26.4 / 917.5 / 2555.9; write 44.0 / 2523.1 / 2916.4; send delay p99 26.6; read p99 of the median and worst generator 840, 2589
               CPU % median/max 1-core 79/107; per op: 784 µs, 52.51 segments, 7.10 peer frames, 117.06 switches; per s: 2113 hedges, 31.0 elections, 0.0 handovers, 138.0 reweights
  slow-early   6070 ops/s, failed 0; read 9.5 / 823.3 / 1474.6; write 17.2 / 839.7 / 1671.2; send delay p99 16.5; read p99 of the median and worst generator 545, 1475
               CPU % median/max 1-core 65/86; per op: 675 µs, 37.13 segments, 4.75 peer frames, 103.28 switches; per s: 279 hedges, 1.8 elections, 0.0 handovers, 1.8 reweights
  slow         6000 ops/s, failed 0; read 10.0 / 67.6 / 129.0; write 17.8 / 103.4 / 181.2; send delay p99 10.6; read p99 of the median and worst generator 63, 139
               CPU % median/max 1-core 65/80; per op: 681 µs, 34.95 segments, 4.83 peer frames, 99.96 switches; per s: 309 hedges, 0.3 elections, 0.0 handovers, 0.0 reweights
  verified 10 of 10 tenants: 60000 balances, 5264 operations in histories; failures map[]
ceiling: 30 results
  closed-loop  102670 ops/s, failed 75; read 122.9 / 292.9 / 368.6; write 183.3 / 626.7 / 3145.7; send delay p99 0.0; read p99 of the median and worst generator 291, 305
               CPU % median/max 1-core 98/102; per op: 39 µs, 4.03 segments, 0.18 peer frames, 6.40 switches; per s: 1499 hedges, 0.8 elections, 0.8 handovers, 0.0 reweights
  verified 10 of 10 tenants: 60000 balances, 30114 operations in histories; failures map[conflict_timeout:68 timeout:6 unavailable:1]
```

1,000 machines, the same:

```text
gray: 445 results
  healthy      88997 ops/s, failed 1; read 4.8 / 18.9 / 73.7; write 8.6 / 32.1 / 109.6; send delay p99 2.3; read p99 of the median and worst generator 14, 259
               CPU % median/max 1-core 40/99; per op: 1151 µs, 43.71 segments, 6.80 peer frames, 133.77 switches; per s: 367 hedges, 19.0 elections, 13.0 handovers, 6.6 reweights
  slow-onset   87517 ops/s, failed 0; read 5.6 / 815.1 / 2056.2; write 10.0 / 1859.6 / 2605.1; send delay p99 5.6; read p99 of the median and worst generator 27, 2687
               CPU % median/max 1-core 45/208; per op: 1501 µs, 56.85 segments, 10.12 peer frames, 162.71 switches; per s: 11713 hedges, 1043.0 elections, 5.0 handovers, 4860.0 reweights
  slow-early   89280 ops/s, failed 0; read 5.2 / 95.2 / 991.2; write 9.3 / 114.2 / 1638.4; send delay p99 4.0; read p99 of the median and worst generator 26, 1548
               CPU % median/max 1-core 42/87; per op: 1340 µs, 49.74 segments, 7.63 peer frames, 149.53 switches; per s: 1342 hedges, 50.2 elections, 16.2 handovers, 52.0 reweights
  slow         89001 ops/s, failed 1; read 4.8 / 20.7 / 61.7; write 8.7 / 32.8 / 87.0; send delay p99 2.3; read p99 of the median and worst generator 17, 815
               CPU % median/max 1-core 40/83; per op: 1276 µs, 46.76 segments, 7.42 peer frames, 143.88 switches; per s: 441 hedges, 16.4 elections, 11.0 handovers, 4.4 reweights
  verified 29 of 278 tenants: 174000 balances, 15356 operations in histories; failures map[timeout:2]; inconclusive, such as account/0/: only 2 of 4 generators' results were given, so writes are unrecorded and keys may never have been loaded
ceiling: 998 results
  closed-loop  2849652 ops/s, failed 3830; read 151.6 / 397.3 / 659.5; write 202.8 / 806.9 / 3964.9; send delay p99 0.0; read p99 of the median and worst generator 360, 2089
               CPU % median/max 1-core 99/102; per op: 48 µs, 4.49 segments, 0.18 peer frames, 7.11 switches; per s: 58268 hedges, 83.6 elections, 71.9 handovers, 13.1 reweights
  verified 330 of 333 tenants: 1982000 balances, 811839 operations in histories; failures map[conflict_timeout:2121 timeout:787 unavailable:922]; inconclusive, such as account/275/: only 2 of 3 generators' results were given, so writes are unrecorded
  WRONG ANSWERS: 1
ceiling: a balance from "account/165/00001632" to "account/165/00001655" differs from the acknowledged writes
```

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

[slow-quorums.md](slow-quorums.md) has the cause of the 167 failures.

**The harness had a race that gives exactly this report, and the saved results point to it. No fault of the store was found. The late write itself cannot be identified**, because
the results keep checksums and whole phases, and the generators' random sources are not seeded.

Both steps use the same keys. A generator that skipped the first slept until its planned end and then read its initial balances for the second, without waiting for the others.
A write that is applied after that read is in the final balance but in no ledger of the second step.

What the saved results show:

- Two of the group's three generators skipped the first step, and the key belongs to one of them. By its history of another key, it read its initial balances 0.77 s after the step's end.
- The third ran the step. Its two timeouts were the only ones among 445 generators. One was a write of the last 10 s that still had no answer after 5.2 s; it was resent and resolved, at an unknown time.
  In groups with a skipping generator, nine other generators had a write above 0.77 s in that phase, and none above 1.9 s. A fault of the store in the second step had no reason to choose this group of 331:
  it had 5 of the 3,830 failures and 48 of the 1,697 resends.
- The third generator did write this key. Its first step's checksum of the range of 24 keys decodes to `1635: +31, 1636: -13, 1641: -97, 1652: +107, 1653: -20`, found by lattice reduction over every subset of up to six keys.
  Five or fewer sums that small match by chance once in 1,000. A write is at most 100, so +107 is at least two, which fits 61 + 46 without proving it. An earlier search for a sum of +46 had found nothing.

Reproduction, with the unmodified binaries of 016ca21, seven nodes and three generators on one machine. SIGSTOP makes one generator miss the first step's start, and delays another from 0.1 s before its end to 2 s after. One run each:

| Harness | Late writes | Second step |
|---|---|---|
| 016ca21 | Yes | `WRONG ANSWERS: 1`, with the same message |
| 016ca21 | No | Verified |
| With the fence | Yes | Verified |

The search for a fault of the store: a write that is applied twice, or applied although it was refused, would give the same difference, as would a stale initial read. The saved results cannot exclude these.
The key's shard did change its leader at some time, and its nodes' logs were cut. The router of 016ca21 reports unknown for every write with an unanswered attempt, by a reading of its code.
Nine closed loops of 25 s ran on seven nodes of 016ca21, with 6,000 keys, timeouts of 0.3 to 5 s, pauses of one to four nodes, and kills. They had 25 million operations, 39,736 resent writes,
and these failures of reads and writes: 161,620 `unavailable`, 49,085 `timeout`, 21,389 `conflict_timeout` and 12,118 `resource_exhausted`. Every balance was right. The run on 1,000 machines has not been repeated.

The first remedy, a fixed wait of 25 s (01fca21), was not enough: a write whose generator has stopped resending can be applied at any time. Separate keys for each step would load them again and keep both sets in memory.
Now each generator declares before a step whether all its earlier writes have a definite outcome, and reads only after all of its group have (`fence.go`). If one has not, was restarted or is silent for 30 s,
the step still runs and that group is inconclusive. Without the fence, two tests in `fence_test.go` report a wrong balance.
