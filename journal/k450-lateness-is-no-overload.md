# K450: routers took lateness for an overload

**Found** by an independent model-run test of the proxy, as the third form of [K435](k435-slow-quorum-taken-for-overload.md) and [K445](k445-reads-hid-a-slow-quorum.md). No release has it.

**How it showed.** Two callers of one proxy sent 2,000 `Add`s per second each, and all disks were 100 ms slow. With timeouts of 300 ms and 5 s, 35% and 3% were refused for as long as the delay lasted. With 250 ms for both, 97% were.

**Cause.** A router counted an answer after its deadline as four marks, and then each answer beyond half of its timeout as one. The earlier fixes suspended that while most answers were slow but in time.
Long timeouts, and answers after the deadline, counted against that majority. A router cannot tell a slow quorum from a queue by latency, so any such statistic has a load that defeats it.

**Fix.** A router no longer infers load from latency. Its window follows only the node's marks and refusals, also those that arrive after the deadline. The detector of slow quorums is deleted.
The rule predates the node's [`DeadlineWindow`](k331-node-deadlines.md), which knows the latency of the peers' disks and links, and whose refusals close the router's window.

## Measurements

Failures of 20,000 `Add`s per caller, one run each on a shared host:

| Timeouts | Before | After |
|---|---|---|
| 300 ms and 5 s | 6,940 and 628 refused, 331 timeouts | 5 timeouts |
| 250 ms for both | 97% refused | None refused, 7% timeouts. cc1d362a had 12% |

Real overloads by transfers with a timeout of 150 ms, six nodes on two CPUs. About 100,000 were offered per second:

| Build | Goodput, of that with the default timeout | Timeouts per second |
|---|---|---|
| Before | 88, 94% | 409, 783 |
| After | 94, 101% | 1,057, 1,214 |
| Nodes also mark answers beyond half of their timeout while their `DeadlineWindow` is closed | 87, 94, 95% | 837, 1,371, 1,693 |
| Nodes mark all such answers | 88, 93% | 219, 379 |
| Nodes of cc1d362a, which get no deadlines: before, and after | 85%, and 80% | 896, and 5,289 |

In three simulated overloads with 150 ms, each second's goodput stayed within 3 points, and the timeouts within 5%.
The unconditional marks were rejected: one slow destination, or disks whose usual flush is far above their fastest, would close windows again.

**Cost.** The table's further timeouts, above all in an overload before the upgrade to version 6.

**Tests.** `TestSlowDisksCauseNoRefusalWithAnyMixOfTimeouts`, and its mutant. `TestMarksOnLateAnswersCloseTheWindow` has the limits of the test that it replaces, whose node never marked.
