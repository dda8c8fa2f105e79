# Measuring the limits with many clients

The overload cases of [overload-measurement.md](overload-measurement.md) had four clients, no idempotency keys and 128 shards, so they missed
the collapse that an independent model-run test found with 64 clients. [Benchmarks and checks](../docs/benchmarking.md#limits) describes the cases that replace them for that purpose.
The figures here are single runs of seven nodes on three CPUs, with the clients on four more, on a busy host. They compare designs of the measurement, and are no baseline.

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
