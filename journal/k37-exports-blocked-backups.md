# K37: eight stalled exports blocked every backup

**Found by** an independent model-run reproduction of a documented limit.

**How it showed.** Eight exports of the role `read` wrote to pipes that nobody read, and the admin's backup failed after its `--retry-timeout`.

**Cause.** A shard had one limit of 8 savepoints, and one of 64 leases on each, for all roles.

**Fix.** At protocol version 4 a backup marks its steps, which needs the admin role. Marked leases have their own limit. From a marked `Prepare` to that backup's next step, a new savepoint evicts the oldest one that no backup has leased.
Evicting only at the backup's own `Savepoint` would be too late, since a credit from a faster shard can create the savepoint first. At most 7 evictions follow one `Prepare`, so a backup that dies there does no lasting harm.
Savepoints are not replicated state, so replicas may evict different ones. Ending the leases of stalled exports would fail exports to a pager, and would not stop a hostile client.

**Tests.** `TestExportsCannotKeepBackupFromItsSavepoint` with the mutant `backup_evicts_another_backup`; the case "backup as writer" of the node's session test.

**Cost.** With 8 snapshots open, a backup makes the oldest export fail. The bound on memory is unchanged.
