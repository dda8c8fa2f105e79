# Runs during the second release

These figures were measured on commits between `2b31e5e` and `8f30b3f`, most on a shared host, and were moved here from the manual.
[docs/performance.md](../docs/performance.md) has the current ones. Latencies are in milliseconds, bold figures miss their target, and † marks the first release.
*One machine* is a 32-vCPU EPYC VM with seven nodes, six replicas and the load generator.

## Peak load

One machine, 600,000 reads/s and 150,000 writes/s for 10 minutes†: `bench/run-local.sh WQKV_BINARY --keys 40000000 --rate 750000 --duration 600s`.
The targets are a p99 of 10 and a p99.9 of 25. Nothing failed on a quiet host. One of two runs on a busy host refused 0.08% as overload.

| State | Read p50 / p99 / p99.9 | Write p50 / p99 / p99.9 | Server CPU per operation |
|---|---|---|---|
| Healthy, the worse figures of two runs | 1.6 / 5.1 / 9.2 | 3.7 / **12.4** / **39.4** | 9.8 µs, or 7.4 cores |
| One node at 800 ms, after 3 s; one run | 1.7 / 5.0 / 8.6 | 3.7 / 9.2 / 14.5 | 8.8 µs |
| 110 vote changes per second; one run | 1.6 / 5.2 / 9.3 | 3.8 / **12.8** / 22.8 | 10.4 µs |

A replica uses 56 bytes of memory per balance, and about 28 per request outcome for `request_retention`.
An idempotency key takes 41 bytes, or 48 with the large versions of a restored cluster, measured on 100 million keys in one run each:
`go test ./internal/core/kv -run '^$' -bench IdempotencyKeys -benchtime 1x -timeout 1h -idempotency-keys 100000000`.
A node with 10 million keys is ready 2.6 to 3.3 s after `kill -9` (`bench/time-restart.sh`).

## Throughput

At saturation one machine serves 1.82 to 1.87 million `wallet` operations/s over 500,000 keys, at 5.3 to 5.5 µs of server CPU (`bench/run-local.sh`; 0.9 million on a busy host).
One key takes 283,000 and 289,000 updates/s in two runs†.
`Update` on one key from 200 processes reaches 5,000/s with no timeout (`go run ./scenario --keys 1000 hot-update`); its p99 was 109, 115 and, on a busy host, **778**, against a target of 250.
At 1,200/s, p50 is **0.38 to 0.48** for a read and **0.95 to 1.22** for an `Add`, against targets of 0.26 and 0.66.

Five replicas on 15 CPUs, every write a compare-and-set, in alternating runs: `cd bench && go run . --duration 6s --concurrency 8192`.

| | Operations/s | Server CPU per operation | Read p99 |
|---|---|---|---|
| etcd 3.7 | 88,000 to 97,000 | 131 to 143 µs | 184 to 231 |
| wqkv, Go client† | 994,000 to 1,083,000 | 6.0 to 6.4 µs | 11 to 12 |
| wqkv, streaming gRPC | **575,000 to 623,000** | 21 to 23 µs | 31 to 38 |
| wqkv, unary gRPC | **163,000 to 251,000** | 36 to 49 µs | **80 to 152** |

The gRPC rows are from other series than etcd's, some on a busy host. Their targets are 8 and 4 times etcd, and for unary calls a quarter of its p99.
The generator's gRPC library limits unary calls: with `--cpus-per-server 2`, one run gave 5 times etcd.

## Transfers

One machine on a busy host, 0.5 to 1 million accounts, 3 to 4 s per run: `bench/run-payments.sh WQKV_BINARY`. [The journal](transfer-speed.md) has each run.

| Load | Result |
|---|---|
| Closed loop | 238,000 to 318,000/s at 50 to 56 µs of server CPU; offered 600,000/s, 312,000 to 371,000/s |
| 300,000/s among 40 million accounts for 10 s; one run | **245,000/s**; 19% failed |
| 150,000/s; two runs | p99 **42 and 77**, against 9.0 and 15 for `Add`; the target is 2.5 times that |
| One merchant at 100,000/s; two runs | None failed, p99 14 and 24. A closed loop reached 383,000/s |
| One payroll account at 100,000/s, on 12 busy CPUs | **56,000 to 84,000/s**, because the first two seconds are slow; 99,000 to 101,000 in the last second |
| One merchant at 5,000/s (`./scenario hot-transfer`); two runs | None failed. p99 24 and 46 healthy; 11 and 34 with reweights and a stalling leader |

On other hardware, TigerBeetle publishes 606,000 transfers/s, in batches through one unsharded log, and FoundationDB was measured at 11,000 on 20 one-core nodes.
Both isolate a transfer. Here it is a commit in each of two shards, so it takes no lock, but a reader can see the debit before the credit.

## Stalls and failures

One machine, seven nodes, 10,000 operations/s; four runs on a quiet host: `cd bench && go run ./scenario --short --keys 20000 --replicas 5,6,7 CASE`.
No operation failed. Cells are the p99.9 of the worst second, whose target is the healthy p99.9 plus 5.

| One node | Read | Write |
|---|---|---|
| Healthy, over the whole period | 1.9 to 2.9 | 3.6 to 5.8 |
| `first-pause-long`: paused for 1 to 3 s, at 5, 6 and 7 replicas | 2.4 to 5.5 | 5.2 to 9.7 |
| `first-kill`: killed, at 6 replicas | 4.3 to 5.1 | 6.0 to 7.2, and once **43** |
| `stall-20`: paused for 20% of the time, at 6 replicas; over the steady period | 2.1 to 2.3 | 3.9 to 4.1, and once **58** |

