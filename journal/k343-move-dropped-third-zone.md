# K343: a move removed a shard's only replica in its third zone

**Found by** an independent model-run test of the core.

**Symptom.** Twelve nodes in three zones had five replicas. Six nodes turned slow, and one of the third zone restarted while the replicas moved. Some shards ended with three replicas in one zone and two in another, and stopped when the first failed.

**Cause.** The zone rule applied only to a table that spans three zones, so removing the last member of the third satisfied it. While too few members were ready for the surplus one to leave, that was the only feasible step.

The spread had a second gap, found while reading it. It limited only the replicas per zone. Six replicas in zones of 3, 2 and 1 have a limit of three, so the member of the third zone got a substitute in the second.

**Fix.** If the current table and the intended one both survive the loss of any zone, so must the table of each step of a move, however few zones it spans. The move waits until its surplus member can leave. A substitute must also keep three zones, if the map has them.

| Option | Verdict |
|---|---|
| Repair a bad spread afterwards | Rejected on paper: the shard depends on one zone until the copy ends |
| Admit no surplus member to a full zone | Not enough: members recover and fail between the join and the leave |
| Exempt a member that is down | That is the bug's own case: the member was restarting |

**Cost.** A shard can keep a surplus member for longer. In zones of 3, 2 and 1 replicas, the last one is rebuilt only in a zone other than the first two, as with even zones. `node remove` and `node replace` change the map, and are not delayed. Nothing is on the request path.

**Tests.** `TestOnlyMemberOfThirdZoneDoesNotLeave` and `TestSlowMemberOfThirdZoneGetsNoSubstituteInSecond` fail without the fix. The planner's harness now checks the zones of every proposal. A replay of the whole schedule in that harness did not show the bug, since its members are ready whenever they run.
