# K435: a slow network or disk was taken for an overload

**Found** by an independent model-run test of the fixes for [K331](k331-node-deadlines.md), which had caused it. No release has it.

**How it showed.** On a cluster far below its capacity, a delay made each write take 70 to 90% of its timeout. Nearly all writes were then refused for as long as the delay lasted. Before those fixes, 0 to 1% failed after the first two seconds.

## Causes and fix

| Cause | Fix |
|---|---|
| After one late answer, a router counted each result beyond half of its timeout as a mark. Its window closed, and its own refusals renewed that rule | If most results of a second come in the second half of their timeout and without a mark, lateness counts for nothing in the next second. The node's marks and refusals still count |
| The wait for that window made further writes late | The same |
| A node's `DeadlineWindow` shrank whatever had made the writes late | A write is exempt if its timeout is under 3 times the peers' lowest recent round trip plus flush, or 10 times for a `Transfer` or a `Capture` |

**Rejected on paper.** The lowest *recent* latency as the router's reference: an overload raises that too, and one transfer within a shard lowers it. A flag in the result would leave the bug in a cluster at version 5.

## Measurements

Seven nodes and one Go client, one run each on a shared host. The delay of all nodes starts 2 s into a load of 12 s. The two parts were not measured apart.

| Load | Delay | Failed in the last 4 s, before | After | Failures last for |
|---|---|---|---|---|
| 5,000 transfers/s, timeout 1 s | Network, 120 ms | 100% | 0 | 2 s, at most 4% |
| 3,000 transfers/s, 410 ms | Network, 50 ms | 99 to 100% | Under 1% | 6 s, at most 64% |
| 5,000 `Add`s/s, 250 ms | Disk, 100 ms | 99% | 0 | 5 s, at most 70% |

**Cost.** In four simulated overloads with a timeout of 150 ms, goodput changed by at most one point, and timeouts rose by 0 to 27%, to at most 1.7% of the offered operations.

**Remains.** A sudden delay still closes the window until the router has seen a second of slow results, and the window then takes some seconds to grow.

**Tests.** `TestSlowQuorumWithinTheTimeoutIsNoLastingOverload` and `TestSlowNetworkRefusesNoWriteWithAShortTimeout`, each with a mutant.

[K450](k450-lateness-is-no-overload.md) has replaced the routers' part of this fix: they no longer count lateness.
