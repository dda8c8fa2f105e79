# K203: a member that was removed and added again refused every state copy

**Found by** simulator seed 7550985, the only failure among 620,000 seeds on the core of 8d0c555. It fails in the same way on dedad21.

**How it showed.** No progress for 30 s after the faults ended. The table gave one vote each to n1 and n2, with W = 2. A leader existed, every replica was recovering, and three were empty.

**Cause.** The faults were within the promises, and no write was lost. n1 had been removed at index 12 and added again. It returned with one old disk, heard of that removal from another removed member, and kept only a tombstone.
n4 was elected with the whole log, but knew only index 8 to be committed. So its state copy was at index 8, which n1 took for a delayed duplicate from before its removal. n4 could apply no more without a commit, and commit nothing without n1.
The two other empty members had no votes, and refused their copies for the same reason.

**Fix.** A replica installs a copy from before its tombstone if a current leader of a later term than the tombstone's sends it. That leader had the removal in its log when it was elected, so it has added the replica again.
A leader of the tombstone's own term has applied the removal, so its earlier copies are still duplicates. The tombstone stays, so the replica reports no earlier position, and it counts as lost until it has recovered.
No message changes, and the leader may run an earlier release.

**Not chosen.** The replica could report its tombstone, so that the leader commits through it. That needs a new message, and the commit index would have a second source.

**Wrong guess.** That the forced table of two voters had lost more than it may. Only n1 lost data, and n2 had every entry.

**Tests.** `replica/tombstone_test.go` and two mutants. The seed passed after the fix; its test was removed once later schedules no longer reached the case. It was not tried on real processes.

**Cost.** None found.
