# A light client beside large writes

## Problem

An iteration bounded the CPU time of the writes that it started, but not their bytes: up to 128 MiB could be uncommitted at each leader.
All shards of a node share one log and one connection per peer, so a small write waited behind them, at its leader and again at its followers.
Heartbeats and flushes waited too, so the load caused verdicts and elections.

## Options

| Design | Verdict |
|---|---|
| Mark the results, so that the routers' windows shrink | Rejected by arithmetic: the smallest windows of 128 shards hold 16 MiB per client. It would also delay that client's own small writes |
| A second log and connection for large entries | Rejected on paper: a shard's entries are ordered, so a small write still waits for the large ones of its shard, and the disk is the same |
| A fixed limit on uncommitted bytes | Rejected by arithmetic: 256 KiB carries 8 MiB/s over 30 ms, and is 12 ms of a 125 MB/s disk that six leaders share |
| **A window that follows the commit latency, with a fair queue before it** | Chosen |

The window shrinks by a quarter of each write that takes over twice the *base latency* plus 2 ms. The base is the peers' lowest round trip plus flush of the last 10 to 20 s.
It does not come from the large writes themselves: a leader that starts beside busy ones would take their queue for the base, and raise the target for all.
A write stops counting after 8 times the target, so a stalled shard slows the large writes of the others and does not block them.

## Results

`bench/scenario large-writes-1 large-writes-64`: seven nodes on one disk of a quiet 32-vCPU machine, 1,024 compare-and-sets in flight, and a light client at 1,000 operations/s.
One run each, in ms. The light client's write p99 alone was 2.3 to 2.5, so its limit is about 12.

| Values | Window | Light write p50, p99 | Light read p99 | Large writes, MiB/s | Elections, vote changes | Failed |
|---|---|---|---|---|---|---|
| 1 KiB | None | 4.5, 9.9 | 5.7 | 42 | 0, 0 | 0 |
| 1 KiB | Chosen | 4.4, **14.1** | 4.2 | 44 | 0, 0 | 0 |
| 64 KiB | None | 354, **5,014** | 487 | 93 | 53, 134 | 163 |
| 64 KiB | Chosen | 6.7, **15.5** | 5.5 | 58 | 0, 0 | 15 |
| 64 KiB | A margin of 0.5 ms | 7.3, **18.6** | 5.7 | 50 | 1, 0 | 7 |

The window costs the writers of 64 KiB a third of their throughput here. With it, the failed operations were the large writers' own, whose compare-and-sets waited 0.7 s and then lost races.

**The limit is missed** by the window alone; [pacing](#pacing-below-the-smallest-window) follows. At 58 MiB/s each leader has about one write in flight, so no smaller window exists.

**Wrong guess:** that the rest is the disk, which all seven nodes share with their checkpoints. At `4ef7526`, the case of 64 KiB had a light write p99 of **45** ms at 55 MiB/s on the disk,
and of **235** ms at 82 MiB/s with the data on tmpfs, where 32 operations were refused. Neither that nor the rise from 15.5 is explained. The next step is a profile of the event loop in that case:
the window bounds only a leader's uncommitted bytes, and not what the followers outside the quorum receive at each tick, nor the garbage that large values leave.

## Pacing below the smallest window

One run of each experiment with 64 KiB values, on the quiet machine. The light client's write p99 alone was 2.0 to 3.4 ms.

| Experiment | Light write p50, p99 | Large writes, MiB/s |
|---|---|---|
| None | 6.8, 17.8 | 61 |
| No checkpoints | 6.8, 14.8 | 67 |
| Checkpoints that pause after each chunk | 6.8, 15.2 | 62 |
| Large entries go to every follower at once, and are applied outside the event loop | 7.8, 19.7 | 65 |
| On tmpfs; the same with `GOGC=400` | 6.3, 64; 15, 259 | 80; 32 |
| A leader starts at most 6 MiB/s, with that apply; at most 2 MiB/s | 2.9, **7.7**; 1.8, **4.5** | 29; 11 |

Only a lower rate helped: 60 MiB/s are 360 MiB/s of log on the one disk. The smallest window also holds two such writes, not one as stated above.
Both cases that touch more new memory were far worse, so the guess for tmpfs is the cost of a virtual machine's first access to a page.

So after a write that is late in the smallest window, a leader spaces its large writes for 200 ms, but only if it has had a small write in that time. A bulk load alone is not paced.
Cells are the light write p99 as a multiple of that alone, with the limit 5, and then the large writes in MiB/s. The host withheld CPU time in the runs marked \*.

| Pacing | 1 KiB | 8 KiB | 64 KiB |
|---|---|---|---|
| None | **5.9**, 4.4, 4.9; 34 to 38 | **11.9**, 4.9, **5.1**; 22 to 36 | **11.2, 8.3, 9.5**; 54 to 62 |
| 5 MiB/s | 2.6, 2.6, 3.0; 11 to 13 | 2.7, 3.0, 3.0; 14 to 18 | **5.4**, 4.3, **35**\*; 17 to 37 |
| **11, 10 and 4 MiB/s by size** (chosen) | 4.1, 4.2, **6.0**\*; 26 to 35 | 3.5, 2.7, **7.5**\*; 14 to 28 | 4.7, **5.7**, 3.5\*; 27 to 35 |

One rate for all sizes cost the writers of 1 KiB two thirds of their throughput, since their lost compare-and-sets count too.
**The limit holds in six of nine runs, and that is no floor.** A lower rate meets it, at the large writers' cost. The rates were chosen on this machine; a rate that follows the small writes' latency would fit others.