On a host that withheld CPU, the healthy write p99.9 was 7 to 136, and 7 of 28 runs missed a target. [The journal](takeover.md#on-real-processes) has other rates and the false takeovers.

## A slow node

![Latency and votes while one node of seven is slowed by 800 ms and recovers](gray-failure.svg)

One machine, 100,000 keys, 330,000 operations/s†: `cd bench && go run ./scenario --rate 330000 CASE`. No operation failed.
[The journal](mechanisms.md) compares what moving leaders, votes and replicas each gains.

| One node of seven | Result |
|---|---|
| Healthy | Write p99 5.6 to 10.8 |
| Network at 800 ms | Write p99 59 to 76 in the first second, then 6.4 to 9.0. Votes move after 0.8 s |
| The same with every mechanism off, at 5,000/s; one run | Write p99 3,277 for as long as the fault lasts |
| Disk at 800 ms | Write p99 4.9 to 10.4 after 1 s |

## Separate machines

63 nodes of 1, 2 and 4 cores in three zones, with TLS, on shared-host VMs whose overlay network uses their own cores and whose speed varies by up to a factor of 2; 21 generators,
2 million keys, 157,500 operations/s, and 5,000 `Add`s/s on a hot key. One run of [`peak.toml`](../docs/benchmarking.md), in which nothing failed; cells are p50 / p99 / p99.9.
The targets are multiples of the echo: 2.5 and 1.6 for read p50 and p99, and 2.2 and 2 for write p99 and p99.9. [Three shorter runs](round-pacing.md#63-nodes) gave 3.4 to 3.5, 1.6, 2.5 to 2.7 and 1.7 to 2.1.

| | Read | Write | Hot key |
|---|---|---|---|
| The echo: a bare TCP round trip at that rate | 2.4 / 14 / 25 | | |
| Healthy | **8.9** / **25** / 37 | 15 / **41** / **59** | 13 / 28 / 41 |
| 9 nodes at 800 ms, the first second | 9.3 / 26 / 38 | 16 / 45 / 63 | 13 / 29 / 44 |
| 9 nodes paused for 80 ms about twice a second, the first second | 9.2 / 31 / 48 | 16 / **54** / 85 | 13 / 24 / 33 |
| The same, after 5 s | 8.8 / 26 / 35 | 16 / 49 / 62 | 11 / 22 / 32 |
| 9 nodes losing 3% of their packets, after 7 s | 9.1 / 24 / 36 | 15 / 42 / 59 | 13 / 30 / 44 |
| Forced reweights, the hot key's included, while 9 nodes pause for 1 s | 10 / 30 / 45 | 18 / 52 / 74 | 12 / 53 / 88 |
| Three power losses | 10 / 25 / 35 | 17 / 44 / 58 | 13 / 26 / 35 |
| A zone cut off, the first 10 s | 11 / 35 / 64 | 19 / 61 / 146 | 15 / 48 / 113 |
| 30,000 reads/s on the hot key instead | 9.9 / 29 / 40 | 17 / 50 / 67 | 17 / **46** / 67 |

Measured from outside, the median machine used 84% of its CPU and the busiest **97%**, against a target of 85%. A closed loop reached 1.5 million operations/s.
Through `wqkv proxy`, read p99 was 1.24, **1.35** and **1.95** times the Go client's in three alternating runs, against a target of 1.25.

900 machines formed a cluster in 18 s, but no load has been measured above 300 nodes. At either size an idle node uses under 0.05 cores and about 32 MiB.

## Interfaces

Figures elsewhere on this page are for the Go client unless stated. One machine, 10,000 operations/s per row, two runs; cells are read p99 / write p99:
`wqkv bench --interface NAME [--proxy ADDRESS]` beside `wqkv fault n3 --network-delay 800ms`.

| One node at 800 ms | Healthy | First 2 s | Afterwards |
|---|---|---|---|
| Go client | 3.4 / 7.1 | 3.6 / 7.0 | 2.9 / 6.3 |
| gRPC through the [proxy](../docs/proxy.md) | 4.6 / 9.0 | 5.2 / 9.6 | 4.2 / 8.0 |
| grpc-go with health checks | 4.5 / 8.8 | 2,245 / 2,261 | 4.1 / 7.9 |

Each cell is the worse run's. A small JSON call costs the nodes **110 to 114 µs** of CPU at 2,048 in flight, against a target of 100.
[The journal](interfaces.md#every-method) has every method through each interface; `bench/run-interfaces.sh WQKV_BINARY` times small and large inputs.

TLS adds up to 17% of CPU (`go test -run '^$' -bench Interfaces -cpu 8 ./internal/daemon/server`).

## Bulk data

One machine with other load, one run: `wqkv import` of 40 million balances from CSV took 143 s. `wqkv backup` of them took 8 s and wrote 1.2 GiB.

Backups one after the other at 30,000 operations/s over 200,000 keys, on 10 CPUs of a busy machine: `cd bench && go run ./scenario --short --rate 30000 --keys 200000 backup backup-slow-node`.
All 62 were consistent snapshots. The target is that the slowest write grows by at most 50; [the journal](snapshot.md#delay-to-writes) has runs that missed it.

| | Slowest write before | During the backups |
|---|---|---|
| Healthy | 51 to 83 | 44 to 94 |
| One node at 800 ms | 32 to 60 | 52 to 86 |
