# Old bounds on a shard's clock timed holds wrongly

**Found by** an independent model-run test of [the readings that outlast a restart](k48-outage-not-counted.md#a-restart-without-a-reboot). Both symptoms were regressions of that fix.

## A late capture after a long outage

All processes were down for a day, and 8 of 8 holds were captured 52 s late, with all clocks right.

**Cause.** A lower bound loses 0.1% of its age. The anchor counted as known, so the store recorded no gap for those 86 s. A replica that kept running had the same fault, and so had a salvage.

**Fix.** The replacement of an anchor that was silent for over 50 s, where the loss reaches the precision of a timeout, can be a gap. The marker keeps each reading's age, so a second restart does not hide it.
A backup lets the wall time decide within the allowance for drift, and no further.

**Rejected.** To mark every change of anchor: an ordinary failover would then make captures depend on wall clocks.

**Tests.** `TestNoHoldIsCapturedLateAfterLongOutage`, `TestSalvageAfterLongOutageRevivesNoHold`, and a mutant.

**Cost.** After such an outage the earlier holds span a gap, as after a reboot: wrong wall clocks can refuse their captures, and [affect a backup](k156-backup-revived-overdue-hold.md).

## An early expiry after a suspension

One node was down while the anchor's machine was suspended for 30 s. Holds opened afterward, and the other nodes rebooted. 8 of 8 holds of 40 s had expired after 22 s.

**Cause.** That node's inherited bound counted the suspension, which the holds' start did not.

**Fix.** An inherited bound is valid only if its reading is at most 500 ms older than the last `Advance`, which is the limit for reading an anchor at all. A clock query carries that `Advance`, since the member's own log can be behind.

**Tests.** `TestInheritedBoundFromBeforeHoldDoesNotExpireIt`, and a mutant.

**Limit.** A stopped clock is outside the 0.1% that the promise assumes. A process that kept running and was cut off had the same fault: see [k214](k214-cut-off-node-counted-suspension.md).
