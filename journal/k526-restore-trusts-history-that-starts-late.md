# K526: a restore trusted a history that began after the credit

**Found by** an independent model-run test of [the fix of K522](k522-resend-repeats-unmatched-credit.md).

**How it showed.** `backup --no-snapshot` was suspended after about ten of 96 shards. 900 holds were captured, history was turned on, and the backup continued.
After `restore --accept-unmatched`, 197 resent captures credited their payee again. With history left off, none did.

**Cause.** The restore took a hold as uncaptured if its payee's shard had history and no record of the credit. It ignored when that history began.
A `history_retention` that is shorter than the backup's duration could have the same effect.

**Fix** (`backup/credited_holds.go`). The history counts only if its `retained_since` is not after the start of the backup, and the payer's copy has history too. The latter covers the salvage of a replica from before history was turned on.
Otherwise the restore goes by the links, as it does without history.

**Cost.** Such a backup has more uncapturable holds.

**What remains.** A salvage can copy a payer's replica that lags by more than the payee's history reaches back, by default 30 days. It then warns that the shard may lack acknowledged writes. A backup does not record the age of a replica. This case was not reproduced.

**Tests.** `TestCreditedCaptureIsNotRepeatedAfterRestore`, with a mutant, and `TestHistoryMustCoverTimeSinceCopyOfPayer`.
