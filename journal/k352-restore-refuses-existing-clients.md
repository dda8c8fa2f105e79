# K352: the runbook's restore refuses the old cluster's clients

**Found by** an independent model-run test of the operator's procedures.

**How it shows.** An upgraded cluster has a retention of 24 hours, and clients that send no `first_sent_at`. The runbook gave the new cluster the same retention. `init` and `restore` succeeded, and every keyed write was then refused, permanently.

**Cause.** `init` with a finite retention sets `require_first_sent_at`, and `restore` compared only the retentions.

**Fix.** Before it loads anything, `restore` refuses a cluster with that requirement if the backup has idempotency keys and needs none. The runbook leaves the retention unlimited until after the restore.
A shorter retention is refused already, and that message now names the requirement.

**Cost.** None. If the old cluster [has forgotten a key](k306-late-resend-after-upgrade.md), the restored one requires `first_sent_at` whatever its retention, and `restore` says so.

**Test.** `TestRestoreRefusesClusterThatWouldRefuseOldClients`.
