# K319: transfers on 1,000 machines

## Question

With every key's delta recorded, transfers, and every client on every node, does any operation fail or any balance differ on 1,000 machines, and what limits the size?
[The last such run](large-runs.md#the-differing-balance) had 3,830 failed operations and one balance that differed, and confined each client to three cells. One machine cannot hold a million connections between 2,000 routers and 1,000 nodes.

## Result

**Operations fail at that size, and the question of the balance is not answered.** No run reached its verification.

The first ran `many-transfers.toml` on about commit `d24305a3`, on 1,000 virtual machines with one core each, with TLS. Each had a node and a generator, and their traffic passed through tunnels on the same core. `init` took 41.5 s.

| Phase | Offered per second | Completed per second | Failed |
|---|---|---|---|
| Connect, 30 s | 40,000 | 28,774 | 342,568 |
| Half, 15 s | 80,000 | 73,598 | 89,556 |
| Healthy, 20 s | 160,000 | 138,932 | 391,865 |
| An 800 ms delay of some nodes, 10 s | 160,000 | | 160,061 |

In the healthy phase the p50 of a read was 68 ms, and that of a write 140 ms. The median machine was 88% busy, but its node took only 17%. An operation cost 122 TCP segments.

**What limits the size** is the number of connections. With 2,000 routers a connection carries an operation every few seconds, so nothing is batched, and pings and dials are most of the packets.
The connections had been closed as idle before the start, so all were dialed again at once. A node then stayed saturated by dials after the load had ended, which is [K460](k460-handshakes-after-a-stall.md). The generators could not read their keys back.

**The second run is void.** It confined each client to three cells, as the earlier one had, with a change of the plan that had not been rehearsed. The generator gave the confining suffix only to a transfer's source, so every destination was missing.
It completed 158,000 operations per second with three failures, but no transfer among them applied, and its closed loop did not end. The generator is fixed. A third run was interrupted, and left no results.

The runs took about 590 core-hours. The first should have been rehearsed at the full number of connections per node: five nodes on one CPU show K460.

## 350 machines, after K460

The remaining budget allows a third of that size. The question is the same, with the same plan: does every generator finish, does any operation fail, and does any balance differ, also in the closed loop?

One run of `b1fbe563`, for 47 core-hours. **Every generator finished, and all 175,000 balances were right after both steps.** `init` took 14.6 s.

| Phase | Completed per second | Failed | Write p50 / p99, ms | Median machine busy | Segments per operation |
|---|---|---|---|---|---|
| Connect | 14,005 | 0 | 17 / 239 | 43% | 124 |
| Half | 27,991 | 0 | 15 / 107 | 54% | 77 |
| Healthy | 55,942 | 0 | 35 / 270 | 72% | 56 |
| The delay's first 2 s | 50,834 | 0 | 175 / 2,261 | 89% | 82 |
| Its next 8 s | 56,834 | 0 | 102 / 946 | 82% | 65 |
| Closed loop | 96,909 | 11, as `unavailable` | 162 / 1,262 | 92% | 50 |

So at the same load per machine, the limit lies between 350 and 1,000 one-core machines. The run does not show what K460's fix contributes, since the size changed too. **K319 stays unproven** at its own size.
