# K81: with many shards, nodes ran out of memory at every restart

**Found by** an independent model-run test of storage.

**Symptom.** Five nodes with 4,096 shards and 59 MiB of state ran in 258 MiB, and each died of `out of memory` at every start with 1,280 MiB.

**Cause.** The replay kept every entry until the log's end. The log had 1,120 MiB, not 192, because truncation needs a checkpoint of every shard and only one began per 20 ms tick. Go's memory limit was set only after the replay.

**Fix.** Faster checkpoints alone are no bound: some write rate always outruns them, and existing logs are already long. So the replay now applies as it goes.
After each 1/32 of the memory limit (at most 256 MiB) of log, it loads the checkpoints that it lacks, and applies and drops the entries that were committed one such interval earlier. The newer ones stay, or a lagging member would need a state copy after every full restart.

An early base record can name a checkpoint that is long deleted, which is why this was first thought unsafe. But a checkpoint is deleted only after a later base record is flushed, and that record replaces the image and whatever was loaded for it.
So a failed read is only remembered, and counts if its image is the shard's last. Reading the log twice would avoid the question at twice the I/O.

While the log is over its limit, the next checkpoint begins when the previous one ends. That alone still left 1,592 MiB of log on three busy CPUs, since each waits for two flushes, so up to 16 of shards below 1 MiB now run at once, which left 448 MiB with the spare segments.
The memory limit is set first.

**Tests.** `TestReplayOfALongLogKeepsOnlyItsEnd`, `TestLogOfManyShardsStaysNearItsLimit`. Three mutants cover the shortcuts: taking the applied entries for part of the checkpoint (`TestCheckpointAfterReplayHasTheEntriesThatItApplied`),
and dropping a vote table or an incarnation with its entry (`TestDroppedEntriesOfAnImageStayInItsBase`). A third of the simulator's seeds replay with an interval of 128 bytes; 4,000 seeds passed.

**Cost.** A checkpoint that is replaced later in the log but not yet deleted is read in vain. Writes do not wait for checkpoints, so on a slow enough disk only `min-free-disk` bounds the log.

**A review** found that `TestLogOfManyShardsStaysNearItsLimit` had stopped checking its writes' results when its load was raised, so refusals would have passed. It requires all 2,000 to succeed again.
