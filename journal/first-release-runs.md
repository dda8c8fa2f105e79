# The runs of the first release

These are all the runs behind the figures of the first release, with the commits, the targets and the worse runs. They were the
manual's performance page, which had grown into a run log. The current figures are in [docs/performance.md](../docs/performance.md).

Every figure here is from a run whose answers and final balances were verified, unless it says otherwise.
[Benchmarking](../docs/benchmarking.md) defines the workloads and the commands. Latencies are in milliseconds, run from the intended send
time and include retries. Half the `wallet` writes are a compare-and-set, timed with its read.

*One machine* is a 32-vCPU AMD EPYC virtual machine with one disk, which runs seven nodes with six replicas and the load generator.
Flushes are real and TLS is off. Its host is shared, so compare only figures from one table. A *busy host* withheld 0.7 or more CPUs on average,
and a quiet one under 0.1.

## Peak load on one machine

`bench/run-local.sh WQKV_BINARY --keys 40000000 --rate 750000 --duration 600s`: 600,000 reads/s and 150,000 writes/s for 10 minutes, with checkpoints
and log truncation. Each row is one run of 450 million operations (commits `4c209df` to `8a86ca2`).

| State | Host | Failed | Read p50 / p99 / p99.9 | Write p50 / p99 / p99.9 | Server µs per operation |
|---|---|---|---|---|---|
| Target | | 0 | p99 10, p99.9 25 | p99 10, p99.9 25 | |
| Healthy | Quiet | 0 | 1.6 / 4.9 / 9.1 | 3.7 / **12.4** / 22.5 | 9.8 |
| Healthy | Quiet | 0 | 1.6 / 5.1 / 9.2 | 3.7 / **11.1** / **39.4** | 9.8 |
| One node at 800 ms, after the first 3 s | Quiet | 0 | 1.7 / 5.0 / 8.6 | 3.7 / 9.2 / 14.5 | 8.8 |
| 110 vote changes per second | Quiet | 0 | 1.6 / 5.2 / 9.3 | 3.8 / **12.8** / 22.8 | 10.4 |
| The same | Busy | 0 | 2.2 / 8.9 / 16.5 | 5.1 / **16.6** / **26.5** | 11.1 |
| The same | Busy | **354,971** refused as overload | 1.7 / **20.6** / **199** | 4.1 / **36.1** / **244** | 10.6 |

Bold figures **miss** the target. In the median second of a healthy run, write p99 is 8.7; most of the worst seconds coincide with slow writes on the shared disk.
In the first 3 s of the 800 ms fault, nothing fails, write p99 is 9.7 and p99.9 is 122.
The journal has the [roofline](event-loop.md), and the [profile and what was tried](peak-latency.md).

| Resource | Measured | Target |
|---|---|---|
| Server CPU at the peak | 7.4 cores | |
| The same per operation, with 1 / 10 / 40 million keys (40 s each, busy host) | 9.1 / 9.1 / 9.7 µs | Flat: met |
| Memory per balance and replica | 56 bytes | 80: met |
| Memory per request outcome and replica | About 28 bytes, for `request_retention` | Bounded |
| Peak memory and final disk use of all seven nodes | 37 GiB and 35 GiB, with 10 minutes of outcomes | |
| Disk use at the peak rate over 1 million keys, `--request-retention 30s` | 2,375 to 2,380 MiB from second 60 to second 240 | Bounded: met |
| A node with 10 million keys is ready after `kill -9` (`bench/time-restart.sh`, three runs) | 2.6 to 3.3 s | 10 s: met |

The 10-minute runs end as the default retention does, so only the run with 30 s measures request expiry in its steady state.

## Against etcd

etcd 3.7 and wqkv with five replicas each, on the same 15 CPUs, with the same operations; every write is a compare-and-set. Ranges over three
alternating runs (commit `8a86ca2`): `cd bench && go run . --duration 6s --concurrency N`.

