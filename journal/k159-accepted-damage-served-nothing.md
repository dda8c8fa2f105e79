# K159: `--accept-damage` exited with 0, and nothing served

**Found by** an independent model-run test of the runbook: three of five copies had truncated checkpoints, and no shard served after 40 s, although two copies were intact.

**Cause.** The command never cleared the mark of a replica without data, and three marked votes of five block every quorum. A log truncated to one entry was accepted, and a log truncated to none was not.

**Fix.** With the flag, the replicas that await data stop reporting their mark, in memory and for this recovery. They count only when every voter answers, so the longest remaining log wins. `--all` refuses if a shard has no replica with data.

**A wrong first version** cleared the stored mark. The replica then also counted as verified, and a model-run review saw that it could outvote an intact voter that was merely silent. That version is now the mutant.

**Rejected.** A refusal that names `backup --salvage`: it needs a second cluster for the same data.

**Tests.** `TestEmptyReplicasVoteOnlyOnceTheirLossIsAccepted`, `TestClearLostStateWithThreeIncompleteCopies`, `TestClearLostStateRefusesShardWithoutReplica`, and the mutant `empty_replica_outvotes_silent_voter`.

**Cost.** With the flag, writes that only the empty replicas had are lost, as it says. The command must be repeated if such a node restarts before its shards serve. No format changes.

## The fix let a former member win

**Found by** an independent model-run test of this fix. n6 died and its replicas were rebuilt elsewhere. After a move by copy with four empty directories and the flag, a balance read 100, although the intact n5 had 200.

**Cause.** "Every voter answers" means the voters of the candidate's table. n6's obsolete table had only n6 and the four empty nodes, so nobody asked n5.

**Fix.** With the flag, the command refuses if a replica is behind the newest log and none of its own voters is ahead of it. It advises `backup --salvage`, which returned 200.
The form for one node makes the same check. If a node is silent or has a newer map, it clears only the replicas with data, and fails if it has others: the silent node may be the stale one.

**Rejected.** The advice to empty the stale node, which may have the only data of another shard.

**Tests.** `TestClearLostStateRefusesToElectFormerMember`, `TestEmptyReplicasStayMarkedWhileANodeIsSilent`, `TestFindIgnoredNode`.

**Cost.** These cases need a salvage and a second cluster, and so do empty replicas beside a dead node. The check does not count votes, so it also refuses some stale replicas that could not win.
