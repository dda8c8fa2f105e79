# K159: `--accept-damage` exited with 0, and nothing served

**Found by** an independent model-run test of the runbook: three of five copies had truncated checkpoints, and no shard served after 40 s, although two copies were intact.

**Cause.** The command never cleared the mark of a replica without data, and three marked votes of five block every quorum. A log truncated to one entry was accepted, and a log truncated to none was not.

**Fix.** With the flag, the replicas that await data stop reporting their mark, in memory and for this recovery. They count only when every voter answers, so the longest remaining log wins. `--all` refuses if a shard has no replica with data.

**A wrong first version** cleared the stored mark. The replica then also counted as verified, and a model-run review saw that it could outvote an intact voter that was merely silent. That version is now the mutant.

**Rejected.** A refusal that names `backup --salvage`: it needs a second cluster for the same data.

**Tests.** `TestEmptyReplicasVoteOnlyOnceTheirLossIsAccepted`, `TestClearLostStateWithThreeIncompleteCopies`, `TestClearLostStateRefusesShardWithoutReplica`, and the mutant `empty_replica_outvotes_silent_voter`.

**Cost.** With the flag, writes that only the empty replicas had are lost, as it says. The command must be repeated if such a node restarts before its shards serve. No format changes.
