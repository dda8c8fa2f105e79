# An old disk loses writes after a truthful `trust-disks` (open)

**Found by** an independent model-run test of the [fix for old disks](k2-old-disks.md). Commit 6a4e5e2 has it too.

n1 moves to a second machine beside two dead nodes, the operator vouches for it, and later the old disk returns to the first machine while the other two are silent. The writes are lost.
No running node has seen the second machine, so all three have exactly the state of a process restart beside two dead voters, which must serve. The runbook now has the former machine rebooted first, which clears its marker.

Two ways around that were considered, and not built:

- A marker that expires. Any long stop of a process beside a dead minority would then need the operator.
- `trust-disks` refuses a disk that has changed machines. A move beside dead voters is when it is needed most, so it would need an override, which is the same word of the operator.
