# K532: `trust-disks` succeeded although no shard could serve

**Found by** an independent model-run review of the [shutdown intents](k530-trusted-early-copy.md#review-of-the-shutdown-intents), whose regression it is.

**How it showed.** D and E die, and A, B and X lose power. A, X and D return, and get `trust-disks --rebooted`. The command printed a hint and exited with 0, while all shards kept waiting.

**Cause.** The node that runs the command added up the votes of the trusted nodes. The replicas count a disk with a shutdown record or intent only beside its witnesses, which that node did not know.

**Fix.** Each node answers its grant with the witnesses of each such replica. The count of released shards now uses `Voters.HasQuorum`, the replicas' own rule.
If only the witnesses are missing, the error names the nodes with records, the nodes that did not answer, and what `--no-images` needs. If some shards are released, the others are counted as waiting.

**Rejected on paper.** To fail whenever a node has a record: A, B and X together serve without `--no-images`. To watch whether the shards begin to serve: a slow recovery would look like a failure.

**Result.** On five real processes the command fails with A, X and D, with X, D and E, and with A, X, D and E. Each set serves after `--no-images`. With A, B and X it succeeds, and the shards serve.

**Cost.** One more field in a node's answer to a grant, with at most one entry for each replica. No quorum rule or stored format changes.

**Tests.** `TestCountShardsByTrustNeedsWitnesses`, and `TestPlannedRebootBesideDeadVoters`, which had expected the success. It still requires that reads are refused until `--no-images`.
