# K522: after the restore of unmatched transfers, a resend credited the payee again

**Found by** an independent model-run test of backups, from a suspicion in reading [K520](k520-salvage-horizon-before-its-writes.md).

**How it showed.** 1,500 payments ran during `backup --no-snapshot`, and all were resent after `restore --accept-unmatched`. 2 plain transfers, 20 plain captures, 6 transfers of accounts and 11 captures of accounts credited their payee twice.

**Cause.** A payment's identity is only in its payer's shard. If that was copied before the payment and the payee's after it, the backup has the credit and no identity. Only a missing shard or file raised the horizons.

**Fix** (`backup/unmatched.go`, `backup/fence.go`). A credit without its debit, and unchecked payments, raise the horizons as a missing shard does.
An open hold is its own identity, so no horizon refuses its `Capture`. The restore looks for the identity and the legs of each open hold among the `transfer_in` changes of the backup, and gives the holds that it finds an `expires_at` that has passed (`backup/credited_holds.go`).
Without history it does that to every hold that may have been credited. No format changes, so existing backups are covered.

**Cost.** Such a restored cluster requires `first_sent_at` for good, and refuses unrecorded writes that are dated up to 10 minutes after the backup, including lost ones that had no effect.
That applies to every salvage of a cluster that has had accounts, even with stopped clients. Its verification reads the shard files twice more and the history once more, and keeps an entry for each leg of an open hold.
Without history, a cluster with accounts must void nearly all open holds after such a restore.

**A first version** went by the links alone. It ended 43 of 1,500 holds in one run, and missed the holds of accounts, which use no link. To end all of those after every salvage seemed worse than the bug; the history shows which they are.

**Not done.** The horizons could be limited to the new shards whose range overlaps an affected payer's shard. Under traffic, or with unchecked payments, that is nearly all of them.

**Tests.** `TestCreditWithoutDebitIsNotRepeatedAfterRestore` and `TestCreditedCaptureIsNotRepeatedAfterRestore`, each with a mutant.
