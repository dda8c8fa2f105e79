# K197: the start of a refused copy erased the flush marker's evidence

**Found by** an independent model-run test of [the refusal of incomplete copies](k166-zeroed-log-tail.md). Copies with a corrupt tail were refused. The same copies, made again, passed, and 30 of 30 acknowledged writes were lost.

**Cause.** The marker described only the last start, which was that of the discarded copy.

**Fix.** A start on another disk first stores the replaced boot's ID and log sequence in a ring buffer in the marker. A log of such a boot that ends earlier is damaged. That stays true for ever, so nothing has to clear it.

**Rejected.** One saved pair until the disk is verified. An empty directory is verified at once, so that attempt would have erased it too.

**Tests.** `TestMarkerExposesIncompleteCopyAfterDiscardedAttempts`, and the mutant `marker_forgets_replaced_boot`.

**Regression.** An independent model-run test killed a start at its first manifest write, after a discarded copy. The marker then paired the original's boot with the discarded copy's sequence, and refused every complete copy.
A handover now names the disk's boot only if the sequence is that boot's (`TestInterruptedStartOfACopyMakesNoLaterCopyDamaged`).

**Cost.** 520 bytes in the marker's page, which earlier releases ignore. After 32 starts on other disks, the oldest pair is overwritten. Restarts on one disk do not count.