| | In flight | Operations/s | Times etcd | Server CPU per operation | Read p99 | Write p99 |
|---|---|---|---|---|---|---|
| etcd | 8,192 | 90,000 to 93,000 | | 136 to 141 µs | 184 to 189 | 358 to 391 |
| wqkv, Go client | 8,192 | 1,076,000 to 1,157,000 | 11.6 to 12.9 | 5.6 to 6.1 µs | 11 to 12 | 20 to 21 |
| etcd | 2,048 | 72,000 to 80,000 | | 150 to 164 µs | 53 to 57 | 83 to 86 |
| wqkv, plain gRPC | 2,048 | 231,000 to 235,000 | 2.9 to 3.2 | 46 µs | 21 to 22 | 36 to 38 |

The targets are 10 and 2 times etcd. In each of the Go client's runs, 11 to 24 of over 6 million operations failed. All were compare-and-sets that lost
every race on a popular key until their timeout; `Add` has no such conflicts.

## Saturation and low load

One machine, ranges over three runs alternating with the baseline, commit `5ca1315`, through `bench/run-local.sh`.

| | Baseline | Commit `bb84a70` | Target |
|---|---|---|---|
| Operations/s with 16,384 in flight, 1 million keys | 343,000 to 397,000 | 1,977,000 to 2,097,000 | |
| Server CPU per operation there | 33 to 36 µs | 4.7 to 4.9 µs | 20: met |
| Read p50 at 1,200/s | 0.57 to 0.67 | 0.38 to 0.48 | 0.26: **missed** |
| `Add` p50 at 1,200/s | 1.12 to 1.30 | 0.95 to 1.22 | 0.66: **missed** |

The low-load targets are 1.5 times two round trips, plus a flush for a write. On the same machine the median idle round trip took 88 µs and a flush 263 µs
(`go run -C bench ./roofline`). At a fixed rate up to the peak, `wqkv bench` uses 12 threads, which lowers its own delay; the baseline's used 32.

## Gray failure

![Latency and votes while one node of seven is slowed by 800 ms and recovers](gray-failure.svg)

One machine, 100,000 keys, 330,000 operations/s (under a third of saturation): `cd bench && go run ./scenario --rate 330000 CASE`.
No operation failed. Rows marked † are ranges over three runs of commit `bb84a70`; the others are single runs of earlier commits.

| One node at 800 ms | Replicas | Healthy write p99 / p99.9 | Read p99, first second | Write p99 after 1 s | Write p99.9 after 3 s | Votes moved after |
|---|---|---|---|---|---|---|
| Target | | | 25 | 1.5x | 2x | 3 s |
| `network` † | 6 | 7.6 to 9.9 / 10 to 15 | 4.4, 7.5 and **33.5** | 6.4 to 9.0 | 8.9 to 14.3 | 0.8 s |
| `network` | 5 | 6.8 / 8.8 | 4.6 | 6.7 | 8.1 | 0.8 s |
| `network` | 7 | 8.0 / 10.2 | 5.7 | 7.8 | 9.7 | 0.8 s |
| `outbound`, at 405,000/s | 6 | 9.2 / 11.8 | 7.6 | 11.1 | 12.8 | 0.9 s |
| `disk` † | 6 | 5.6 to 10.8 / 8.7 to 15 | 3.1 to 7.0 | 4.9 to 10.4 | 6.3 to 13.3 | 0.8 to 1.0 s |
| `disk-stall` | 6 | 8.3 / 11.3 | 5.9 | 8.9 | 11.8 | 0.8 s |

In the first second of a network fault, write p99 is 59 to 76 and the slowest write takes 142 to 164. With every mechanism off, at 5,000/s,
read p99 is 2,294 and write p99 3,277 for as long as the fault lasts. With other load on the machine, the `network` case missed one
ratio each at 5 and 7 replicas. Rows marked * below ran beside such load.

