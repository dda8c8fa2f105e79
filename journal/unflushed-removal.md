# An unflushed removal verified a disk

**Found** by simulator seed 11731, after the [slow onset's rules](slow-onset.md) had changed its schedule. The bug needs none of them, and `ef65440` has the same line.

A node rebooted with a stalled disk, so the others committed by observing it, which is safe only while it stays unverified. The planner then replaced it in every shard.
A disk is verified once no replica with data is recovering, and the removals had emptied its replicas, but only in memory. The flush marker is on tmpfs, so the stall did not delay it.
The next process found the old replicas on a verified disk. With the first machines of two replaced nodes it formed a quorum under rule C, and committed a second history.

**Fix.** A replica without data counts as recovering until the batch with its base record is flushed. `TestUnflushedRemovalDoesNotVerifyDisk` reads a stale value without that, and has a mutant.

**Rejected.** Never verifying a node without data: one that was removed from all shards would wait for a dead voter after its next move and restart.
