# Concentrated leaders on separate machines

## Question

On loopback, leading only from a mixed cell's strong nodes, with delayed acknowledgements and a quieter flusher, saves a third of the CPU. Does it lower or raise the tail on real small machines,
where the strong nodes come nearer to their CPU quota and one stalled node has more leaders? Loopback has no such quota. Three cells of nine are the smallest cluster with three zones and a slow seventh.

## Answer: it lowers the tail, and the CPU by 23%

27 storage machines of 1, 2 and 4 cores, 9 generators, TLS, 67,500 `wallet` operations/s with idempotency keys and history. The builds alternated on the same machines, three runs each. All were verified, and nothing failed.
The middle column is `de04dbe` with `maxWeakEighths = 0`, so that every node leads.

| | `cc1d362` | Without concentration | `de04dbe` |
|---|---|---|---|
| Echo p99, ms | 18, 13, 12 | 14, 16, 151 | 18, 24, 13 |
| Node CPU per operation, µs | 129, 130, 130 | 127, 124, 122 | **101, 101, 99** |
| Segments per operation | 7.2, 7.6, 7.6 | 7.4, 7.3, 7.9 | **5.8, 5.9, 5.7** |
| Peer frames per operation | 0.92, 0.98, 0.99 | 0.94, 0.94, 1.05 | 0.66, 0.71, 0.65 |
| Median CPU of the 1-core machines; of the 4-core ones, % | 58, 56, 55; 44, 44, 48 | 56, 59, 56; 46, 42, 38 | 28, 24, 31; 45, 44, 41 |
| Healthy write p50, ms | 13.5, 10.8, 11.4 | 12.5, 12.7, 10.9 | 10.3, 10.5, 9.3 |
| Healthy write p99 | 48, 42, 33 | 41, 39, 36 | **26, 28, 38** |
| Write p99.9 in the first second of 800 ms on four nodes | 236, 142, 136 | 132, 155, 188 | 37, 44, **249** |
| Write p99 while four nodes pause for 80 ms | 54, 29, 30 | 33, 27, 58 | 33, 30, 51 |
| Healthy elections per second | 2.3, 4.5, 2.5 | 2.5, 4.6, 4.1 | 4.0, 3.7, 4.5 |

- The whole gain is the concentration. Delayed acknowledgements and the flusher, which gain on loopback, saved 4% of the CPU here and no segment.
- The feared load on the 4-core machines did not appear: their share stayed at 41 to 45%.
- The same four nodes were slow in every run, so the onset's row says little about other draws.
- The target of 0.65 times the CPU is missed on these machines, at 0.77. A write's p50 is 4.1 to 5.2 echoes, where its limit is about 3.3.
- 27 healthy nodes have as many elections as 300 may have.

## Second question: the zone cut

A zone cut failed 9,035 operations on [300 machines](where-the-time-goes.md#what-stands-in-the-way) with concentrated leaders, and none before. Is the concentration the cause?
The same 27 machines' layout, with 30,000 reads/s on one key as on 300, and a real cut, answers that; loopback has no CPU quota.

**It is not, at this size.** `8902254`, three alternating runs of each, all verified, with no failure. In the 7 s around the cut:

| | Without concentration | With |
|---|---|---|
| Write p99, ms (healthy: 59 to 76) | 71, 92, 87 | 66, 64, 109 |
| Write p99.9 | 124, 141, 175 | 100, 115, 187 |
| The hot key's p99 | 42, 58, 49 | 35, 46, 64 |

Here the cut was complete within 0.4 s. On 400 machines it took 3.5 s in the first run, during which links fail one by one and in one direction first; the second run's duration was not recorded.
Its hosts also withheld more CPU. Both remain suspects, and the simulator can try the first.