| Case | Measured | Target |
|---|---|---|
| 20 ms or 100 ms of delay; one slow link | Write p99 8.8, 8.1 and 8.3 against 8.4, 8.9 and 7.9. At 100 ms, read p99 is 99 in the first second. | Steady state met |
| A ramp; a 20 ms disk * | Write p99 at most 1.2x healthy | Met |
| 6 of 42 nodes slow, 5 / 6 / 7 replicas, at only 30,000/s | Write p99.9 after 10 s is 11.1 / 10.8 / 12.2 against 10.9 / 10.7 / 22.5. Write p99 is 1,800 to 2,700 before that. | Met |
| A node killed or paused | Writes resume after 127 to 155 †; at 80% of saturation after 162 to 198 | 200: met |
| The same: slowest read of a key with no write in flight | 11 to 23 in five runs and 44 in one †; 24 to 55 at 80% of saturation | 25: **missed** in some runs |
| Slow and healthy alternating every 1, 5, 18 or 30 s, for 5 minutes * | At most 3 reweights per shard | 4: met |
| Healthy for 10 minutes; all nodes slowed alike * | No reweight or election. With all slowed, up to 14 compare-and-sets of the most popular key timed out in conflicts. | Met |
| A node recovers | Votes and leaders return after 24 s; the worst second's write p99 is 7.8 against 7.9 | Met |
| Three sites 30 to 80 ms apart; mixed hardware * | The commit latency implied by the injected delays equals the best allowed table's | 10%: met |
| 5,000 `Add`s/s on one key from 48 processes | Each applied once. p99 is 8.6, then 7.9 reweighted every 100 ms, and 7.3 with its leader slowed too (133 in the first second) | 2x: met |
| Ceiling on one key | 283,000 and 289,000 updates/s | 100,000: met |
| `Update` from 8 processes | 5,000/s, 625 from each; p99 24 | Met |
| Five times the peak offered, with immediate retries * | Goodput 115 to 147% of the peak, refusal p99 14 to 23, at most 148 MiB per node, and no reweight or election in five runs. In one run, operations still failed 2 s after the end. | Met in the other four |

### What each mechanism gains

| Fault | Result |
|---|---|
| One slow node | Moving leaders gives the steady state (write p99 from 3,277 to 4) and the client's hedging the first second (read p99 from 1,638 to 2.5). **Weights gain nothing** here: 9.9 with equal votes, 9.7 with weights. |
| Three of seven slow | Weights take write p99 from 811 to 8. |
| Six of 42 slow | Write p99 is 1,638 with votes alone, 807 with replica moves alone, and 7 with both. |
| Four of seven slow, 7 replicas, no spare node | Write p50 is 807. `min_write_copies` 3 makes it 3.9, but the loss of three disks then loses acknowledged writes. |

[The journal](mechanisms.md) has the full comparison.

## Separate machines

Small shared-host EPYC VMs on an overlay network that runs on their own cores; an idle round trip takes 1.6 to 3.3 ms, and a VM that stays busy is
paused by its host for up to 100 ms. Mutual TLS and six replicas. The journal has the runs in detail, [at scale](scale.md) and [on one cell](small-machines.md).

**300 nodes** of 1, 2 and 4 cores in three zones, 100 generators, 40 million keys, 600,000 reads/s, 150,000 writes/s and a merchant at 5,000/s.
One run of commit `cc2c709`, which gave 1-core nodes a larger share and less batching than the current defaults do.
No operation failed in any phase, every balance was right, and 1.5 million operations on the hot and sampled keys were linearizable.

| Phase | Read p50 / p99 / p99.9 | Write p50 / p99 / p99.9 |
|---|---|---|
| Healthy (p99 targets of 10 and 20: **missed**) | 14 / 111 / 184 | 23 / 130 / 234 |
| 43 nodes at 800 ms, first 3 s | 16 / 161 / 346 | 26 / 215 / 453 |
| The same, after 10 s | 15 / 119 / 197 | 24 / 136 / 231 |
| 43 disks at 200 ms, after 3 s | 14 / 104 / 184 | 24 / 126 / 227 |
| 210 forced reweights/s, with 10 nodes paused for 5 s | 15 / 96 / 173 | 24 / 112 / 204 |
| Power loss and restart of a zone | 16 / 120 / 262 | 26 / 155 / 453 |
| A zone cut off | 17 / 129 / 279 | 27 / 289 / 1,073 |
| Healed | 15 / 81 / 159 | 24 / 98 / 176 |

