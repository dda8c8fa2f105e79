# K102: transfers were debited long after their destination fell silent (partly fixed)

**Found** by an independent model-run test of payments: 5 s after the destination had lost its majority, 7 of 8 source shards debited a transfer.

**Cause.** Silence was measured per link, from its first open credit, and most links are idle.

**Fix** (`debit_admission.go`). Before a debit on an idle link, the leader suspects the destination if any credit of its node has waited a second for it, or if half of its intended members are down.
It then probes with a read, which takes the same detours as a credit, and debits only after an answer. After 2 s without one, the refusal is final. None of the 8 is debited now.

**Rejected by reasoning.**

- Refusing on the members' health alone: a shard that was rebuilt elsewhere, or is reachable by a detour, would be refused for good.
- A probe before every debit on an idle link: at 2,400 shards that is a further round trip and read for nearly every transfer.

**Tests.** `TestIdleLinkToSilentDestinationMovesNothing`, `TestAnsweredProbeEndsTheSuspicion`.
`TestWalletPaymentsSurviveCrashAfterDebit` had relied on the bug, and failed once in CI: it paused the payee's quorum and then expected a debit. It now stalls those disks until the debit, and pauses the nodes after it.

**Cost.** After such a fault, each node's first transfer to the shard waits for one read. A refusal can take 2 s.

**Open.** A node has no verdicts on another cell, so each node, though no longer each shard, debits for a second. A destination with a read quorum but no write quorum, such as one with three of five disks stalled, answers the probe, and is still detected per link.
On real processes, 6 of 6 and 8 of 11 transfers were debited in these cases. Killing three of six replicas did not show the latter: their 7 votes give equal thresholds.

## A fix for both was built and reverted

A node that has exchanged no message with a shard cannot tell whether it died over a second ago, so any fix needs the probe that is rejected above.
The commit "Probe an unheard destination before a debit" requires an answer from the last second. Its probe is a new request, which only a leader that can commit answers. With it, 0 of 6 and 0 of 11 transfers were debited.

It was reverted, because it harms every cluster and the bug only delays money during an outage:

- Most transfers of a quiet or large cluster take one more round trip, and one to a slow but live destination comes near its 5 s timeout. The table has the medians of five transfers to another cell, 1.3 s apart, on three busy CPUs.
- `TestTransferToStoppedCellFinishesAfterRestartOfAllNodes` and `TestWalletPaymentsSurviveCrashAfterDebit` failed. They need a debit without its credit, which then happens only within a second of a fault. I had no replacement that is free of that race.
- It adds a kind of request to protocol version 4.

| Delay on every node of the destination's cell | Without, one run | With, two runs |
|---|---|---|
| None | 13 ms | 10 and 18 ms |
| 175 ms | 539 ms | 712 and 897 ms |
| 400 ms | 1.2 s | 1.6 and 1.6 s |
| 800 ms | 2.4 s | 3.5 and 3.5 s, at most 4.3 s |

A next attempt must keep three findings of that one. A `Void` overtakes a `Capture` that waits for a probe. A probe's result is dropped if its source shard has left the node.
Routed like a read, the probe avoids a slow leader and is redirected, so one of five transfers timed out at 800 ms.
Neither a `Scan` nor a `Credit` of 0 can replace the new request: a shard that can elect no leader answers the first, and earlier releases apply the second.

## The promise is withdrawn

A destination can fail right after any probe, so no design that debits first can promise a second. This is no fix for plain keys: they are still debited. The documents now promise what holds, which is `TRANSFER_PENDING` and then exactly one credit,
and offer accounts, which are debited only after the payee has accepted. A response `pending` in place of the error was rejected, since every existing program would read its `applied: false` as a rejection.
`TestTransferToStalledShardIsPendingAndCreditedOnce` replaces the two scripts.
