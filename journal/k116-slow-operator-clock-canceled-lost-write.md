# K116: a slow clock on the operator's machine made `Resolve` cancel an acknowledged write

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a restore from a machine 45 s behind, `Resolve` of an acknowledged, lost `Add` said `canceled`.

**Cause and fix.** The fence, the idempotency horizon and the version floor took the local time. They now take the nodes', in both directions; see [K77](k77-operator-clock-in-backup-and-restore.md), which has the cost, and the later fix for nodes of earlier releases.

**Test.** `TestClockOffsetFollowsMajorityOfNodes`, `TestRestoreRuns/clock_offset`.
