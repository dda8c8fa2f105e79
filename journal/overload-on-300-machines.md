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

So the first guess, that the new windows had caused it, was wrong. The runs with `23081db7` and K431 had 6 million keys. The rest was [K437](k437-copies-in-large-clusters.md), which a simulation with 400 routers then reproduced.

One further run is void. It began while the previous cluster was still ending, 34 generators connected to that one and loaded no keys, and the others counted those keys as missing. `largerun report` called it inconclusive. Wait for every node to end between two runs.

## The second run's question

Do K431 and K437 end the failures of the onset on machines, whose handshakes, tunnels and CPU quotas the simulator lacks? With generators of four cores, at what rate does the cluster itself double its write p99?
