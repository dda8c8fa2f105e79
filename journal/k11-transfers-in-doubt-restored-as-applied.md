# K11: after a restore without a snapshot, rejected transfers resolved as applied

**Found by** an independent model-run reproduction of a documented limit.

**How it showed.** After `backup --no-snapshot` under transfers and `restore --accept-unmatched`, `Resolve` said `applied` for 2 of 1,014 transfers that their callers had seen rejected.

**Cause.** The source was copied before a transfer settled, and the destination after it had forgotten its answer. `JoinTransfers` took that for a credit, and saved the outcome `applied`.

**Fix.** The money is still taken as credited, but the outcome is `expired`, as after `recover reset-links`. The backup stores these transfers, and `backup` and `restore` list them.
An existing backup has only their count per link, so there `restore` expires the outcome of every unsettled, credited transfer from such a shard.

**What remains.** The sum of such a backup can still be wrong, which the command reports. A settled transfer of 1 between the two copies, and a refused one beside an `Add` of 1, leave the same balances and floors.

**Test.** `TestTransferWithForgottenAnswerRestoresAsExpired`, for new and existing backups.

**Cost.** Transfers in doubt that were in fact applied resolve as `expired` too.
