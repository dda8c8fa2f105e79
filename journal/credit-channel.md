# Credits in the frames of peers

## Problem

A credit was a request of the source node's embedded router: a lock, a slot and a closure, a frame on a connection of its own, a wake-up of the router's goroutine for the answer, and one of the event loop.
In a cluster of seven that was 42 more connections beside the 42 that replication uses. The profile of transfers had 10% in the router, and more in sockets and in the scheduler.

## Options

| Option | Verdict |
|---|---|
| One entry or request for many credits | A node has less than one credit per destination shard and iteration |
| Make every destination a peer | A peer costs heartbeats, and 300 nodes would have 90,000 pairs |
| A new message between shards, inside the engine | It would repeat the checks, the fair queue and the metrics of a request, and the router's retries |
| **A transport beside the router, for one attempt at a leader that is a peer anyway** | Chosen. The engine only carries two kinds of message, and `Host.SendCredit` means what it did |

A credit may be lost, repeated or delayed without bound, so the channel needs one rule for safety: an answer completes only its own credit. An ID is the boot ID plus a rising stamp and the index of a slot.
The stamp is also the time of the send, so an answer that comes after its timeout still corrects the estimate of the latency. Without that, a rising load would send every credit twice.

## What the router keeps

- **Other cells, redirects and refusals.** After a refusal the shard's credits take the router for 100 ms.
- **A hot destination.** Only 128 credits per shard are in the channel. The rest get the router's window, which keeps them out of the leader's queue, where they would delay other shards' credits.
- **Hedges.** A credit is overdue by the router's rules for a write: silence for the usual latency and its deviation, or three latencies and 8 ms. The router then asks the successor at once (`Options.IsOverdue`).
  Otherwise a merchant's shard, which gets nothing but credits, would wait for two timeouts before its takeover.

## Result

Saturated transfers with idempotency keys and history, seven nodes, a quiet 32-vCPU machine, `dd285db5` against `b7344dfb`:

| | Router | Channel |
|---|---|---|
| Server CPU, µs | 71, 68, 70 | 53, 60, 53 |
| Thousand transfers/s | 207, 228, 228 | 252, 215, 234 |
| p99, ms | 154, 103, 69 | 70, 154, 75 |

The gain is larger than the router's share of the profile, because its wake-ups and system calls were charged to the runtime and the kernel. The rate hardly rose: most of that work was not on the event loop.

**It helps only within a cell.** On 300 nodes about 3% of the credits have a peer as their destination; [sparse-connections.md](sparse-connections.md) has the rest.

**The masking of a pause was compared only on busy machines.** With 5,000 transfers/s to one merchant, and each node paused for 300 ms in turn, the p99 was 14, 56 and 69 ms for `ef65440`, and 101, 70 and 28 ms with the channel.
The host withheld much CPU time in all of those runs but the first. On four busy CPUs the p99 was 98, 84 and 68 ms before, and 65, 163 and 41 after.
Eight alternating pairs of one commit there, at 1,000/s, gave 26 to 141 ms with the router alone (median 82) and 32 to 118 with the channel (median 60). That shows no loss, but could hide one of a few milliseconds.

## In the simulator

At first the simulator sent every credit through its router, so the channel had only its own property test and the tests of real nodes. It now drives the channel at the same points of an iteration as a node.
Its frames are also duplicated, reordered and delivered to a later boot. Besides the oracles of money, it requires that a credit ends only with an answer that some node gave to that credit, and that the router gets the credit's own bytes.
One seed in eleven leaves every credit to the router, as between cells.

In seeds 20,000 to 20,399 the channel completed 1,924 credits and 3,881 payment steps, and passed 1,677 overdue and 4,442 other ones to the router. None failed, and the overload tests pass unchanged with the channel.
`TestCreditsTakeTheChannel` catches five mutants. The tests of the packages `creditchannel`, `engine` and `node` pass with one of them, in which `CompleteCredits` completes only the first result of a batch.
The simulator has its own copy of the node's glue, so `node/credit_carrier.go` still has only the tests of real nodes.
