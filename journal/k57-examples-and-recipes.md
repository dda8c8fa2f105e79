# K57: the examples reported another write's outcome, and the reconciliation recipe canceled nothing

**Found** by independent model-run tests of the gateway and of payments.

**Symptom.** A deposit of 500 that reused the idempotency key of a deposit of 100, and timed out, was reported as applied.
The recipe's `wqkv resolve` said `expired` on any cluster older than a day, and a delayed payment then applied.

**Cause.** `Resolve` compares no arguments, and a caller that timed out cannot know of the reuse. The recipe omitted `--first-sent-at`.

**Fix.** Both gRPC examples still call `Resolve` first, which cancels a write that never arrived. After `applied` or `rejected` they resend the write, and return only that answer.
The recipes pass the stored time, also to `capture`, list every exit code, and settle a hold with `void`.

**Tests.** `TestGRPCClientsReportNoOutcomeOfAnotherWrite` printed "applied, balance 7" for a deposit of 100. `TestReconciliationRecipeCancelsAfterKeysWereForgotten` runs the manual's line.

**A test had to change.** `TestGRPCClients/lost-responses` dropped every response of `Add` for good, and expected `applied`. No caller can tell that case from a reuse, so it required the bug.
Its proxy now drops them until a `Resolve` and four more `Add`s have passed. The expected output is the same.

**Cost.** One more call after a failed write that had arrived.
