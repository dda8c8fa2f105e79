# K347: a node that the archive had filled never deleted its expired files

**Found** by an independent model-run test of the archive. [The shorter retention](k347-shorter-history-retention.md) was the other half of this bug.

**How it showed.** History filled the 400 MiB disk of n1. After `history_retention=1s` every other node deleted its files, but n1 kept 102 MiB and stayed limited.

**Cause.** A node learned of an expiry only from the log. A limited member is sent no log once the shard has grown. After `rebuild_delay` it has no replica, and it was never released, since the map still assigned it.

**Options.**

| Option | Result |
|---|---|
| Release a limited former member as a whole | It fetches its unexpired files again, for hours. A node just above its limit, without room for the state, still keeps them |
| Send a limited member the log if its files would shrink | It needs room for the entries or a state copy before it frees any, and may be short of memory |
| One query by name for both cases | A member would also delete the inputs of merges, and a salvage from its disk would lose retained outcomes |
| **The expiry for members, and a query by name for former members** | Chosen. A former member has no descriptors after a restart, so only names identify its files |

**Fix,** from protocol version 6. A limited member that is behind asks the leader for the oldest retained tail of each kind, and for the horizon of outcomes. Its inventory omits the older files, so they are deleted, count as neither listed nor missing, and no longer raise its disk limit.
A former member deletes the files that a confirmed leader no longer needs. `filesync/obsolete_files.go` has the argument. A former member without the whole archive now also sends `ReleaseRequest`, without a catalog, and is no keeper.

**Cost.** Up to 8 KiB per shard and former member every second, and every 4 s after the first 15. A shard that is salvaged from a limited member's disk alone lists expired files that it lacks, until it expires them itself or an operator drops them.

**What remains.** A limited member that has restarted keeps the files of tasks that it never saw in its catalog, until it has caught up. They are at most its merge reserve. A member without any state deletes nothing until it has a state, or has been replaced.

**Tests.** `files_expiry_test.go` in package engine, with three mutants. The script passes with a former member, with a member, and as its control.
