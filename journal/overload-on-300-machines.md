# The peak as transfers, and overloads, on 300 machines

## Question

Do 600,000 reads and 150,000 transfers per second from 200 clients pass a paused node and an 800 ms onset with no failed operation? At what rate does the write p99 of `wallet` double, and does the cluster collapse beyond it?
How many elections does a healthy cluster have, and where does the time go?

One machine cannot answer. Its seven nodes have neither 90,000 sparse connections for the credits, nor the cost per packet and the hosts' pauses of small machines, which cause the elections. 63 nodes on one machine have the cells, but share their CPUs.

## Method

[`overload.toml`](../bench/cluster/largerun/plans/overload.toml), reported by `largerun report --breakdown`: 100 storage machines each of 1, 2 and 4 cores in three zones, TLS, 2,400 shards and 40 million keys.
100 generators run two Go clients each, with a timeout of 5 s. Every write has an idempotency key, and history is on. A delay hits 43 nodes, and a pause of 3 s one node.

**The limit** is counted as in [the earlier runs](where-the-time-goes.md), from a bare TCP round trip at the same rate, the *echo*. A read needs two round trips, the mean write of `wallet` three and a flush of 0.8 ms, and a transfer four and two flushes.

Latencies are in ms, and a failed operation counts as 5 s. "Generators" is the write p99 of the median one, of the one at 90%, and of the last.
"CPU" divides the cores of the 90% of storage machines whose requests were fastest, in percent: the nodes' code, the kernel and tunnels (sending), stolen by the host, waiting for the disk, and idle.

## The first run

`b5194d40`, with the wait for a host's pause limited to 100 ms, and generators of two cores. The echo took 7.6 ms at p50 and 53 at p99. Every balance was verified.

| Phase | Read p50 / p99 | Write p50 / p99 / p99.9 | Write p50 over its limit | Generators | CPU | Failed | The last tenth of the machines |
|---|---|---|---|---|---|---|---|
| `wallet`, healthy | 24 / 96 | 33 / 139 / 404 | 1.4 | 91 / 183 / 1,991 | 7, 37, 2, 4, 50 | 0 | 13% stolen, and 1.6 times the requests |
| A pause, and the 3 s after it | 24 / 127 | 34 / 185 / 791 | | | | 3 | |
| The first second of the delay | 34 / 1,172 | 47 / 2,867 / 4,653 | | 2,834 / 3,162 / 3,572 | 9, 40, 4, 4, 43 | 102, and 628 in the next 5 s | Waiting for a quorum: 52% idle |
| Twice the peak | 54 / 224 | 74 / 311 / 872 | | | | 5 | |
| Four times | 109 / 1,565 | 146 / 1,655 / 3,047 | | 363 / 1,581 / 3,932 | 10, 42, 3, 4, 41 | 152 | The generators, 5% idle, sent 1,057 ms late at p99 |
| Transfers, healthy | 35 / 157 | 64 / 205 / 578 | 2.0 | 162 / 196 / 860 | 11, 45, 3, 3, 37 | 0 | Twice the requests |
| A pause, and the 3 s after it | 32 / 143 | 60 / 214 / 2,212 | | | | 91 | |
| The first second of the delay | 74 / 2,900 | 157 / 7,537 / 11,797 | | 7,504 / 9,962 / 10,551 | 14, 49, 7, 2, 27 | 4,721 | Waiting for a quorum |
| Its seconds 3 to 10 | 84 / 5,014 | 176 / 5,046 / 9,372 | | 5,046 / 5,472 / 5,931 | 15, 47, 8, 2, 27 | **228,356**, and 53,386 after its end | The median one-core machine was 92% busy |

