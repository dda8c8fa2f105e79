# Nodes that share CPUs

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

At 80% of saturation, seven nodes on two CPUs had a p50 of 45 to 220 ms and refused operations, although a closed loop completed as many at 25 ms.
All runs have that layout, with four Go clients on four more CPUs of a busy host.

The suspects were the router's windows and the limit per iteration, and other rules for them changed little. A profile was flat. Counting each node's iterations showed the cause:
one or two nodes ran 1,000 to 2,000 per second and used 0.4 to 0.66 CPUs, while the others ran 50 to 200 on 0.15. A loop that sleeps often is woken by every frame and is scheduled first.
The others fall behind, and every quorum needs them. Pacing followed a process's own CPU use, and was at most 200 µs.

## Options

`peak-pause` at 264,000 to 280,000 operations/s, two alternating runs in each of three series. Latencies are in ms, before the pause.

| Interval between iterations | p50 | p99 | Refused |
|---|---|---|---|
| None | 73, 218 | 217, 864 | 24,491; 160,482 |
| 6 ms | 22, 24 | 56, 67 | 0 |
| 12 ms | 37, 35 | 91, 81 | 0 |
| Second series: 4 ms | 11, 13 | 31, 34 | 0 |
| Half of the median peer's wait (its mean round trip above the minimum), up to 6 ms | 14, 16 | 51, 54 | 0 |
| Third series: none | 44, 130 | 281, 606 | 1,052; 6,307 |
| All of the median peer's wait | 22, 18 | 70, 70 | 0 |
| The loop's own wait for a CPU per iteration, times 2 | 32, 20 | 112, 61 | 0 |
| **Times 3 (chosen)** | 29, 16 | 101, 43 | 0 |
| Times 4 | 22, 19 | 56, 51 | 0 |

The peers' wait also rises when an idle cell stalls, where pacing only adds latency. The CPUs' busy share would pace a node beside a job of low priority; that was not built.
The loop's own wait is in the kernel's scheduler statistics and is near zero on a dedicated machine. Without those statistics there is no such pacing.

In one run each, 80,000/s went from 10.5 / 39 to 3.8 / 11 (p50 / p99), and 10,000/s from 0.4 / 3.0 to **0.6** / 2.9.
`Add`s on one key saturated at **158,000/s instead of 177,000**, and their p50 at 80% of that was 21 instead of 213.

**The simulator passes no scheduling delay to the engine.** 664d249 adds it. The first second of an overload then reached 81 to 86% in three of the ten cases of `TestOverloadKeepsItsGoodputAndEnds`,
against 93 to 98%. With a limit of 3 ms and the proportional window below, one case remained at 88%, so that commit was withdrawn. Pacing may cost as much in the first second on real shared CPUs.

## Above saturation: nothing was kept

A trace of one router shows why the tail is long. The windows converge to equal sizes, so the hottest shard keeps a fifth of its throughput. Its queue was filled to 600 ms of the earlier
throughput, and takes 2.5 s to drain. After the overload its window needs a second or two to grow back.

`overload-spread` at 2.2 times 370,000/s (400,000 in the last two rows), three runs each, alternating with the first row's build in all but the last.

| Change | Goodput, % | p50 | p99 | Light client's p99 | Normal after, s | Why not |
|---|---|---|---|---|---|---|
| Pacing alone, six runs | 100 to 117 | 305 to 381 | 2,179 to 2,474 | 590 to 733 | 1.3 to 2.2 | |
| An iteration starts at most 25 ms of the node's throughput | 90 to 94 | 215 to 279 | 1,999 to 2,343 | 330 to 399 | 1.3 to 2.2 | Goodput |
| That, with a quarter of a permit per mark, as in DCTCP, and no doubling of a full window | 96 to 97 | 251 to 281 | 1,696 to 2,023 | 369 to 438 | 2.4 or more | Recovery |
| That, with a queue of 40 ms instead of 90 | 91 to 97 | 207 to 218 | 1,745 to 1,892 | 344 to 365 | 2.2 or more | The same |
| The proportional decrease alone (664d249) | 101 to 115 | 320 to 344 | 2,015 to 2,327 | 623 to 696 | 1.4 to 2.4 | Within the noise |
| The same, twice as steep, with growth of a quarter per round trip | 105 to 112 | 281 to 305 | 1,983 to 2,089 | 569 to 696 | 1.5 to 1.6 | 88% in the simulator |
| An overloaded queue refuses what has waited for 600 ms | 91 to 96 | 295 to 328 | 1,270 to 1,540 | 643 to 664 | 1.1 to 1.5 | Over 1% of the refusals are then that late |
| The same after 1 s | 97 to 101 | 289 to 317 | 1,475 to 1,647 | 660 to 762 | 1.3 to 1.7 | The same, for transfers to one account |

Congestion belongs to a node, and the window to a shard. The next design to try is one credit per connection, for the requests that the node has not started.
It would keep the shards' shares and need no search for a size. The router's partitions would have to share it.
