# K161: `--no-snapshot` can need a write quorum

**Found by** an independent model-run test of backups. With three of five disks stalled, one unanswered write failed `backup --no-snapshot`, which the manual said needs only read quorums.

**Cause.** The text was wrong. The guarantees say that a read behind an uncommitted write needs W votes, since a read quorum cannot tell whether that write was acknowledged. A shard's copy reads every key.

**Fix.** The manual and the flag's help state the condition, and the manual names `--salvage` for this case. Skipping the write would drop one that may be acknowledged, and the failure is explicit, so the code is unchanged.

**Test.** `TestReadWithoutSnapshotNeedsWriteQuorumOnlyBehindUncommittedWrite` holds the code to that text: with three disks stalled, the shard with the write fails explicitly, its salvage succeeds, and another shard is read.
