# K353: the drop of a file from fast clocks refuses new keyed writes

**Found by** an independent model-run test of the journal's caveats.

**How it shows.** All nodes' clocks are a day ahead while a file is written. After the drop of that file, the shard refuses every new keyed write for a day.

**Cause.** The horizon rose to the file's time, which includes the wall time of its `Freeze`. Only the identities' own timestamps matter.

**Fix.** From version 6 a shard keeps the latest timestamp of any identity that it has retained, in one number, and the horizon rises at most to that. A time for each file would be more exact, but would change the descriptor and every merge.
`drop-file` prints the horizon that the shard would get, and says if that is in the future.

**Remainder.** The file's time still counts if the fast clocks have dated an undated or restored record, for a file from before version 6, and in the restore of a salvage.
The `Freeze` is an undated write's only date, and its caller's clock may have been as fast. The result is a refusal, never a second effect.

**A fault of the first fix.** An independent model-run test of it voided a delayed hold with an earlier `first_sent_at`, as the API allows, and dropped the file. The horizon rose only to the `Void`'s time, and the hold opened after `hold_not_found`.
A presumed cancellation had the same gap. Both now count as undated, which also covers a caller whose clock is ahead. So one such record gives its shard the [cost of an undated write](k307-resend-after-drop-file.md) at a drop.
To count every cancellation so would put that cost on nearly every shard, and the `Resolve` of a dated write has that write's own time.

**Tests.** `TestDropOfFileOfFastClocksRefusesOnlyItsWrites`, `TestDropCoversRecordsFromBeforeVersion6`, `TestDropCoversCancellationWithEarlierTime`. `TestDropOfUndatedWriteOfFastClocksAdmitsNewWrites`, with the tag `knownissue`, shows the remainder.
