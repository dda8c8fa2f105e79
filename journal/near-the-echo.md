# The distance from the echo on 63 machines

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

After [pacing rounds](round-pacing.md), a read still took over three echoes, and the busiest machine used 98% of its CPU. Five changes were tried, and none is kept.

## Two builds

`compare.toml` on 63 machines of 1, 2 and 4 cores in three zones, with 21 generators and TLS. `8f30b3f` and `19368e2`, a build that was not kept, alternated, each with its own client. Nothing failed, and every run was verified.
Cells are p50 / p99 / p99.9 in ms.

| Build | Echo | Read | Write | Key with 5,000 `Add`s/s | p99 of a key with 30,000 reads/s; of other reads |
|---|---|---|---|---|---|
| Old | 1.7 / 12.9 / 21.8 | 5.6 / 18.9 / 29.1 | 9.4 / 31.0 / 45.1 | 8.0 / 27.5 / 54.0 | 21.4; 22.0 |
| New | 1.6 / 39.7 / 78.8 | 6.2 / 27.6 / 46.8 | 10.8 / 45.8 / 75.8 | 8.4 / 26.5 / 43.0 | 20.2; 22.5 |
| Old | 1.5 / 8.5 / 15.0 | 5.2 / 19.1 / 30.1 | 9.0 / 31.4 / 49.2 | 5.7 / 20.7 / 35.6 | 15.7; 17.9 |
| New | 1.5 / 26.1 / 56.1 | 6.0 / 37.4 / 65.3 | 10.6 / 60.2 / 100.9 | 16.6 / 44.0 / 71.2 | 55.3; 55.3 |
| Old | 1.6 / 18.4 / 31.5 | 5.9 / 22.5 / 38.4 | 10.0 / 36.6 / 58.4 | 7.4 / 29.2 / 45.6 | 21.6; 23.2 |
| New | 1.6 / 10.8 / 19.1 | 6.0 / 25.3 / 40.7 | 10.4 / 41.5 / 63.5 | 13.2 / 30.7 / 47.4 | 18.8; 21.2 |

| Write p99 / p99.9 | Pauses, first second | The next 7 s | 3% loss, first 5 s | The next 7 s |
|---|---|---|---|---|
| Old | 34.6 / 46.8 | 30.2 / 43.8 | 32.3 / 59.9 | 41.0 / 77.3 |
| New | 44.8 / 101.4 | 34.8 / 57.1 | 31.7 / 49.4 | 30.6 / 44.3 |
| Old | 35.3 / 62.2 | 31.0 / 46.6 | 33.3 / 50.4 | 37.1 / 60.4 |
| New | 56.3 / 92.7 | 50.2 / 81.4 | 46.8 / 69.1 | 53.0 / 79.9 |
| Old | 36.1 / 61.2 | 31.7 / 45.3 | 39.2 / 57.3 | 29.7 / 43.0 |
| New | 40.2 / 62.2 | 42.2 / 70.7 | 47.4 / 86.0 | 47.9 / 82.9 |

The loss began within the first second of its phase, as the pauses ended. Many fault phases beat the healthy one, so the hosts' noise exceeds the faults' effect.

**The new build's healthy tail was longer in all three pairs.** Noise is part of it: one generator's echo had a p99 of 89 and 67 ms in the first two new runs. But the third had a quiet echo,
and the median generator's read p99 was 19 to 23 against 14 to 17. The cause was not isolated. The old build runs 12 to 25 elections a second and the new one at most 3.5, so a leader on a disturbed host probably stays longer;
[a shorter stall timeout](slow-quorums.md#healthy-clusters) once gained 13%. The hot key also had a different 4-core leader in each build.

## Roofline

| Per operation, on the storage machines | Echo | Floor: 1.1 echoes | `19368e2` |
|---|---|---|---|
| TCP segments sent, the tunnels' included | 4.3 | 4.7 | 8.7 |
| Context switches | 13.2 | 14.5 | 19.6 to 19.9 |
| Peer frames | 0.10 | 0.10 | 1.03 |

The floor assumes that rounds are so large that their frames cost nothing, which they approach only by waiting. This echo took 1.5 ms, where earlier sets of machines took 2.5, and the interval between rounds
is at its limit on both. That would explain why the ratio at p50 is no better although every latency is lower.

From outside, the busiest machine used 78% of its CPU in 45 s of hot reads and 84% among the faults, one reading each. No change of the code explains the fall from 98%: these machines were faster.

## Options

A throwaway build switched variants every 4 s on the same machines, without a hot key, and the last 3 s were measured. Ranges cover four intervals; the echo took 1.5 / 14.4 / 28.0.

| Variant | Read p50 | Read p99 | Write p99 | Segments | Peer frames | Median CPU % inside: 1, 2, 4 cores |
|---|---|---|---|---|---|---|
| Unchanged | 5.4 to 5.9 | 16 to 26 | 27 to 43 | 8.7 to 9.1 | 1.1 | 53, 52, 45 |
| Nodes avoid pure acknowledgements | 5.4 to 5.7 | 16 to 23 | 28 to 37 | 7.8 to 8.0 | 1.1 | 53, 52, 44 |
| + clients too | 4.9 to 5.5 | 15 to 23 | 26 to 40 | 7.7 to 7.9 | 1.1 | 54, 51, 42 |
| Row 3 + half the round interval on 4 cores | 4.8 to 5.5 | 15 to 25 | 25 to 39 | 8.0 to 8.6 | 1.3 | 53, 50, 46 |
| Row 3 + a read round asks one spare voter | 4.9 to 5.3 | 15 to 23 | 26 to 36 | 8.6 to 8.7 | 1.4 | 57, 53, 45 |
| Row 5 + that voter gets writes at once | 5.0 to 5.5 | 14 to 22 | 24 to 35 | 8.7 to 9.0 | 1.5 | 58, 53, 46 |
| Row 5 + rounds 1 ms further apart | 5.2 to 5.9 | 14 to 22 | 26 to 36 | 7.5 to 7.9 | 1.1 | 53, 50, 42 |

- **Pure acknowledgements.** The guess was that Linux sends them from reads that empty the receive queue. `5969ce9` peeks, leaves the last byte queued and sets `SO_RCVLOWAT` to 2.
  That saves 11% of the segments, and no CPU time, for a second system call per read. With the clients' side, p50 fell by about 0.3 ms, which is the size of the ranges. It may pay on
  the thinner connections of 300 machines, where it was not tried.
- **A spare voter** should replace the slower of two round trips with the median of three, which predicted 1 ms. It gained about 0.1 ms, for a quarter more peer frames and 3 points of CPU on the weakest machines.
  Hedges fell from about 680 to 280 a second.

No variant reached three echoes, or 4.5 ms. Only [a lease](round-pacing.md#a-read-lease) has.
