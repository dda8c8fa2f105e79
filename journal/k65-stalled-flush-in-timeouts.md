# K65: the age of a stalled flush entered the timeouts

**Found by** independent model-run tests of the replication core, and a model-run design review.

**Symptoms.**
- With one node dead, one disk stalled for 25 s and two restarts, 9 of 16 shards had no leader for over 20 s, and 4 none after 60 s.
- A leader whose only reachable quorum included a stalled disk kept its shards, beside three connected, healthy voters.
- With a majority of the disks stalled, no write expired. Up to 41,000 abandoned requests per node made it refuse reads.

**Cause.** The predicted write latency includes the age of each member's flush in flight, and timeouts add two to eight times that. They grew faster than time passed.
Campaign timers were absolute, so nothing shortened them afterwards. A leader stepped down only for members that were Down, and a stalled disk is only Slow.

**Fix.**
- The prediction is limited to 1 s (`replica/latency_limit.go`), which bounds every timeout that uses it.
- The limit quadruples, up to 64 s, when slow members have answered too late for it: a commit took twice the limit, or a replica that lost a term wins another pre-vote. A stall does neither.
- When the prediction falls below 1 s, the limit is reset and a running campaign timer is shortened.
- A member whose flush outlasts the recovery timeout by 4 s is left out of the prediction, if rule C can do without it. For shorter flushes, see [K125](k125-slow-voter-prolongs-restart.md).
- A leader steps down if its commits need a member beyond the limit, and the links that its peers report allow another member a quorum without it (`planner/alternative_leader.go`).
  That includes a leader whose own disk has stalled beside restarted followers: it is never silent to itself, so rule C never applied.

**Failed attempts.**
- Stepping down whenever the members without a stalled disk have the threshold. A leader cannot tell dead members from cut ones that way. With two dead and one disk at 8 s, three candidates
  deposed each other for over 3 virtual minutes, where the old code committed in 8 s. Excluding members that no peer reaches still failed when only the slow node reached one. Hence the links.
- Raising the limit when a vote or a commit times out. A stall causes that too: on real processes, 1,859 requests were still pending 15 s after their client had exited.
- Leaving the stalled member out only of a quorum that has the threshold without it. Followers believe restarted peers to be recovering, and so chose a minimal quorum with the stalled disk.

**Rejected.** A step-down after a fixed time without a commit. It would also end the wait of rule C, and cancel a long state copy that the quorum needs.

**Tests.** `engine/stalled_disk_test.go`, with five mutants in `mutants_progress_test.go`.

**Cost.** When a needed quorum's flushes suddenly take many seconds, its first writes end as `unknown` after 6 s, until a commit has raised the limit.
With flushes of 8 s on all disks and no leader, the first write took 41 virtual seconds, and 33 before.
