# K522: after the restore of unmatched transfers, a resend credited the payee again

**Found by** an independent model-run test of backups, from a suspicion in reading [K520](k520-salvage-horizon-before-its-writes.md).

**How it showed.** 1,500 payments ran during `backup --no-snapshot`, and all were resent after `restore --accept-unmatched`. 2 plain transfers, 20 plain captures, 6 transfers of accounts and 11 captures of accounts credited their payee twice.

**Cause.** A payment's identity is only in its payer's shard. If that was copied before the payment and the payee's after it, the backup has the credit and no identity. Only a missing shard or file raised the horizons.

**Fix** (`backup/unmatched.go`, `backup/fence.go`). A credit without its debit, and unchecked payments, raise the horizons as a missing shard does.
An open hold is its own identity, so no horizon refuses its `Capture`. The restore gives the holds on a link with such a credit an `expires_at` that has passed. No format changes, so existing backups are covered.

**Cost.** Such a restored cluster requires `first_sent_at` for good, and refuses unrecorded writes that are dated up to 10 minutes after the backup, including lost ones that had no effect.
That applies to every salvage of a cluster that has had accounts, even with stopped clients. Holds on the affected links must be voided.

**What remains.** The `Capture` of a hold that is paid by votes, such as an account's, can still credit twice. Nothing in the backup shows which holds those are, or whether there are any.
Ending all holds would refuse every open hold after each salvage of a cluster with accounts, which the runbook's procedure with stopped clients does not need. A fix needs evidence in the backup: a second reading of each shard's holds after the last download, say.

**Not done.** The horizons could be limited to the new shards whose range overlaps an affected payer's shard. Under traffic, or with unchecked payments, that is nearly all of them.

**Tests.** `TestCreditWithoutDebitIsNotRepeatedAfterRestore` and `TestCreditedCaptureIsNotRepeatedAfterRestore`, each with a mutant.