Measured from outside, the median machine used 45% of its CPU and the busiest 70%. Of the 307 cores in use on the nodes, 72 were in wqkv
and the rest in the kernel and the overlay network. The healthy cluster made 1.6 reweights/s over its 2,400 shards, where none is the target. At 3 million
operations/s, 0.2% failed, nearly all refused, and write p99 was 375.

**One cell of 18** such nodes, at the same load per node with the current defaults, three runs of 20 s: read p99 is 24 to 26 and write p99 41 to 45, with no failure and no reweight.
The targets of 10 and 20 are **missed**; a bare TCP round trip beside the load has a p99 of 10 to 13, and a read needs two. A key with 18,000 reads/s has a p99 of 60
on a 2-core leader, and 23 to 34 on a 4-core one.

**One-core machines**, each with a node and a generator (`bench/cluster/tenants`). A client's keys lie in three cells except in the last row, which favours scaling.

| | 27 machines, two runs | 261 machines, one run | Target |
|---|---|---|---|
| Cluster formed in | 0.8 and 2.0 s | 5.5 s | 60 s |
| Healthy read / write p99, at 200 operations/s per machine | 26 to 32 / 40 to 52 | 38 / 59 | |
| One in seven at 800 ms: p99 after 3 s | 1.14 to 1.20x | 1.13 to 1.17x | 1.5x |
| The same: p99.9 after 10 s | 1.02 to 1.17x | 0.9x | 2x |
| Reweights and elections per second while healthy | 0 and 0 | 0 and 0.65 | 0 |
| Closed loop, operations/s per machine | 3,859 and 3,985 | 3,696 (93 to 96%); 29 of 9.6 million failed | 80% |
| CPU, measured from outside, median machine | 53 to 84% | 76 to 92% | |
| Read p99 with every client's keys on all nodes | 23 to 30 | 104 | |

On 9 machines with one slow, the p99 ratio was 1.53x. **900 machines** formed a cluster in 18 s, but **no load has been measured above 300 nodes.**

| An idle node in a cluster of | Peers | Frames sent per second | Cores | MiB |
|---|---|---|---|---|
| 27 | 10 | 247 | 0.045 | 27 |
| 300 | 10 | 247 | 0.049 | 30 |
| 900 | 10 | 242 | 0.040 | 32 |

**Power loss** of all 18 machines of a cell at 45,000 operations/s, twice, lost nothing acknowledged. The cluster served again 3 to 5 s after the restart.

On one machine at 10,000 operations/s, growing from 7 to 42 nodes took 45 and 59 s and left 48 or 49 replicas on each. That, a drain, a replacement
and the rebuild of a killed node failed no operation. With a zone of 10 of 30 nodes down for six rebuild delays, none of 1,446 replicas moved.

## Interfaces

One machine, closed loop, one 3 s run per cell: `DURATION=3s bench/run-interfaces.sh WQKV_BINARY`. The Go client's column is limited by the
number of calls in flight.

| Calls per second (server CPU µs per call) | Go client | gRPC | JSON |
|---|---|---|---|
| `wallet` | 458,000 (8.8) | 133,000 (51) | 47,000 (170) |
| Values of 1 KiB | 239,000 (19) | 106,000 (67) | 40,000 (199) |
| Values of 64 KiB | 10,300 (605) | 10,400 (827) | 8,600 (1,029) |
| `BatchGet` of 10 keys | 149,000 (21) | 48,000 (148) | 39,000 (187) |
| `BatchGet` of 1,000 keys | 1,480 (1,904) | 1,180 (5,243) | 930 (6,469) |
| `Scan` of 1,000 keys | 7,560 (370) | 4,320 (1,320) | 2,860 (1,458) |

