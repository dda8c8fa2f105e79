# K77: a fast clock on the operator's machine blocked a restored cluster, or a restore

**Found by** an independent model-run test that followed a lead from the test of backups.

**How it showed.** After a restore from a machine 5 minutes ahead, 50 of 50 new writes were refused as expired. A backup made on a machine one day ahead was refused until that time.

**Cause.** The fence and the manifest took the local time.

**Fix.** Both commands ask up to nine nodes for their clocks, and use the median. The restore's own request IDs use it too, or a slow local clock would put them below the fence.
The refusal of a backup dated in the future is gone, so existing ones restore. It guarded against a slow local clock, which no longer matters; the check of the backup's request IDs remains, and the fence still follows them.

Nodes up to 6a4e5e2 do not report their clocks, so a restore into them still uses the local one.

**Tests.** `TestClockOffsetFollowsMajorityOfNodes`, `TestRestoreIgnoresDateOfBackupFromFastClock`.

**Cost.** One round trip per command; 2 s if no majority answers and agrees.
