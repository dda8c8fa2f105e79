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

Nodes up to 6a4e5e2 report no log position, so if a shard has only such nodes the applied state is copied, and the warning covers every shard with an absent or restarted member.
A write whose whole quorum has lost both disk and memory exists nowhere, and can only be warned of.

**Tests.** `TestSalvageChoosesReplicaWithEveryAcknowledgedWrite`, `TestSalvageAppliesUncommittedEntriesOnlyToACopy`, `TestSalvageAdoptsNewestMap`, `TestSalvageOfRestartedCopiesHasEveryWrite`.

**Cost.** A node holds a second copy of each shard that is being read with unapplied entries, four at most. A salvage can contain writes whose callers got `unknown`.

## One old node hid the logs of all others

An independent model-run test of the fix killed five nodes, one of them of 6a4e5e2, and started them from copies. The salvage had 51 of 64 acknowledged writes, with a warning: one replica without a log position made it ignore every log. It now has all 64.

It takes the best of the reported logs, and counts only their replicas toward completeness. Always taking that log would be wrong: among old nodes it can be a deposed leader's, and lack what they have applied.
So the highest applied state still wins if it is past the log's end, or if nothing shows that the log contains it. The proofs are a last entry of that replica's term or a later one, a reported log with the same applied index, or reported logs that overlap every write quorum.

`TestSalvageChoosesReplicaWithEveryAcknowledgedWrite` has five more cases. Its case of a restarted old node beside four current ones had expected the faulty choice.