TLS adds 5 to 17% of CPU for the Go client and 5 to 10% for JSON; for gRPC it is within the noise
(`go test -run '^$' -bench Interfaces -cpu 8 ./internal/server`, three runs).

## Bulk data

One machine with other load, one run: `wqkv import` of 40 million balances from CSV took 143 s, validation included. `wqkv backup` of them took 8 s and wrote 1.2 GiB.

## Commit 2b31e5e

Measured on 2027-01-08; every run was verified. One machine, with no other load, ranges over three runs alternating with the baseline:

| `wallet`, 500,000 keys | Baseline `5ca1315` | `2b31e5e` |
|---|---|---|
| Saturation, operations/s | 388,000 to 393,000 | 2,280,000 to 2,293,000 |
| Write p99 at 100,000/s, healthy | 6.2 to 7.7 | 4.3 to 4.7 |
| The same, one node paused for 30 ms about twice a second | 10 to 15 | 26 to 28 |
| The same, paused for 80 ms | 54 to 56 | 61 to 69 |

| 8,192 in flight, five replicas on 15 CPUs | Operations/s | Server CPU per operation | Read p50 / p99 |
|---|---|---|---|
| etcd 3.7 | 88,000 to 97,000 | 131 to 143 µs | 61 to 71 / 184 to 231 |
| wqkv, Go client | 994,000 to 1,083,000 | 6.0 to 6.4 µs | 3 to 4 / 11 to 12 |
| wqkv, plain gRPC | 204,000 to 224,000 | 50 to 51 µs | 4 to 5 / 512 to 549 |

Separate machines: storage nodes of 1, 2 and 4 cores in equal numbers, three zones, default settings, no TLS, one 4-core generator per 7,500 operations/s,
and `merchant` with 5,000 `Add`s/s on the hot key. One run per size; cells are p50 / p99 / p99.9. The echo is one TCP round trip of 64 bytes from the same generators at the same rate.

| 297 nodes, 750,000/s, 40 million keys | Read | Write | Hot key |
|---|---|---|---|
| Echo | 3.0 / 13.5 / 26 | | |
| Healthy | 12 / 39 / 60 | 20 / 52 / 88 | 57 / 226 / 274 |
| 45 nodes paused for 80 ms about twice a second | 12 / 68 / 100 | 21 / 94 / 125 | 23 / 268 / 326 |
| 45 nodes at 800 ms, the first second | 12 / 55 / 105 | 20 / 155 / 256 | 69 / 130 / 176 |
| The same, after 10 s | 13 / 39 / 63 | 20 / 54 / 89 | 37 / 211 / 340 |

| 63 nodes, 157,500/s, 2 million keys | Read | Write | Hot key |
|---|---|---|---|
| Echo | 2.5 / 12 / 23 | | |
| Echo over UDP | 2.8 / 10 / 16 | | |
| Echo to two nodes, waiting for both | 4.3 / 19 / 30 | | |
| Healthy | 10 / 27 / 50 | 17 / 46 / 86 | 49 / 128 / 167 |
| 9 nodes paused for 80 ms about twice a second | 10 / 51 / 90 | 18 / 90 / 140 | 41 / 102 / 129 |
| 9 nodes losing 3% of their packets | 11 / 29 / 73 | 18 / 52 / 170 | 51 / 136 / 178 |
| A tenth of the load; 100/s on the hot key (echo: 2.8 / 7.8 / 12) | 7.0 / 14 / 20 | 11 / 26 / 35 | 7.3 / 18 / 23 |
| Half the load through plain gRPC; 100/s on the hot key | 24 / 214 / 358 | 46 / 307 / 528 | 138 / 700 / 885 |

At both sizes a 1-core node led the hot key's shard. At 63 nodes it was judged slow after three minutes, the key then took
11 / 21 to 28, and the leadership later returned to that node. At 297 nodes the key alternated between about 14 / 28 and 90 / 200.
Measured from outside, the median machine used 79% (63 nodes) and 84% (297) of its CPU.
