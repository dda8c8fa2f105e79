# K198: the check for a zeroed tail was off after an upgrade

**Found by** an independent model-run test of [the refusal of incomplete copies](k166-zeroed-log-tail.md). An upgraded cluster wrote 10 MB and was killed. Copies with zeroed tails passed, and 30 of 30 acknowledged writes were lost.

**Cause.** Earlier releases fill new segments with zeros, so the check applied only once a start had found no zero block. That took a second restart.

**Fix.** A start overwrites the zero blocks after the end of the log with `0xff`, flushes them, and then enables the check in the manifest. This also ends the same gap after a torn write.

**Rejected.** Storing the first block from which segments are filled. It leaves the next 8 to 16 MiB of the log unchecked.

**Tests.** `TestCopyWithZeroedTailIsDamagedAfterUpgrade`, `TestInterruptedFillOfZeroBlocksIsNoDamage`, and the mutant `zero_blocks_are_not_filled`.

**Cost.** The first start after the upgrade writes the unused rest of about two segments. If a sparse file on a full disk prevents that, the node starts without the check.
