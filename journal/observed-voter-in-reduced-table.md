# An observed voter completed a quorum in a table with few votes

**Found by** simulator seed 880291, as a stale read. The rule is also in protocol version 4.

**How it showed.** n0 was slow and had lost its vote, so four members had one each, with R = W = 3. n2 rebooted and its disk stalled. n3 and n4 were replaced by clones, which recovered with n1 and the observation of n2.
The first n3 and n4 then resumed beside n2. They passed rule C: the silent n1 and the unverified n2 have 2 votes, fewer than W.

**Cause.** The [rule for observed voters](k127-power-loss-with-all-voters-up.md) assumed that an unverified voter completes no quorum with a replaced minority. Rule C refuses one only if the silent and the unverified members have W votes, which are all members but the replaced ones.
That holds with equal votes, and in every table that tolerates the loss of any minority.

**Fix.** An observation counts only if W votes remain without the largest minority of the accepting members that are unverified or lost. No message changes.

**Rejected.** To make rule C distrust members that are not recovering, since a replaced process is one. That would stop the recovery of one rebooted node beside a dead one, which is far more common.

**Cost.** After a power loss, a shard with such a table waits for a voter whose disk is stalled, if the other voters need it under rule C. [A later fix](k448-two-recoveries-in-reduced-table.md#k357-a-power-loss-and-a-stalled-voter-in-a-reduced-table) ended that wait.

**Tests.** `TestObservationNeedsWriteVotesBesideReplacedProcesses`, with a mutant.
