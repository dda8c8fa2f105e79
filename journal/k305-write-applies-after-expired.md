# K305: a write applies after `Resolve` has answered `expired`

**Found by** an independent model-run test of the manual's recipes.

**How it shows.** Within 10 minutes after a restore, a transfer waits in a paused node. `Resolve` says `expired`, the balances show no payment, and the caller pays under a new key. The node resumes, and the merchant is paid twice.

**Cause.** `Resolve` and a resend consulted different horizons. A restore raises only that of `Resolve`, and between the two a write was neither canceled nor refused.
The same held for a request ID, for a `Resolve` without `first_sent_at` or with an earlier one, and for the `Resolve` of a `Capture` whose lost hold is resent. Payments with legs and account operations share this code.

| Option | Result |
|---|---|
| One horizon, which a restore raises too | Refuses every keyed write for 10 minutes after a restore, and the resend of every lost write, which is how clients repair that loss |
| Store a cancellation | A resend would then say `canceled` for a write that the old cluster may have applied |
| Store an outcome with the reason `expired` | Safe, but a later `Resolve` that adds `first_sent_at` could no longer get the better answer that the API offers |
| **Store a presumed cancellation** (chosen) | Version 3 already had this record for holds. It stops every copy, and answers `expired` or `canceled` by the asker's own time |

**Fix.** From version 6, a `Resolve` that finds no record always leaves one, unless its request ID is expired. That of a closing leaves it for the hold.
A plain `Capture` or `Void` of a lost hold still stores nothing: its error settles nothing, and the hold may yet be resent.

**Cost.** About 50 bytes for each such `Resolve`, which count against a full shard's 1,024 cancellations. A lost write that was resolved needs a new identity. A write that has a record pays two comparisons.

**Tests.** `forgetting_test.go` in `outcome` covers eight kinds of write with three kinds of identity. `mutants_forgetting_test.go`.
The simulator's oracle fails on a write that applies after `expired`. But the simulator restores no backup, and 3,500 seeds without the fix did not reach the case, so only the scripted tests show it.

**The oracle was too narrow once.** In seed 115754, a `Resolve` of a `Capture` without `first_sent_at` answered `expired`, the dated hold was then refused as `canceled`, and the same `Resolve` answered `expired` again.
That is the rule above, but the oracle counted the retention from the new record. It now accepts that repeat, and an undated `Capture` or `Void` in its place (seed 213679).
