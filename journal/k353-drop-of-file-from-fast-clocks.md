# K353: the drop of a file from fast clocks refuses new keyed writes

**Found by** an independent model-run test of the journal's caveats.

**How it shows.** All nodes' clocks are a day ahead while a file is written. After the drop of that file, the shard refuses every new keyed write for a day.

**Cause.** The horizon rose to the file's time, which includes the wall time of its `Freeze`. Only the identities' own timestamps matter.

**Fix.** From version 6 a shard keeps the latest timestamp of any identity that it has retained, in one number, and the horizon rises at most to that. A time for each file would be more exact, but would change the descriptor and every merge.
`drop-file` prints the horizon that the shard would get, and says if that is in the future.

**Remainder.** The file's time still counts if the fast clocks have dated an undated record, in the restore of a backup that had one, for a file from before version 6, and in the restore of a salvage.
The `Freeze` is an undated write's only date, and its caller's clock may have been as fast. The result is a refusal, never a second effect.

**No horizon can fix the undated case.** The log has a `Freeze` at the time F, and a drop at the earlier time D. Then comes a write without a record, whose `first_sent_at` is between D + 10 minutes and F. Two histories give those entries:

1. The clocks were fast at the `Freeze`, and the write is new.
2. The clocks were right at the `Freeze` and are slow at the drop. The write is the resend of an undated one in the lost file. Its tail had waited that long, or its caller's clock was slow.

The promise of at most one effect holds whatever any clock does, so the shard must refuse the write in the second history, and therefore in the first.
A time for each record would be lost with the file, and a gap in the horizon would admit the slow caller. Only a second copy of the identities could tell the two apart, and a drop is for a file of which no copy is left.

The attempt was to limit the horizon to D + 10 minutes. It applies the debit of `TestDropWithSlowClocksCoversUndatedWrite` twice, and is kept as the mutant `drop_trusts_its_own_clock_reading`.
A record from before version 6 may be undated, so the proof covers it.

**Restored records.** Each counted as undated, so the restored cluster inherited the fast clocks' date, and refused keyed writes for 10 minutes after any early drop.
A shard of a backup now has a bound on its timestamps, or 0 if a record or a transfer in transit has none. If all shards of a snapshot have one, a step loads the highest before any record.
A run of an earlier command omits that step, and its records count as undated. A salvage gets no bound, since its repair makes records without a time.

**A fault of the first fix.** An independent model-run test of it voided a delayed hold with an earlier `first_sent_at`, as the API allows, and dropped the file. The horizon rose only to the `Void`'s time, and the hold opened after `hold_not_found`.
A presumed cancellation had the same gap. Both now count as undated, which also covers a caller whose clock is ahead. So one such record gives its shard the [cost of an undated write](k307-resend-after-drop-file.md) at a drop.
To count every cancellation so would put that cost on nearly every shard, and the `Resolve` of a dated write has that write's own time.

**Tests.** `TestDropOfFileOfFastClocksRefusesOnlyItsWrites`, `TestDropCoversRecordsFromBeforeVersion6`, `TestDropCoversCancellationWithEarlierTime`, `restored_drop_test.go`. `TestDropOfUndatedWriteOfFastClocksAdmitsNewWrites`, with the tag `knownissue`, shows the remainder.
