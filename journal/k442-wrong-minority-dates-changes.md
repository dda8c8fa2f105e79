# K442: one slow clock dated changes in a closed period

**Found by** an independent model-run test of the record under wrong clocks.

**How it showed.** Two of five nodes were dead, and a third rebooted with its clock 20 minutes slow. Its writes were dated inside a period that had been listed as final, so they were in neither of two adjacent statements.

**Cause.** A leader keeps its own clock within bounds that contain a right one. With a bare majority answering, those span all the clocks, and a restart loses the narrower bounds from before. So the leader's clock decided alone.
Apply takes a step back of over 10 minutes for a correction of most clocks, and [reopens the periods](k314-closed-periods.md). A fast leader could likewise close a period that had not ended, which the correction then reopened.

| Option | Verdict |
|---|---|
| The median of the clocks that answer | Two wrong clocks of five are a majority of three |
| Step back by at most 10 minutes per entry | Two entries would pass the limit, and a period over 10 minutes old is closed without an entry |
| Refuse writes while the bounds are wide | An outage beside a healthy quorum, for the sake of a timestamp |
| **Move away from the logged time only as far as the bounds prove** | Chosen. It changes no rule of apply |

**Fix** (`shard/history.go`). A change's time is not below the shard's logged time unless the upper bound is, and not over 5 minutes above the lower bound unless the logged time is.
A new leader with wide bounds first applies its predecessors' entries, since the last may be a `ClosePeriod`. An `end_time` counts as "far ahead" only beyond the upper bound.

**Cost.** Under wide bounds a shard's changes can all get the time of the last one before, even from a leader whose clock is right, and recent periods are refused until a node returns or the clock is corrected. A write reads one more field.

**Tests.** `TestSlowMinorityDatesNoChangeInClosedPeriod`, `TestFastMinorityClosesNoFuturePeriod` and `TestSlowLeaderWaitsForTheTimeOfItsPredecessor`, each with a mutant.
