# What the fixes of version 5 cost

Version 5 added a checksum per log sector, timestamps in identities, a deadline in holds, and package boundaries on the apply path. It removed the lookup of each write's old identity.
None of that was meant to change the speed, so this checks the sum. The changes were not timed singly.

Three alternating runs of `ef65440` and `7bf1f0f` on a quiet 32-vCPU machine, with `bench/run-local.sh BINARY --keys 500000 --duration 8s`. Every run was verified, and no operation failed.
The later fixes of holds, identities and the router's relays are not in `7bf1f0f`.

| Load | Figure | `ef65440` | `7bf1f0f` |
|---|---|---|---|
| `wallet`, 750,000/s | Server CPU, µs | 10.72, 10.61, 10.39 | 10.80, 10.40, 10.25 |
| | Write p99, ms | 10.6, 11.2, 10.0 | 12.5, 11.1, 9.9 |
| | Write p99.9, ms | 14.3, 16.3, 14.2 | 17.8, 16.8, 15.8 |
| `payments`, 100,000/s | Server CPU, µs | 133.5, 133.5, 129.5 | 134.4, 128.7, 118.3 |
| | p99, ms | 21.6, 19.8, 17.3 | 21.5, 20.2, 16.6 |
| `wallet`, closed loop | Thousand operations/s | 419, 450, 476 | 431, 439, 466 |

The medians of CPU time and p99 are within the older commit's range, or just below it. The write p99.9 was higher in each pair, by 0.4 to 3.5 ms, and three pairs cannot tell whether that is real.
The closed loop was meant to measure saturation, and does not: it ran with the default concurrency, which stays far below the 750,000/s of the first row.
