# A backup revived an overdue hold

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** an independent model-run test of the operator's tools. A hold timed out during an outage. After a backup or a salvage and a restore, its `Capture` paid.

**Cause.** A backup computed the remaining time from the last logged reading of the clock. That stands still without a quorum, and omits a [gap](k48-outage-not-counted.md).
Also, a due hold is stored with 1 ms left, which starts only at the restored shard's first `Advance`, so a `Capture` before that applied.

**Fix.** The node that serves the backup reads the shard's clock at that moment, from its own bound on the anchor. It uses the wall time only for a hold that spans a gap, or if it never heard the anchor.
A restored shard delays the closing of a hold with 1 ms until it is due. No format changes.

**Test.** `TestBackupRevivesNoOverdueHold`, with wrong wall clocks on the survivors too, and a mutant for each cause.

## Regression: a backup shortened holds

**Found by** independent model-run tests of the fix. With the lower median, two slow clocks among four running nodes revived 16 of 16 holds. With the upper one, two fast clocks shortened 4 of 4 holds of an hour to nothing.

**Cause.** Both were guesses. Two fast clocks after a short outage look exactly like two slow ones after a long outage, and a backup has one time per hold.

**Fix.** The node computes each hold's rest from both [bounds on the wall time](k48-outage-not-counted.md#a-slow-minority-that-is-most-of-the-running-nodes), and stores the longer one, so that no hold expires early.
It refuses the shard, before it sends a part, if they differ by over 60 s, or if the hold is due by only one and the bounds are over 2 s apart. The command retries, and then fails with the cause and the remedy. A salvage takes the same path.
Both limits existed: clocks agree within 60 s, and a reading of a peer's clock can be 2 s old. With the smaller alone, an ordinary skew would block backups for as long as one long hold is open.

**Failed attempt.** The 2 s at first applied to the hold's rest. The command then retried until just that much was left, and 16 of 16 overdue holds were captured right after the restore: `TestRetriedBackupRevivesNoOverdueHold`.

The wall time from before the outage had the same fault: two slow clocks of four were logged, and their correction looked like a long outage. The leader now logs a time [within all earlier bounds](k48-outage-not-counted.md#a-fast-minority-before-a-power-loss).

| Rejected option | Why |
|---|---|
| Store both times in the backup | A new record format, and the restored cluster could never settle which was right |
| Also refuse if all clocks are behind the shard's clock | Clocks that were fast before the outage and are now right look the same, so no correction would end the refusal |

**Tests.** `TestBackupIsRefusedWhileWallClocksDisagreeOnHold`, `TestAgreeingWallClocksShortenNoRestoredHold`, `TestSlowWallClocksBeforeOutageShortenNoRestoredHold`, `TestWrongWallClocksRefuseNoBackupWithoutOutage`, and three mutants.
The case of two slow clocks in `TestBackupRevivesNoOverdueHold` required the guess. It then required the refusal, which a [margin](k194-skew-blocks-salvage.md) has since replaced.

**Cost.** Such a backup waits for the clocks or the other nodes. Clocks that agree can lengthen an open hold by their difference. The time from a backup to its restore still does not count, as documented.
Nodes of earlier releases still serve the logged time.

A restart without a reboot now [needs no wall clock](k48-outage-not-counted.md#a-restart-without-a-reboot) at all.

## Wrong clocks of a majority

After a reboot, if every clock that the serving node heard was fast, or most of the cluster's, it saw exactly a longer outage, and the restored hold expired early. So it did if most running clocks were slow before the outage.

**Fix.** I was wrong to reject two times per hold: the restored cluster need not settle which is right. With a [margin](k194-skew-blocks-salvage.md), a backup of format version 4 takes a hold's timeout from monotonic clocks alone,
and uses the wall clocks only for the margin. So no wall clock expires a hold, as in the source.

**Tests.** `TestWrongWallClocksShortenNoRestoredHold`, and a mutant. Four tests required `hold_expired` at once for a hold that only wall clocks show to be overdue, which is the early expiry of the other history.
[Their replacements](#review-of-the-replaced-tests) require that every `Capture` is refused until the expiry.

**Cost.** With right clocks too, the money of such a hold returns late by the unmeasured outage, at most one timeout after the restore, unless it is voided. Until then a `Capture` gets `unavailable`, not `hold_expired`.

**Open.** Such clocks still make the margin too long, so a restored hold cannot be captured for the end of its timeout, or for all of it. The money stays held. These histories give the same backup:

1. All machines are off for a second, and boot with clocks two hours fast. A hold of one hour should be capturable.
2. All are off for two hours, and boot with right clocks. It must not be.

The restored cluster could compare its own wall time with the hold's original deadline, which is still ahead in the first history. But it is also ahead in the second if the new cluster's clocks are slow, and an overdue hold would then pay.
That trades a refusal for a wrong answer, so it was not built.

Below protocol version 4 a backup has no margins, and such clocks still expire a restored hold early.

## Review of the replaced tests

An independent model-run review judged five of the first replacements weaker. Four accepted any expiry within 21 to 87 s. `TestAgreeingWallClocksShortenNoRestoredHold` had moved to protocol version 3, so an expiry 500 ms late passed at version 4.
`TestRetriedBackupRevivesNoOverdueHold` had moved too, and the schedule of two slow clocks among four running nodes had left `TestBackupRevivesNoOverdueHold`.

All the original schedules now run at version 4, with the expiry pinned to 0 to 150 ms after an expected time that does not come from the backup.
Except in the last row, whose hold is not overdue, they use `expectMarginUntilExpiryAt`: every `Capture` gets the margin's `unavailable`, and then `hold_expired` and the refund both come within that window.

| Test | Expected time |
|---|---|
| `TestBackupRevivesNoOverdueHold` | The source's own expiry. For the salvage of a restarted node, the whole timeout, of which its log counts nothing. A survivor's salvage still requires `hold_expired` at once |
| `TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup`, `TestHoldFromBeforeUpgradeIsNotCapturedLate`, `TestRetriedBackupWithMarginRevivesNoOverdueHold` | The source's own expiry |
| `TestSalvageAfterLongOutageRevivesNoHold` | The deadline plus 0.1% of the time since the crash |
| `TestRestoredHoldWithMarginExpiresWithSource`, from the review | The source's own expiry |

Twelve mutants, `restored_hold_expires_*`, shift the expiry of a hold with a margin by 500 ms in each direction. Each fails every case of its test that has a margin.

The original `hold_expired` at once also runs at version 3 for all salvages. It cannot for a shard that has resumed: version 3 logs no gap, so its backup revives the overdue hold, as it did before the margins.
One assertion has no successor at version 4: that the backup is refused for two slow clocks among four. That refusal was [a bug](k194-skew-blocks-salvage.md), so the test requires that the backup is served. `TestRetriedBackupRevivesNoOverdueHold` requires the refusal at version 3.

A second independent model-run review, with about 30 mutants, found five of the six as strict as the originals. In the sixth, the source's own expiry could vary by 22 s, so shifts of +300 and −500 ms at a gap passed.
That expiry is now pinned to 150 ms after the election plus the timeout, which detects both. One mutant of +100 ms still fails only the originals: the window is as wide, and lies about 20 ms later.
