# A second rollback credited a transfer twice

**Found by** an independent model-run test of the documented limits; [link-rollback.md](link-rollback.md) had it as not covered.

**Symptom.** A rollback stops a link with a waiting transfer of 100. `reset-links` delivers it. The source returns to a copy from before that reset,
and the next `reset-links` lists nothing in doubt: 100 is debited and 200 credited.

**Cause.** Three places assumed that a transfer has only one sequence.

| Assumption | Now |
|---|---|
| A logged "undelivered" stays true | Before a `ResetLinks`, the leader repeats each such credit that it has not had answered in its own term. A rollback always starts a term |
| A credit of an earlier epoch can only match forgotten answers | The stamp of all answers counts. This changes a result and no state |
| The reset's stamp is at least the debit's | The leader logs the higher one first |

If the destination now answers that it may have credited the transfer, a new cause in `Suspend` moves it from undelivered to in doubt. That needs version 4; below it the reset is refused.

**Not taken.** The reverted fix in link-rollback.md ended all suspensions with a flag in each term's `Stamp`. A reset right after an election then finds the transfers unanswered, and has to be run again.
It also changed the stamp that an unmarked `ResetLinks` assigns, so a released log could replay differently. Having the command compare the epochs of both ends would have left the older commands unsafe.

**Tests.** `engine/second_rollback_test.go` rolls back real disks in three ways, each with a mutant. `TestReusedSequenceStopsLinkUntilReset` now also answers the repeated credit.

**Cost.** The first reset of a term waits for one round trip to the destinations of its stopped links.

**Remains.** If source and destination come from two histories that each had their own reset to the same epoch, with different waiting transfers, the sequences differ within one epoch, and a transfer can still be credited twice.
That needs a copy from a history that an earlier rollback abandoned.