**Nothing collapsed under load alone.** Six times the peak of `wallet` completed 3.7 million operations/s, and four times that of transfers 2.4 million. The generators were the limit there, and at the peak they already sent 16 ms late at p99.
**The delay was the failure,** and it had not failed with 100 clients in [the third run](where-the-time-goes.md#the-third-table).

### Shorter runs on the same machines

| Build | `wallet`: failed in 6 s of the delay; write p99 in its seconds 1 and 3 to 6 | Transfers: failed in its first 2 s; per second after that |
|---|---|---|
| `23081db7`, before all work on overload | 589; 1,950 and 901 | Not run |
| `b5194d40` | 799; 2,023 and 479 | Not run |
| The first run's | 730; 2,867 and 1,049 | 12,278; 28,500 |
| The same with [K431](k431-searches-saturate-small-machines.md), as an experiment | 82; 1,327 and 183 | 11,404; 12,200 |

So the first guess, that the new windows had caused it, was wrong. The runs with `23081db7` and K431 had 6 million keys. The rest is [K437](k437-copies-in-large-clusters.md).

One further run is void. It began while the previous cluster was still ending, 34 generators connected to that one and loaded no keys, and the others counted those keys as missing. `largerun report` called it inconclusive. Wait for every node to end between two runs.

## The second run's question

Do K431 and K437 end the failures of the onset on machines, whose handshakes, tunnels and CPU quotas the simulator lacks? With generators of four cores, at what rate does the cluster itself double its write p99?

## The second run

`08e96c43`, on other machines, with generators of four cores, which sent at most 2 ms late at p99 at the peak. The echo took 2.8 ms at p50 and 43 at p99, so the limits are 5.6 ms for a read, 9.2 for a write of `wallet` and 12.8 for a transfer. Every balance was verified.

| Phase | Read p50 / p99 | Write p50 / p99 / p99.9 | Write p50 over its limit | Generators | CPU | Failed | The last tenth of the machines |
|---|---|---|---|---|---|---|---|
| `wallet`, healthy | 14 / 64 | 21 / 97 / 189 | 2.3 | 62 / 114 / 256 | 7, 38, 3, 4, 47 | 0 | 13% stolen, and 1.9 times the requests |
| A pause | 14 / 60 | 21 / 91 / 157 | | | | 0 | |
| The first second of the delay | 17 / 897 | 26 / 1,344 / 1,958 | | 1,319 / 1,442 / 1,532 | 9, 40, 5, 4, 43 | 0 | The delayed nodes |
| Its seconds 3 to 6 | 16 / 118 | 23 / 236 / 549 | | | | 0 | |
| Twice the peak | 32 / 98 | 46 / 157 / 260 | | 130 / 178 / 371 | 9, 42, 4, 4, 40 | 3 | 14% stolen |
| 2.5 times | 41 / 117 | 59 / 186 / 291 | | | | 21 | |
| Three times | 46 / 126 | 65 / 200 / 311 | | | | 83 | |
| Four times | 57 / 156 | 79 / 239 / 379 | | 196 / 266 / 395 | 11, 45, 5, 3, 36 | 222 | 13% stolen |
| Six times: 4.46 million/s | 72 / 252 | 100 / 346 / 672 | | | | 309 | |
| The 2 s after that | 15 / 73 | 22 / 99 / 146 | | | | 0 | |
| Transfers, healthy | 25 / 118 | 61 / 197 / 408 | 4.7 | 185 / 205 / 313 | 12, 46, 4, 3, 35 | 0 | 13% stolen, and flushes of 2.1 ms against 1.1 |
| A pause, and the 3 s after it | 23 / 102 | 58 / 177 / 2,245 | | | | **127** | |
| The first second of the delay | 73 / 3,850 | 222 / 9,372 / 12,845 | | 9,306 / 10,093 / 10,617 | 14, 49, 11, 2, 24 | **11,222** | Waiting for a quorum: 46% idle |
| Its seconds 2 to 10; the 10 s after it | 72 / 5,014 | 198 / 6,292 / 9,699 | | 6,292 / 6,619 / 6,947 | 16, 46, 8, 2, 27 | **339,174; 53,891** | 1.7 s per write in the node |
| Twice the peak | 70 / 631 | 163 / 528 / 5,014 | | 522 / 635 / 795 | 14, 49, 7, 2, 29 | 16,217 | 1.7 times the requests |
| Four times: 2.54 million/s | 229 / 5,014 | 434 / 5,014 / 5,014 | | 5,014 for all | 17, 50, 9, 2, 23 | 2,087,701 | 17% stolen, 13% idle |
| From 2 s after that | 24 / 204 | 60 / 164 / 264 | | | | 0 | |

The latencies of the row for the seconds 2 to 10 are those from second 3. Of the failures of `wallet`, 551 of 638 were compare-and-sets that lost on a popular key until their timeout. Of those of the transfers, 98% were refusals.
Half, 90% and all of the generators had loaded the keys after 10.2, 10.8 and 11.8 s, and verified them after 4.6, 6.1 and 9.5 s. A consumer of the feed got 2.4 million changes with no gap, 228 ms late at p99.

## What follows

- **`wallet` meets its targets.** No operation fails through the pause and the delay. Write p99 doubles between 2.5 and 3 times the peak, and six times the peak is still served.
- **The machines mostly send.** The nodes' code is 7 to 12% of the CPU time at the peak, and the kernel and tunnels 38 to 46%. An operation of `wallet` takes 7.4 segments, and one of the mix with transfers 9.9, against the echo's 5.1.
  At four times the peak, batching lowers the nodes' CPU time per operation from 132 to 44 µs.
- **A healthy transfer is 4.7 times its limit.** It spends a mean of 32 ms in a node, where a write of `wallet` spends 7. The machines are then over half busy, so they pace their rounds by up to 6 ms, and a transfer needs several. That share was not measured.
- **Elections miss their target.** Healthy `wallet` had 9.7 per second and 0.2 vote changes, and healthy transfers 27 and 3.3. The first run had 3.0 and 0.2, and 16 and 4.1. [Waiting out the hosts' pauses](k334-elections-on-noisy-hosts.md) would unmask a stalled node.

### The onset under transfers is not fixed (K437)

The limits on copies removed the failures only in the simulator. The first second had 497,000 writes at nodes against the first run's 596,000, and 315,000 when healthy, but more operations failed. The experiment of the first run failed a third as many per second, on other hosts.

**The load reaches every cell.** A quarter of the cells have no slow node, yet the least busy tenth of the healthy one-core machines went from at most 47% busy to at most 80%, and the very least busy from 34% to 70%. Their segments doubled.
So it is not the traffic to the affected shards, which is all that the simulation of three cells and both fixes looked at. Two untested leads:

- **Detours.** A credit whose destination gives no answer for 400 ms is also relayed through the members of its *source*, in turn, and so through the small machines of every cell. Each of those must then dial the destination's cell, and retries the credit for 2 s.
  `wallet` has no credits, and passes.
- **Searches.** One leaves its cell when fewer than two members respond, or after 5 s. The experiment kept all for 10 s.

The nodes count neither pings, probes, relays nor handshakes, which is why two runs could not attribute this. Add those counters first. About 100 nodes should show it, since it needs several cells and not 33.

**Cost.** The two runs and the shorter ones took 554 core-hours, of which about 50 were spent on the void run and on waiting for it.
