# K77: a fast clock on the operator's machine blocked a restored cluster, or a restore

**Found by** an independent model-run test that followed a lead from the test of backups.

**How it showed.** After a restore from a machine 5 minutes ahead, 50 of 50 new writes were refused as expired. A backup made on a machine one day ahead was refused until that time.

**Cause.** The fence and the manifest took the local time.

**Fix.** Both commands ask up to nine nodes for their clocks, and use the median. The restore's own request IDs use it too, or a slow local clock would put them below the fence.
The refusal of a backup dated in the future is gone, so existing ones restore. It guarded against a slow local clock, which no longer matters; the check of the backup's request IDs remains, and the fence still follows them.

The first fix assumed that nodes up to 6a4e5e2 report no clock, and used the local one for them. An independent model-run test of it showed both symptoms there: from 5 minutes ahead 0 of 20 new writes applied,
and from 45 s behind `Resolve` canceled 20 of 20 lost writes. It also noticed that these nodes send the HTTP `Date` header, which the commands now use.
That header has whole seconds. A local clock that fits it is kept; any other is set to the start of that second, since rounding up would refuse new writes.

The `restore` of an earlier release uses its own clock, also with new nodes. A leader cannot correct its `Fence`: that command has waited for the backup's request IDs only by its own clock,
so a lower horizon could apply one twice, and a higher one would refuse the command's own writes.
The leader can delay it, though. It now answers `unavailable` while the `Fence` is ahead of every clock that may be right. The command retries, so a lead below `--retry-timeout` only delays the restore.
A longer one fails it with the cause, before any key is written, and a repeat with a corrected clock resumes it.

**Tests.** `TestClockOffsetFollowsMajorityOfNodes`, `TestRestoreIgnoresDateOfBackupFromFastClock`, `TestClockOffsetOfOlderNodeComesFromDateHeader`, `future_fence_test.go`.

**Cost.** One round trip per command; 2 s if no majority answers and agrees. Nodes of earlier releases still accept such a `Fence`.

**A replaced test.** `TestRestoreRuns/clock offset` imitated a slow operator's clock by a fence 5 minutes ahead of the nodes, and expected the refusals that are this bug. It now expects that fence to be refused, and the restore to resume.
Its other claim, that the rows pass such a fence, is in `TestRowsHaveRequestIDsOfTheClusterTime`, which fails if either the first attempt or a retry takes this machine's time.
Its reviewer found that the pair missed a `Restore` that drops the offset after the fence, which `TestRestoredRowsPassAFenceAheadOfThisMachine` now catches.
No test failed if a command discarded the measured offset. That test now runs the `restore` command, `TestBackupIsDatedByTheClocksOfTheNodes` covers `backup`, and each has a mutant.
