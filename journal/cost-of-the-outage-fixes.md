# What the fixes of outages cost in speed

**Question.** The fixes after `694451e0` touch the request path: probes of each connection, limits on copies and bursts, the dating of changes, the credit channel and the limit on links. Is the store slower?

**Method.** `bench/run-local.sh` with `--duration 12s`, on a quiet machine with 32 cores. The two commits alternated. Every run verified its balances, and no operation failed.

| Closed loop with idempotency keys, five runs; thousands per second, median and range | `694451e0` | `9ee220d5` |
|---|---|---|
| `wallet`, 1,000,000 keys, concurrency 8,192 | 1,120 (1,024 to 1,174) | 1,123 (1,089 to 1,200) |
| `payments`, 200,000 plain keys, 4,096 | 195 (194 to 206) | 197 (194 to 205) |
| `payments`, 100,000 accounts, 2,048 | 106 (102 to 112) | 108 (102 to 113) |

| Three runs | `694451e0` | `369c2d55` |
|---|---|---|
| `wallet` at 500,000/s: the servers' CPU time per operation, µs | 15.7, 15.8, 15.4 | 14.8, 15.8, 15.1 |
| Its write p99, ms | 21.4, 12.0, 13.6 | 14.6, 12.6, 9.7 |
| `scenario onset-seventh-0`: write p99.9 in the first second, ms | 20.4, 16.1, 13.3 | 19.1, 17.4, 15.8 |

**No difference exceeds the noise.** An earlier series had two undisturbed pairs, in which plain payments were 5% slower (196 and 191 against 186 and 181). That led to the five runs, which do not confirm it.
The fixes were not measured one by one, and those after `9ee220d5` not at all.
