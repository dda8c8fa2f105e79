# K110: after a restore by commit 8f30b3f, lost writes were canceled

**Found by** two independent model-run tests, of clients and of the operator's tools.

**How it showed.** That release's `restore` loaded a newer cluster, or a cluster that it had restored was upgraded. `Resolve` then canceled acknowledged, lost payments, and their resends were rejected.

**Cause.** Only the newer command raised the idempotency horizon to the time of the restore.

**Fix.** Every release's restore sends a `Fence` with its time, so the leader logs the horizons just before it. Refusing the old command would have broken the promise that it works.
At protocol version 4, a shard that was restored earlier gets them before its next `Resolve`, `Capture` or `Void`. It does not store the restore's time, but the `Fence` raised its versions to that time in microseconds, so its current version is a close upper bound.
The time of the upgrade would also be safe, but would stop cancellations for 10 minutes in a cluster that was restored long ago. Writes that were canceled before the upgrade stay canceled.

**Tests.** `TestRestoredShardCancelsNoWriteThatItMayHaveLost` with the mutant `restore_trusts_tool_for_lost_horizons`; `TestShardRestoredBeforeUpgradeCancelsNoLostWrite`.

**Cost.** One entry per shard and restore, and a restore step of protocol version 4.
