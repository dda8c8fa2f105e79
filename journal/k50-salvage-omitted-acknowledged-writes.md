# K50: `backup --salvage` omitted acknowledged writes

**Found by** three independent model-run tests: of backups, of storage, and of earlier reports.

**How it showed.** Every node answered, and the command exited with 0 and no note. It had 56 of 64 writes after all nodes started from copies, lacked writes after one process without a disk had restarted,
and in 6 of 24 runs copied a removed node's replicas, with a sum of 200 in place of 20,200.

**Cause.** It copied the highest applied index, which is complete only while the last leader has kept its memory. Followers and restarted replicas have the entries, but not the commit index. It also trusted the first map that it got.

**Fix.**
- It asks every endpoint for its map, and repeats its questions until no node reports a newer one.
- Unless every member answers and none has restarted, it takes the log with the highest last term and index, as an election would. The node applies that log's remaining entries to a copy of its store.
  The longest log would be wrong: it can be a deposed leader's. Applying to the live store would be wrong too, since the cluster may still recover with another log.
- A shard counts as complete if replicas that have not restarted have a read quorum, or all voters answer with their own disks. The command names the others in a warning and in `incomplete_shards`.
  It still exits with 0 and keeps the backup, as for unmatched links: it may be the only copy.

Nodes up to 6a4e5e2 report no log position, so against them the applied state is copied, and the warning covers every shard with an absent or restarted member.
A write whose whole quorum has lost both disk and memory exists nowhere, and can only be warned of.

**Tests.** `TestSalvageChoosesReplicaWithEveryAcknowledgedWrite`, `TestSalvageAppliesUncommittedEntriesOnlyToACopy`, `TestSalvageAdoptsNewestMap`, `TestSalvageOfRestartedCopiesHasEveryWrite`.

**Cost.** A node holds a second copy of each shard that is being read with unapplied entries, four at most. A salvage can contain writes whose callers got `unknown`.
