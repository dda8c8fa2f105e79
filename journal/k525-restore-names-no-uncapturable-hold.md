# K525: a restore did not say which holds it had made uncapturable

**Found by** an independent model-run test of [the fix of K522](k522-resend-repeats-unmatched-credit.md), which caused it.

**How it showed.** After `backup --no-snapshot` during 900 captures, `restore` printed "the backup has 21 holds as open ... void each, and reconcile its payers and payees", and named none.
`wqkv holds` takes one key, so the operator had to call it for every key. A hold that had expired or been voided meanwhile was no longer listed, and its payer had the money back although its payee had been paid.

**Cause.** The search kept only the hashes of the holds' identities.

**Fix** (`backup/credited_holds.go`, `cli/backup.go`). It keeps each hold's identity and legs, and the result of `restore` lists them in the format of `wqkv holds`, also with `--dry-run` and in a repeat.
The manual says to settle them before the clients start, since a client that follows the recipe for a late capture would pay again.

**Cost.** During the verification of such a backup, the command keeps the keys and the metadata of every open hold in memory.

**Test.** `TestCreditedCaptureIsNotRepeatedAfterRestore` compares the list with `ListHolds` of the restored cluster.
