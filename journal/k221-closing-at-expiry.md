# K221: a repeated closing denied a paid hold at the expiry of its record

**Found by** an independent model-run test of the clients, which met it twice in about 38,000 late repeats, and then with a loop of repeats: 5 to 9 of 12 paid holds got `hold_not_found`.

**Symptom.** Below protocol version 4, a `Capture` or `Void` by request ID was rejected as `hold_not_found` if it was repeated while the `Advance` that expires its record was in the log and unapplied.

**Cause.** The leader checked its applied state, which still had the closing, and the store applies [that rule](k6-closing-of-forgotten-hold.md) only from version 4.

**Fix.** When such an entry gives `hold_not_found`, the leader repeats its check on the state right after the entry, and answers `failed_precondition` if the hold may be forgotten.
In those cases the entry has no effect at any version, so the answer equals that of version 4, and nothing waits.

**Rejected.** Waiting while an expiry is due, as an idempotency key does at version 2. It needs a prediction of every entry that can remove the record, and that prediction was itself incomplete.

## The same mistake for idempotency keys at version 2

A closing waited for the `Advance` that expires its generation. But one `Advance` sweeps only 128 segments, about 8,000 records, so in a larger shard a later one, or a split, removes the record.
The closing then got `hold_not_found`, and stored a cancellation. That effect rules out a conversion of the answer, so the closing now also waits while its own record is expired and unswept.

The same test of the clients found this too, with 3 to 15 of 24 holds, whose `Resolve` then said `canceled`.

The wait also ended too early if the clocks jumped or began to disagree while the `Advance` was unapplied, since the retention is then unlimited. The leader now uses the retention that it logged until that entry is applied.

**Cost.** At version 2, such a repeat, which is past `idempotency_retention`, can get `unavailable` until the sweep has reached its record.

**Other checks of the applied state.** `IsExpired` can only become true. `HasRecord` and `WouldCancel` decide admission and no outcome. `AnswerClosedHold` logs no closed hold below version 4, and from then on a hold and its closing are removed together.

**Tests.** `engine/closing_expiry_test.go`, and the mutants `closing_is_checked_only_before_its_entry` and `undated_closing_follows_sweep`.

**Limit.** A leader that still runs an earlier release has the bug.
