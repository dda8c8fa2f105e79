# Shards stopped after a power loss although every voter had returned

**Found by** an independent model-run test of the [fix for old disks](k2-old-disks.md), which caused it: with all disks unverified, one coordinator needed a flushed reply from every voter.

**A cut link after a power loss.** With all five nodes back, an election needs every vote. If n1 had the longest log and did not reach n2, it could not win and refused everyone else: 2 of 10 shards stopped.
Now a voter that waits for a silent one attaches the missing entries to its refusal of a pre-vote. The candidate takes them only if they extend its log. Truncating for a voter, or a state copy from one, was not attempted,
so the wait remains if every member that reaches all voters has a conflicting or compacted tail.

**A stalled disk after a power loss.** Its vote needs a flush, so it blocked like a dead voter, as did one that could not store a state copy. I had taken that for the necessary cost, and changed a test to fit.
But such a voter knows what its disk has. After 1 s it now also sends each reply unflushed, which needs version 4. If every voter that did not accept is *observed* in that way, rule C allows for one old disk, as it did before:
thresholds are still reached by flushed replies alone, and no write can hide, since every voter has replied. Two limits were found on paper:

- A leader forgets its observations when any member restarts. The observed voter may since have elected another leader with two members that then forgot it.
- Only a voter that is itself unverified or has lost state is observed. Any other could answer reads together with two replaced processes. So two reboots beside a stalled voter that did not reboot still wait.

**Open.** A second independent model-run test found two remainders beside a stalled disk. At version 3 all 32 keys stop, and none with commit 6a4e5e2.
With a cut link between two other voters as well, 15 to 17 stop at version 4, and 8 or 9 with that commit. The cause of the second was not investigated.

**Tests.** `replica/log_sharing_test.go` and `observation_test.go`, six mutants, and two faults of the simulator. On real processes all 32 keys accept writes in both cases.

**Cost.** A recovering replica whose flush is overdue sends its replies twice.
