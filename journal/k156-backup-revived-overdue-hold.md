# A backup revived an overdue hold

**Found by** an independent model-run test of the operator's tools. A hold timed out during an outage. After a backup or a salvage and a restore, its `Capture` paid.

**Cause.** A backup computed the remaining time from the last logged reading of the clock. That stands still without a quorum, and omits a [gap](k48-outage-not-counted.md).
Also, a due hold is stored with 1 ms left, which starts only at the restored shard's first `Advance`, so a `Capture` before that applied.

**Fix.** The node that serves the backup reads the shard's clock at that moment, from its own bound on the anchor. It uses the wall time only for a hold that spans a gap, or if it never heard the anchor.
A restored shard delays the closing of a hold with 1 ms until it is due. No format changes.

An independent model-run test still revived 16 of 16 holds with two slow clocks among four running nodes. The backup took the lower median; it now takes the upper, as a `Capture` does.
Two fast clocks of four therefore shorten a hold that spans such an outage.

**Test.** `TestBackupRevivesNoOverdueHold`, with wrong wall clocks on the survivors too, and a mutant for each cause.

**Cost and limits.** A backup has one time per hold, so wall clocks that are ahead after such an outage shorten the restored hold. The time from a backup to its restore still does not count, as documented.
Nodes of earlier releases still serve the logged time.
