# K126: `node replace` waited on suppressed changes

**Found** by an independent model-run test of the core. After three short faults with `--rebuild-delay 3s`, the command exceeded 90 s in 4 of 4 runs, and took 288 s in the one that was left running.

**Cause.** The limit on table changes exempted a join only while the table had a draining member. A substitute had taken that member's replica while the new node was down.
A replica that has missed tables takes every absent member for one that left after a fault, so the new node's join counted as a return.

**Fix.** For 5 minutes after the map assigns a node to a shard, its join is exempt. A process that starts while an earlier member of the shard is draining exempts all members for that long.
An exemption for as long as a node is draining was rejected: a drained node that is never removed would end the damping for good.
If a return is suppressed all the same, the command no longer waits for it, and says so.

**Test.** `TestChangeLimitDelaysNoInterruptedReplacement`. **Cost:** a new node that flaps in its first 5 minutes can cause more than four changes; its probation still spaces them.

**Not reproduced.** One `node remove` stalled for 150 s under continuous forced reweights, on a leader of the previous release. A reweight from a stale list dropped a joining member there
([K96](k96-reweight-dropped-a-member.md)), which may explain it.
