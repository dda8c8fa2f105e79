# Measuring the limits with many clients

The overload cases of [overload-measurement.md](overload-measurement.md) had four clients, no idempotency keys and 128 shards, so they missed
the collapse that an independent model-run test found with 64 clients. [Benchmarks and checks](../docs/benchmarking.md#limits) describes the cases that replace them for that purpose.
Until [the suite's three runs](#three-runs-of-the-suite), the figures here are single runs of seven nodes on three CPUs, with the clients on four more, on a busy host. They compare designs of the measurement, and are no baseline.

## Real processes

| Question | Tried | Result |
|---|---|---|
| One generator per client? | Not run | 256 ledgers, pacers and logs, the logs alone about 2 GB. Four generators now divide the clients, which also checks reads across clients |
| What is the capacity? | A closed loop with the case's clients | At `c1899175`, 256 clients completed 1,547 payments/s with 1,024 in flight and 780 with 4,096, where two completed 7,296. Such a loop has itself collapsed, so the capacity counts as at least half of that with two clients |
| | Closed loops alone | `wallet`: 123,000/s, against 209,000/s in an open loop. Open loops follow while the goodput rises |
| | The same for `Update`s | 209,000/s with two clients, which is their speed of merging. With 256 it rose until their CPUs were full, and the "overload" starved the clients and not the nodes. The capacity is now that of one caller per client |
| When is an unknown write resolved? | At its timeout, as `wqkv bench` does | Not run: each would come back with a timeout of 10 s, as a load outside both the rate and the goodput. They now wait for the end, and 512 are in flight per generator |
| What is a timeout? | The status | The Go client ends a queued call as `resource_exhausted` at its deadline: the refusals' p99 was 1,933 ms of 2 s. Any failure in the last tenth of the timeout is now one |
| An `Update`'s timeout | The generator extended it by two minutes, to learn the outcome | No `Update` ever had a short deadline, which K332 needs. It now has, and `Resolve` settles it |
| A hold's timeout | One for the hold and its capture | A hold that waited left its capture no time, which no store can foresee. Each call has its own |
| 150 ms, or 2,400 shards, on shared CPUs | Two or three CPUs | A transfer took 70 to 140 ms at half the capacity. With 2,400 shards, timers took 31% of a node's time. The suite gives these cases a CPU per node |
| The proxy and unary gRPC | Four CPUs for the clients and the proxy | Unary clients filled them at 1.4 times the capacity, and a proxy among generators that fill them is starved. These cases get more CPUs, and the proxy its own |

Ten times the capacity is often out of reach: four CPUs offered 6.6 times for transfers from 256 clients, and 3.1 times for `wallet`. The table marks such rows, and their clients are starved too.
The capacity is measured for 2 s on another cluster, so on a busy host an overload's goodput has been up to 144% of it.

## The simulator

The limit cases add a cost for each answer (so also for refusals and probes), for each frame of a router, for a replica's timers and for the embedded router's ticks.
Other runs have none of these. At `c1899175`, with 64 clients at 2.5 times the capacity:

| | Capacity, transfers/s | Goodput | Recovery |
|---|---|---|---|
| Real processes | 21,000 to 26,000 | 11% | None in 4 s |
| Simulator, `CostScale` 2.5 | 22,900 | 11 to 12% | None in 3 s |
| Simulator, `CostScale` 5 | 12,400 | 4 to 9% | None in 3 s |

Windows and probes are counts per client, which do not shrink with `CostScale`. A higher one is quicker, and acts like more clients: at 30, reads and `Add`s collapse too, which real ones did not.
With 2,400 shards, 71% of a run went to inspecting every replica after every iteration. Such runs now inspect those that received a message, and 32 others.

`TestOverloadByManyClientsDoesNotCollapse` gives the goodput of the second second as:

| Case | `c1899175` | `cc716b9e` | Required |
|---|---|---|---|
| Transfers, 256 clients | 0% | 102% | 65% |
| Transfers, 1,024 shards | 29% | 108% | 65% |
| Transfers, timeout of 150 ms | 0% | 102% | 65% |
| Holds | 29% | 112% | 65% |
| Payments with two legs | 1% | 95% | 65% |

A second seed moved these by at most 1 point. The tests have 1,024 shards and not 2,400, which took 16 s.

## Three runs of the suite

`635f6692`, on a 32-vCPU AMD EPYC machine that ran nothing else. The halves `limits 1 2 3 4 5 6 7 8` and `limits 9 10 11 12 13 14 15 16` alternated, and took 107 to 123 s each.
The host withheld 21 to 24 CPU seconds from each half of run 1, and under 4 from the others. All 48 runs were verified.
[The performance page](../docs/performance.md#overload) names the cases, and [the manual](../docs/benchmarking.md#limits) defines the columns. `mean` and `worst` are percentages.

| # | Run | cap2 | cap | x | mean | worst | refused | timeouts | errors | elect | normal | verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 25k | 33k | 2.5 | 97 | 49 | 281k | 1021 | 358 | 20 | 1.0 | EGT |
| 1 | 2 | 40k | 36k | 2.4 | 97 | 51 | 308k | 14 | 0 | 0 | 1.0 | GT |
| 1 | 3 | 57k | 33k | 2.5 | 108 | 37 | 262k | 80 | 0 | 13 | 0.5 | GT |
| 2 | 1 | 110k | 85k | 8.1! | 73 | 52 | 3724k | 48k | 0 | 18 | never | GNT |
| 2 | 2 | 114k | 82k | 9.2! | 75 | 51 | 4128k | 46k | 0 | 8 | 0.5 | GT |
| 2 | 3 | 124k | 83k | 8.4! | 90 | 62 | 3683k | 62k | 0 | 1 | 1.0 | GT |
| 3 | 1 | 33k | 29k | 9.9 | 102 | 57 | 1545k | 0 | 0 | 227 | 1.5 | G |
| 3 | 2 | 41k | 31k | 10.0 | 97 | 58 | 1661k | 0 | 0 | 677 | 1.0 | G |
| 3 | 3 | 35k | 31k | 9.7 | 118 | 50 | 1584k | 0 | 0 | 363 | 2.5 | GN |
| 4 | 1 | 121k | 192k | 1.5! | 131 | 90 | 147k | 1104 | 0 | 186 | 1.0 | T |
| 4 | 2 | 179k | 140k | 2.0! | 183 | 103 | 137k | 1215 | 0 | 234 | 0.5 | T |
| 4 | 3 | 192k | 263k | 1.5! | 142 | 112 | 119k | 1092 | 0 | 263 | 0.5 | T |
| 5 | 1 | 540k | 611k | 3.0! | 43 | 36 | 9200k | 93k | 0 | 22 | 0.5 | GT |
| 5 | 2 | 587k | 695k | 2.8! | 42 | 38 | 9764k | 136k | 0 | 5 | 0.5 | GT |
| 5 | 3 | 610k | 656k | 3.0! | 45 | 41 | 9983k | 112k | 0 | 18 | 0.5 | GT |
| 6 | 1 | 17k | 16k | 9.7 | 108 | 64 | 817k | 9985 | 0 | 7 | 1.0 | GT |
| 6 | 2 | 27k | 19k | 9.8 | 111 | 68 | 975k | 3890 | 0 | 0 | 1.0 | GT |
| 6 | 3 | 18k | 19k | 9.6 | 87 | 37 | 981k | 12k | 0 | 17 | 1.0 | GT |
| 7 | 1 | 15k | 14k | 2.5 | 95 | 61 | 117k | 0 | 0 | 7 | 1.0 | G |
| 7 | 2 | 18k | 15k | 2.5 | 83 | 22 | 136k | 0 | 0 | 1 | 1.5 | G |
| 7 | 3 | 17k | 16k | 2.5 | 89 | 64 | 151k | 0 | 0 | 1 | 1.5 | G |
| 8 | 1 | 688 | 1478 | 10.0 | 989 | 936 | 0 | 0 | 0 | 7 | 0.5 | met |
| 8 | 2 | 731 | 1794 | 10.0 | 989 | 940 | 0 | 0 | 0 | 0 | 0.5 | met |
| 8 | 3 | 722 | 1863 | 10.0 | 989 | 939 | 0 | 0 | 0 | 12 | 0.5 | met |
| 9 | 1 | 23k | 17k | 2.5 | 43 | 28 | 205k | 6727 | 4 | 0 | 1.0 | EGT |
| 9 | 2 | 19k | 18k | 2.5 | 56 | 45 | 208k | 3104 | 1 | 14 | 1.0 | EGT |
| 9 | 3 | 25k | 16k | 2.5 | 68 | 49 | 168k | 3535 | 2 | 2 | 0.5 | EGT |
| 10 | 1 | 43k | 40k | 10.0 | 101 | 88 | 2148k | 7 | 1 | 5 | 1.0 | ET |
| 10 | 2 | 46k | 40k | 8.2! | 71 | 56 | 1490k | 326k | 0 | 0 | 2.0 | GT |
| 10 | 3 | 44k | 44k | 9.9 | 101 | 71 | 2333k | 570 | 0 | 3 | 1.0 | GT |
| 11 | 1 | 58k | 74k | 1.7! | 112 | 100 | 233k | 4901 | 1 | 5 | 1.0 | ET |
| 11 | 2 | 53k | 88k | 1.5! | 105 | 79 | 220k | 4474 | 4 | 4 | 1.0 | EGT |
| 11 | 3 | 69k | 88k | 1.6! | 100 | 72 | 315k | 5523 | 1 | 10 | 1.0 | EGT |
| 12 | 1 | 22k | 26k | 2.5 | 44 | 29 | 306k | 19k | 13 | 6 | never | BEGNT |
| 12 | 2 | 23k | 24k | 2.5 | 38 | 25 | 286k | 25k | 14 | 1 | 3.5 | BEGNT |
| 12 | 3 | 21k | 26k | 2.5 | 51 | 30 | 279k | 31k | 42 | 22 | never | BEGNT |
| 13 | 1 | 33k | 32k | 0.8 | 74 | 54 | 22k | 10 | 0 | 30 | never | BNT |
| 13 | 2 | 41k | 31k | 0.8 | 78 | 62 | 6888 | 0 | 0 | 24 | never | BN |
| 13 | 3 | 40k | 30k | 0.8 | 80 | 73 | 860 | 1 | 0 | 38 | 2.5 | BNT |
| 14 | 1 | 16k | 15k | 0.8 | 79 | 70 | 2827 | 0 | 0 | 22 | never | BN |
| 14 | 2 | 19k | 15k | 0.8 | 80 | 70 | 78 | 0 | 0 | 27 | 3.5 | BN |
| 14 | 3 | 21k | 18k | 0.8 | 78 | 71 | 3883 | 0 | 0 | 24 | never | BN |
| 15 | 1 | 30k | 28k | 0.8 | 81 | 74 | 48 | 0 | 0 | 992 | 4.0 | N |
| 15 | 2 | 37k | 34k | 0.8 | 79 | 65 | 980 | 0 | 0 | 449 | 4.5 | N |
| 15 | 3 | 45k | 49k | 0.8 | 67 | 46 | 40k | 0 | 0 | 345 | never | N |
| 16 | 1 | 173k | 135k | 0.8 | 80 | 64 | 89 | 0 | 0 | 28 | 6.5 | N |
| 16 | 2 | 172k | 119k | 0.8 | 81 | 71 | 15 | 0 | 0 | 27 | 3.0 | BN |
| 16 | 3 | 258k | 129k | 0.8 | 80 | 70 | 3 | 0 | 0 | 21 | 2.5 | CN |

**None of the first three rows of issue 55 holds in full.** No run collapsed: the lowest mean goodput is 38%, and the lowest second 22%.
Only the summary lines were kept, so these runs do not show which second was the worst. The linked causes come from other runs.

| Row | What holds | What does not | What stands in the way |
|---|---|---|---|
| Overload by the Go client, cases 1 to 8 | Case 8 meets everything. Transfers, holds and payments with timeouts from 1 s have means of 83 to 118%. With 10 s, nothing times out. Latency is normal within 2 s in 22 of 24 runs | Worst seconds of 22 to 68%, except in cases 4 and 8. With 1 or 2 s, 14 to 12,000 timeouts. With 150 ms, 46,000 to 136,000, and means of 42 to 90% | [Windows are open at the onset, and the deadline window acts only on late answers](k330-overload-onset.md). In cases 2, 4 and 5 the clients used 94 to 100% of their CPUs and missed their rate, so those measure the clients too. Case 4 reached only 1.5 to 2 times |
| The gateways, cases 9 to 12 | The proxy kept a mean of 101% at 400,000 to 440,000 offered transfers/s in two runs, and unary gRPC 100 to 112% at 1.5 to 1.7 times. Latency is normal within 2 s, except in case 12 | Every run has timeouts. Streams to the nodes keep 38 to 68%. The proxy's other run kept 71%, with 326,000 timeouts | [Refusing small messages takes about half of the nodes' CPU time](k18-read-ahead.md). The proxy's bad run was not traced. Case 12 fails calls at half of its capacity. These runs do not find the highest rate of refusals |
| One fault at 0.8 times, cases 13 to 16 | No timeout in 10 of 12 runs. Means are 74 to 81% where 80 is offered, except for one of 67 | The pause had 10, 0 and 1 timeouts. No run is normal within 2 s: 2.5 to 6.5 s in seven, and never in five | Seven runs had failures before the fault, so 0.8 times the best probe is not sustained there, and one refusal makes a half second abnormal. Case 15 had none before, and 345 to 992 elections; its cause was not traced |

Case 16 also had 58 to 147 failures of contended compare-and-sets, which no column counts. Refusals are not always quick: their p99 was 0.9 to 1.0 s in case 1, and 1.7 to 1.9 s in case 7.
The overloads with 2,400 shards had 186 to 677 elections, and those with 128 at most 22.

### Other cases

Three alternating runs on the same kind of machine. `bbfec463` paced large writes, and precedes the change for K436.

| Case | `c1899175` | `bbfec463` |
|---|---|---|
| `large-writes-64`: the light client's write p99, ms | **24.6**, 11.4, 14.1 | 7.0, 7.0, 8.7 |
| Its limit, five times the p99 alone | 13.8, 13.0, 14.6 | 14.4, 14.9, 29.3 |
| `onset-3-of-9`: write p99.9 of the first second, ms | 975, 963, 963 | 967, 971, 967 |

The comparison of `635f6692` with `ef65440` on [the performance page](../docs/performance.md#throughput-and-cpu-time) ran on a starved host. In runs of 20 to 23 s, it withheld 204, 128 and 166 CPU seconds from `ef65440`, and 108, 95 and 81 from `635f6692`.
So its ratios of 1.05 to 1.40 do not replace the 0.84 to 0.91 of [the earlier runs](saturation-after-admission.md).

## The original scripts

One run each on a 32-vCPU machine. The first four ran with `08e96c43`, in part beside other tests, and the last with `7d179f7a`, alone. An earlier run of the last, beside other tests, reached no verdict.

| Bug | Result |
|---|---|
| K330, 64 clients | 28,249 transfers/s in the overload, and all of the 5,000/s after it |
| K331 | 24,041/s of a capacity of 29,628, and 613 timeouts per second |
| K332 | All 9,046 `Update`s succeed |
| K333 | No transfer fails, but there are 13 elections, and the worst second's median rises from 11 to 89 ms. So the target of no election and three times the p99 is missed |
| K330, 63 nodes | 38,411 of 50,000 transfers/s |
