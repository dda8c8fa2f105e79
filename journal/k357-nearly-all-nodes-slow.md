# K357: calls fail when nearly all nodes turn slow

**Found** by an independent model-run review of this journal's caveats. It had four parts, of which two are floors.

| Part | Outcome |
|---|---|
| Most payments time out | A bug: [K480](k480-overdue-step-starts-again.md). What remains is below |
| The first payments to a slow cell are refused | A bug: [K481](k481-first-payments-to-slow-cell.md) |
| A stalled voter blocks a reduced table after a power loss | [Fixed](k448-two-recoveries-in-reduced-table.md#k357-a-power-loss-and-a-stalled-voter-in-a-reduced-table), except beside a dead member |
| Compare-and-sets time out | A floor |

## Compare-and-sets

With nine nodes 800 ms slow, 10,000 keys and 3,000 operations/s, 218 calls failed in 10 s. With only `Add`s for the writes, none did.
An attempt is a read and a write of three delays each, and loses to any write of its key within 2.4 s. A second loss exceeds the timeout of 10 s, which that workload should cause about 266 times, if every write applied.
The 171 that were `unavailable` fit reads that this deadline has cut off.

No store can avoid it. Callers that read one key at the same time all get the same version, and only one of their writes may apply. So the last of n needs n attempts, and each attempt waits for at least two late answers.
A store that knows that a write follows can order the callers: with `--turns`, which is how `Update` works, 11 calls failed at 1,000 operations/s in 14 s.

## Payments

A payment with votes commits three times in sequence, which is 11 delays, or 8.8 s. The caller's answer must wait for the last commit, or a later read of the payee could miss the payment. So the default timeout of 5 s covers a delay of about 400 ms.

At the onset it takes up to 15 delays. The coordinator waits two for its own quorum, and a node whose router has no connection yet needs two more to dial.
**Not built:** sending the `Prepare`s without a quorum, through the frames of peers that look down. That could save about three delays, but would let a leader on the minority side of a partition reserve money.
