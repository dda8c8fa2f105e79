# A death during the version raise ended the rollback

**Found by** an independent model-run test of the documented limits. n5 died at the request to require the new version. The cluster stayed at version 2, but the old binary refused the other nodes' directories.

**Cause.** The raise is a two-phase commit without an abort: nothing undid the nodes' records.

**Fix.** A node requires a version only for the successor of the map that it has, which the request names. After a failure the leader commits a successor with the old version.
The system shard admits one successor, so a node that adopts it knows that this raise cannot commit, and lowers its manifest. If the leader dies, its successor does that, or any waiting node after 30 s.

| Rejected option | Why |
|---|---|
| Finish the raise without the dead node | It ends the rollback too, and that node could receive new entries before its manifest excludes the old binary |
| A message that releases the record | A delayed one would release the record of the next attempt |

**Test.** `TestDeathDuringRaiseKeepsRollback`, with the released binary. No test covers the death of the leader.

**Cost.** A failed raise costs a version of the map, so the retries back off to a minute. A raise by a released leader names no map, and stays irreversible.
