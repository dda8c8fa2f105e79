# K330, K331, K335: routers added load to an overload

**Found** by an independent model-run test of the limits: an overload by transfers from 64 Go clients fell to a few percent of the capacity and stayed there.
This entry is the routers' half. All runs on real processes are single ones, with seven nodes on three CPUs of a shared machine, so only large differences count.

## What the routers sent

64 clients offered 60,000 transfers/s to 128 shards. Per second, the nodes answered:

| Phase | Transfers completed | Copies for discovery | Probes | Relays | Calls open |
|---|---|---|---|---|---|
| First 4 s | 6,300 | 13,500 | 2,600 | 1,050 | 202,000 |
| Next 4 s | 3,300 | 4,700 | 2,100 | 830 | 232,000 |
| 4 to 8 s after it, at 5,000/s | 560 | 2,200 | 2,900 | 1,570 | 17,600 |

## Causes and fixes

| Cause | Fix |
|---|---|
| Windows and queues were per shard. Their minimums, 2 and 48, times 128 shards and 64 clients are no limit | A window and a fair queue per leader's node, for new work. The queues of a congested node's shards share one limit |
| A late answer found no operation, so callers with short timeouts got no marks (K331) | It counts as four marks. After one, so does a result that took half of its timeout and four times the node's best |
| A refusal was retried twice at once, and started a copy for a follower | A backoff from 20 ms. The permit pauses for 50 to 400 ms. While the queue refuses, ten answers pay for one retry |
| Delay was taken for a fault | No copy, hedge, relay, detour or search while the node is congested and answers pings. A refusal for overload, or a follower that names the leader, counts as an answer |
| Before the first mark every write was overdue, and below the marks the copies kept writes overdue | Four copies per node and 20 a second, unless the leader is silent or a leader has changed. A needless copy delays the next |
| A router without CPU time took its nodes for silent | Late ticks do not count as silence, and slow the polls |
| A tick read every operation, backlogged route and partition | A lower wake time per 64 operations, a list of routes with a free permit, and a mask of partitions in use |
| Nodes worked for callers that had left | Each attempt carries the remaining time |

The node's window follows the *majority* of a round trip's results. Any mark would close it for one hot shard, or for the few transfers whose destination has paused.
It shrinks from the requests in flight and the peak throughput, which a pause does not lower, and it opens 300 ms after the last congested round unless its queue refuses.

## Steps

Transfers/s from 64 clients, in the overload's later seconds:

| Build | Result |
|---|---|
| Before | 1,400 to 3,100, and no recovery |
| The node's window, with permits and evidence that last 300 ms | 5,000 to 27,000, oscillating. A round trip took 2 s, so the permits expired and the window opened |
| Both last twice the latency of marked requests; a round ends after 100 ms | 15,000 to 34,000, and normal 1 s after it. The nodes had no priority for credits yet |
| With that priority | 32,000 to 40,000, with 176 copies a second and no probe |

With four clients and a timeout of 150 ms, late answers alone gave 11,000 to 18,000/s and 6,000 to 11,000 timeouts/s. The mark at half of the timeout gave 41,000 to 52,000/s and 20 to 1,400 timeouts/s, in a run with a quieter machine.

On the final build, the first script gave 34,238 transfers/s during the overload, and 5,029 of 5,000 after it. With 150 ms, 31,014/s of a capacity of 41,629 succeeded, and 708/s timed out.

## What failed

- **Polling every old operation at an eighth of its age** raised the slowest call of `onset-3-of-9` from 973 to 1,046 ms. It now applies only beside a congested node.
- **A starved router that marks its own results.** Starvation by other processes would close every window for good. Dropped.
- **Exempting a copy from the budget if its target is not silent.** Busy nodes are silent in turn: the first second at ten times the capacity fell from 30% to 2% in the simulator.
- **A budget for every second copy of a write** raised that second from 30% to 73%, but delays a takeover when the successor is slow too. Only while most nodes are silent, it gave 48%. [One budget per router](k330-overload-onset.md) has replaced it.
- **Refusing the onset's burst at an eighth of its timeout** made over 1% of the refusals slow. It is a quarter, and up to a half of a long timeout.
- **Doubling a refusing window after 300 ms without a congested round** overshot while results were flowing. It doubles only without any result.
- **Ticks that stop when no operation is left.** A queue with only the entries of ended operations then refused everything for a second.

## Cost and bounds

New work takes and returns a permit under its node's mutex. A node's queue has the operations that `MaxInFlight` allows, and ended ones until their turn.
A failure of a node that is congested is noticed after 25 ms of silence, and while its queue refuses, after 100 ms.

## Left

Every window is open until the first marks return. So the first second of an overload from many clients completes a fifth to a half of the capacity, and some of its calls time out or are refused late.

**Tests.** `internal/router/core/node_admission_test.go`, and the mutants of `test/mutation/mutants_router_overload_test.go`.
