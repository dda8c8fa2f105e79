# K330: the first second of an overload

**Found** by the [limit cases](limit-cases.md), after the collapse had been fixed. With 256 clients, the first second completed 20 to 70% of the capacity, and some of its calls timed out.

## Causes

A simulated timeline of transfers from 256 clients at ten times the capacity has three.

| Cause | Measurement |
|---|---|
| Copies for discovery | 20,000 for the 9,000 writes of the first 140 ms, and almost no transfer finished for 300 ms. Busy nodes are silent in turn, and a silent leader's copies had no budget. That of the others was per router and node: 7,168 at once and 36,000/s |
| Every window is open until its first mark | The mark waits in the queue that the excess is filling. What the node then refuses, it has received and must answer |
| The pipeline fills | Unfinished transfers rise from 10 to 300 ms of the throughput. The work spent on them is no goodput yet |

On starved real processes, a slowdown at half of the capacity caused three copies per write too.

## Fix

- **One budget of copies per router:** three a second, and a tenth of its usual calls. A copy is refunded if it finds a leader, is answered within 5 ms, or within 40 ms while only its leader is silent.
  An unresponsive leader needs no budget, unless the router's rate surges and most nodes are silent. This replaces the rule for repeated copies.
- **A surge closes the window of a silent node** at the requests in flight, once no result has come for 25 ms and three times the usual latency. A surge is twice the rate of the last second, so a fault or a hiccup at a steady load causes none.
  The router's queue then takes everything until a result arrives.

## Cost

A router that has used up its budget finds a new leader only when the old one is unresponsive, after 100 ms. In the simulator, the figures of `onset-0-of-9` to `onset-6-of-9` stayed within their spread between seeds.

## Tests

`internal/router/core/surge_test.go`, and the mutants of `mutants_overload_onset_test.go`.
