# K204: an observed voter recovered without the entries that supersede two processes

**Found by** a model-run reading of the [rule for observed voters](k127-power-loss-with-all-voters-up.md), and shown by a scripted schedule. It was not tried on real processes.

**How it showed.** n5 has rebooted, and knows that its recovery entry is committed, but its flush of that entry is slow. n2 and n3 are paused and replaced by clones. n5 misses their recovery entries, replies once, and is cut off.
The leader has observed it, so the clones recover and a write commits. Then the flush of n5 ends, and with it its recovery. The first n2 and n3 resume and form a quorum with n5: a stale read.

**Cause.** The rule assumed that an observed voter stays unverified until it has stored those entries. That holds only if its own recovery entry follows them.

**Fix.** An observation counts only if the voter's recovery entry is the term's newest, or it has none. If a late commit needs any other, the leader names the newest entry as that voter's, and observes it again.
A follower takes the highest index that its leader names. No message format changes. An earlier release keeps the first index, but it runs only below version 4, where no replaced process is detected.

**Rejected.** To move all recoveries behind every new incarnation. With n4 dead, a reboot of n3 would then keep n5 from ending a recovery whose entry is committed, and the shard would wait for the operator. That is a mutant.

**Tests.** `TestObservedVoterCompletesNoQuorumWithReplacedProcesses` cuts n5 off at each tick, and `TestRebootDoesNotPostponeCommittedRecoveryOfAnotherMember`. Four mutants.

**Cost.** Such a commit needs the voter to answer once more, 300 ms or later after it began. Rule C waits for the recovery timeout anyway.
