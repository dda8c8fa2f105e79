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
