# K53: a restore into a shorter retention dropped live idempotency keys

**Found by** an independent model-run test of backups.

**How it showed.** A backup of a cluster with a retention of 5 minutes was restored into one with 10 s. A resend 20 s after the payment paid again. The runbook's `init` did not mention the setting.

**Cause.** A record has its age, and the backup did not have the retention that the age belongs to.

**Fix.** The backup stores the retention, and `restore` refuses a cluster with a shorter one before it changes anything. A restore is the only way to lower the setting, so `--accept-shorter-retention` permits that.
The value is a `ShardPart` field: in the manifest it would fail the checksum test of released versions, which would end the way back from an upgrade.

Letting restored keys outlast the new cluster's retention was rejected: it needs a second retention in every shard, and writes after the restore would still be forgotten before their callers expect it.

**What remains.** An existing backup does not have the setting. It is refused if one of its keys is older than the new retention. Otherwise clusters with different retentions give the same records, and the command can only print a note.

**Tests.** `TestRestoreRuns/shorter_retention`, `TestRestoreInfersRetentionFromAges`.

**Cost.** A deliberate change to a shorter retention needs the flag.
