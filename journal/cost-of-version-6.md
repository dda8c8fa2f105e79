# What the fixes of version 6 cost

`c2a9fb67`, before the fixes of K300 to K418, against `96952e4a`, with them. They alternated three times on a 32-vCPU machine that ran nothing else.
Each cell is one run of `bench/run-local.sh` for 10 s: seven nodes, one generator in a closed loop, idempotency keys, history, and verified answers.

| Load | Figure | Before | After |
|---|---|---|---|
| `wallet`, 4,096 in flight | Thousand operations/s | 516, 736, 662 | 694, 754, 641 |
| | Server CPU per operation, µs | 12.4, 9.1, 9.9 | 9.6, 8.8, 10.1 |
| | Failed | 2, 0, 0 | 4, 1, 1 |
| Transfers, a tenth as holds, 4,096 in flight | Thousand/s | 166, 192, 180 | 190, 190, 173 |
| | Server CPU, µs | 76.9, 64.8, 68.4 | 65.1, 65.5, 71.3 |
| Accounts, two legs, 2,048 in flight | Thousand/s | 87.5, 86.3, 79.0 | 83.0, 81.8, 75.7 |
| | Server CPU, µs | 127.6, 127.5, 142.3 | 130.9, 131.3, 146.8 |

The host was contended in the first run of the old commit, and somewhat in the last pair. `wallet` and transfers show no cost beyond that noise.
Payments of accounts are 4 to 5% slower in each pair, at 3% more CPU. K413 to K415 are on their path, and were not timed one by one. No payment failed; the cause of the few failures of `wallet` was not recorded.

The runs are too short for merges, so they do not show what [checking each merged file](merged-file-checks.md) costs.
