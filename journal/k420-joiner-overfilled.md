# K420: a joiner took more files than fit, and the old node deleted its copies

**Found by** an independent model-run test of the fix of [K374](k374-joiner-without-room.md).

**Symptom.** A node with room for 134 MiB took all 16 shards, with 343 MiB of files, within 3 s. It turned limited, and the replaced node deleted its files and was removed. 384 of 629 files had four copies for good.

**Cause.** Each leader compared only its own joins with the joiner's last report, and a join of a small state ends before the next. And the release of a former member, like the removal of its node, excused every member that was limited or down.

**Fix.** Such a member is now excused only if its report shows that it has had the archive. If the leader has no report, it is not excused while a former member waits for its release.

From protocol version 6 the joiner also checks for itself, as it does for memory. It refuses a state copy in which it has no votes if the files of that state exceed its room, and subtracts those of each state that it takes. No message changes.

With only that, the joiner still took 282 MiB. The disk limit grows with the listed files, but from a periodic sample, so each measurement returned half of the room that was just taken. The room now counts the files that were listed since the sample.

**Cost.** A refused state is sent again until the join is cancelled after 2 minutes. A move ends only once a member that is limited or down without the archive has it, or has been replaced.
The same holds for any member that has been down for the whole term of the leader.
An independent model-run test of the fix found that `node replace` then waited without a cause, when a shard's leader died during the move. The command now names that member (`TestRemovalNamesDeadMemberWhoseArchiveIsUnknown`).

**What remains.** A new leader hears a former member within a second. Until then, a successor that is down does not delay `node remove`. The former member deletes no file in that case.

**Tests.** `TestFormerMemberKeepsItsFilesUntilItsSuccessorHasThem`, `TestJoinerRefusesAStateWhoseFilesNoLongerFit` and `TestJoinerCountsTheReserveOfFilesThatItsHostHasNotSampled`.
The mutant `release_needs_no_write_quorum` has a new test, since the joiner of its old one is no longer excused.
