# K310: Lookup answered `applied` for a hold that was voided, had expired or was refunded

**Found** by three independent model-run tests: of history, of the archive and of the operator's tools. The final states `voided` and `hold_expired` changed to `applied`, which means that the payee has the money.

**Cause.** A hold has two records, its outcome and its closing, and the first can outlast the second. That happens to a request ID if `idempotency_retention` is below `request_retention`.
It happens to any identity if `recover drop-file` removes the file with the closing. An outcome without a closing looked like that of a transfer.

**Fix.** The outcome of a hold has a mark, in the byte of its reason. With the mark and no closing, the state is `expired`. Two kinds of outcome still lacked it.

- **Those of earlier versions.** The mark needs protocol version 6. A shard now stores the version at which it was raised or restored (`payment/unmarked_holds.go`).
  An applied outcome from before that is `expired` if a closing of its age may be gone, by the test that `Capture` and `Void` already make.
- **The copy in the decision** that opens a hold with several payers. It could outlast the closing while an answer to its `Finish` was missing.

| Option for the old outcomes | Verdict |
|---|---|
| Apply that test to every outcome | With a short `idempotency_retention`, every plain write with a request ID would be `expired` early, for good |
| Mark the old outcomes at the upgrade | They are in immutable files, and nothing in them tells a hold from a transfer |
| Mark every write that is no hold | It needs no stored version and survives a restore, but changes every outcome for the sake of one upgrade |

**Cost.** One integer in a checkpoint. A plain write from before the upgrade or a restore is `expired`, although it is recorded, in two cases: its time is in the forgotten period, or the shard has forgotten a key and the caller passes no `first_sent_at`.
Its resend and its `Resolve` still get the outcome.

**A fault of the first fix,** found by an independent model-run test of it. The test of `Capture` and `Void` suspects every request ID of a shard that was ever restored.
So on such a cluster each new write with a request ID was `expired` at once, until the raise to version 6. Now only an outcome from the backup counts, which its version shows (`TestLookupOfWriteAfterRestoreIsAppliedAtVersion5`).

**Tests.** `TestLookupOfHoldWithoutItsClosingIsExpired`, `TestLookupOfUnmarkedHoldWithoutItsClosingIsExpired` and `TestLateSettlementOfOpeningDoesNotOutlastClosing`, each with a mutant.
