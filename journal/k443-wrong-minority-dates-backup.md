# K443: a minority of wrong clocks dated a backup or a restore

**Found by** an independent model-run test of the record under wrong clocks.

**How it showed.** With two of five clocks 5 minutes fast and one node down, a backup was dated 5 minutes ahead, and a hold that its restore lost was captured after its `expires_at`.
With two clocks 20 minutes slow and two nodes down, a restore's horizons were that early: `Resolve` answered `canceled` for a write that the old cluster had applied.

**Cause.** [Both commands](k77-operator-clock-in-backup-and-restore.md) took the median of the nodes that answered, where the nodes count a wrong minority among all. They also sampled nine nodes, so one wrong zone of three decided one run in seven.

**Fix** (`backup/cluster_clock.go`). They ask every node, and compute the same bounds as a node. A backup takes the lower and a restore the upper, which only widens the time in which writes count as lost.
If the bounds are over a second apart, the command's own clock decides when it is within them and a node agrees with it.

**Rejected.** Always the upper bound: one fast node beside two dead ones would make the restored cluster refuse new request IDs. A refusal: backups matter most in such an incident.

[K453](k453-one-slow-machine-dates-restore.md) narrowed that rule.

**What remains** is an assumption, which the manual states: while the silent nodes would decide, the command's machine does not share the error of the wrong nodes.

**Cost.** One connection per node in place of nine, and a wait of 2 s plus 5 ms per node while the silent nodes would decide.

**Test.** `TestClockOffsetFollowsMajorityOfNodes`.
