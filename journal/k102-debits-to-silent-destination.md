# K102: transfers were debited long after their destination fell silent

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

## Another cell, and a destination that only reads

**Symptom.** On real processes, 6 of 6 transfers were debited for a dead destination in another cell, and 8 of 11 for one with three of five disks stalled.

**Cause.** A debit needed no evidence, only the absence of a suspicion, and a node has no verdicts on another cell. And a read shows only a read quorum.

**Fix.** The probe that I had rejected above is necessary: a node that has exchanged no message with a shard cannot tell whether it died over a second ago.
A debit on an idle link now needs an answer from the destination, to any shard of the node, within the last second. From protocol version 4 the probe is the command `Probe`,
which only a leader that can propose answers, once its log is applied. It logs nothing. Without a suspicion the refusal is final after 4 s, not 2 s, to allow for new connections to a distant cell. Now 0 of 6 and 0 of 11 are debited.

**Found on the way.** A `Void` overtook the `Capture` that waited for a probe (`TestVoidWaitsForPendingCapture`), so it now waits behind it. A probe's result was dropped if its source shard had left the node.
Routed like a read, the probe avoided a slow leader and was redirected: with the destination's cell 800 ms slow, transfers took about 4.5 s and one of five timed out. It is now routed like a credit.

**Rejected by reasoning.** A `Scan` as the probe, which needs no new command: it is answered by a shard that can elect no leader. A `Credit` of 0: earlier releases would apply it.

**Tests.** `TestUnsuspectedSilentDestinationMovesNothing`, `TestProbeFailsWithoutWriteQuorum`, `TestProbeResultOutlivesItsSourceShard`, and two more mutants. The scripted cluster answers probes by itself unless a test routes them.

**Cost.** One more round trip for a transfer or capture whose node has not heard from the destination for a second, which is most of them in a quiet cluster or one with thousands of shards.
A transfer that the source would reject also gets `unavailable` while the destination is down. The table has the medians of five transfers to another cell, 1.3 s apart, on three busy CPUs.

| Delay on every node of the destination's cell | Before, one run | After, two runs |
|---|---|---|
| None | 13 ms | 10 and 18 ms |
| 175 ms | 539 ms | 712 and 897 ms |
| 400 ms | 1.2 s | 1.6 and 1.6 s |
| 800 ms | 2.4 s | 3.5 and 3.5 s |

**Limits.** Stalled disks of an idle shard show only at its next write, which may be a credit. Below version 4 the probe is a `Get`, and a node of commit dedad21 refuses a `Probe`, which counts as an answer.
