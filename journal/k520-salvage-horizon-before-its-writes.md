# K520: the horizon of a salvage could precede the writes that it lacks

**Found by** an independent model-run test of backups under wrong clocks.

**How it showed.** Six of seven nodes died, and the last was 20 minutes slow. Its salvage had the credit of a transfer, and missed the payer's shard.
After the restore and the reconciliation of the payer, the resend of that transfer credited the payee again. With right nodes and a caller that was 5 minutes ahead, it did the same.

**Cause.** The restored cluster refuses an unrecorded write that was first sent before the salvage, and took that time from `started_at`.
[That is a lower bound](k443-wrong-minority-dates-backup.md), as the start of the lost writes must be, but this horizon needs an upper one. A missing shard also leaves no record of how far its callers' clocks were ahead.

**Fix** (`backup/create.go`, `backup/fence.go`). `finished_at` is dated by the upper bound, and the horizon rises to it, but not beyond the time of the restore. With a missing shard it rises 10 minutes further, and so does the horizon of request IDs. No format changes.

**Rejected.** The time of the restore as the horizon would need no clock of the old cluster, but would refuse every write that was first tried during the outage.

**Cost.** After a salvage that missed a shard, the restored cluster serves reads, and refuses new writes until 10 minutes after the salvage. `restore` prints that time.

**What remains.** The assumption of [K453](k453-one-slow-machine-dates-restore.md): the command's clock, or that of most nodes that answer, is right.

**A first version** admitted request IDs that are dated after the restore, to leave a way to write. On processes, the transfer of a caller that was 5 minutes ahead was then credited twice.

**Tests.** `TestSalvageHorizonCoversWritesWithoutOutcome`, `TestSalvageKeepsTheShardsThatHaveAReplica`, and `TestBackupSpansClocksThatMayBeRight` with a mutant.
