# The baseline

The baseline is commit `5ca1315`, the first at which `wqkv demo` and `wqkv bench` ran from start to finish on seven
processes. Later versions are measured against it.

An otherwise idle 32-vCPU EPYC VM, seven nodes, six replicas, real flushes, generator on the same machine, `bench/run-local.sh`.
Three runs each, all verified, no failure. Latencies are p50 / p99 in ms.

| Workload | ops/s | Server CPU per operation | Read | Write | Hot key |
|---|---|---|---|---|---|
| `wallet`, 1,000/s | 1,000 | 1,430 to 1,540 µs | 0.54 to 0.58 / 1.0 to 1.1 | 1.3 / 2.3 to 2.4 | |
| `merchant`, 20,000/s plus 5,000 hot `Add`s/s | 19,995 | 357 to 358 µs | 0.9 / 2.1 to 2.2 | 2.2 / 4.1 to 4.4 | 1.8 / 3.5 to 3.9 |
| `wallet`, 750,000/s offered, 4 million keys | 517,000, 677,000, 700,000 | 17 to 25 µs | falls behind: p99 0.6 to 2.7 s | the same | |
| `wallet`, 8,192 in flight, 1 million keys | 360,000 to 377,000 | 35 to 36 µs | 17 / 89 to 91 | 14 to 17 / 91 to 93 | |

[event-loop.md](event-loop.md) has the steps from here.
