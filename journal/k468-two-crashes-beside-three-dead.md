# K468: two crashes beside three dead replicas (open)

**Found by** an independent model-run test that compared the planner with that of `cc1d362a`, over 1,000 sequences of faults in 13 layouts.

**How it shows.** Three of seven replicas die in turn, and one of them keeps a vote. Two others then crash and reboot at once. The shards wait, where `cc1d362a` served after 6 s. After SIGTERM they serve.

**Cause.** It is a cost of [the fix for K448](k448-two-recoveries-in-reduced-table.md), which makes two recoveries in a reduced table intersect. By the tester's reasoning, serving in this table would reopen that lost write. That was not proved, and no fix was tried.
The fix stays, since a lost write is worse than a wait.

**Test.** `test/knownissues/two_crashes_beside_three_dead_replicas.py`.
