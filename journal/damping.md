# One damper

## Problem

Five mechanisms limited flapping, each with its own doubling, bound and reset: probations after a sustained fault, a short one, a tail fault that followed the leadership and a fault of readiness,
and the limit of 4 changes per shard. They had 10 constants, and `status` showed none of them. A node that was slow twice and then wiped failed `/startupz` for 276 s while it was called healthy.

## Design

`damping.Damper` is the only one. Each change adds a penalty of one for 5 minutes, up to 4.

| Owner | Change | Effect of the penalty |
|---|---|---|
| A node, at each peer | The end of a probation after a sustained fault or a verdict of slow, but not after a shutdown | Doubles its probation of 16 s, and that of 2 s after a short fault |
| A node's readiness | A return to the pool | Doubles its probation of 2 s |
| A shard's leadership | A handover straight back to the leader that was replaced | Doubles the wait of 10 s, which was fixed |
| A shard's table | A reweight or a replacement that no operator caused | At 4, only changes that restore a rule or a fast quorum are admitted |

The return adds the penalty, not the fault, so a fault during a probation only restarts it. The table keeps the list of intended members that were replaced. Only their joins wait, which replaces two flags.

**BGP's gradual decay was rejected by arithmetic, without building it.** A fault and its recovery are two changes, and a second fault must be answered at once, so at least three must be admitted in a burst.
With at most 4 in any 5 minutes, a linear decay then admits one change per 150 s, or per 300 s for a burst of four. A shard with three substitutes would be restored after 10 minutes at best, and an
exponential decay is no better than a step, since it never forgets. A penalty that ends in one step admits the most that the limit allows.

## Results

Real monitors and planners in virtual time.

| | Before | After |
|---|---|---|
| Constants of damping | 10 | 3, and the interval of the removal notice |
| Lines of the probations, the readiness judge, the history and the damper | 355 | 387, with the 42 that record suppressions |
| One random node after another slow for 1 to 7 s, 5 replicas, 30 seeds of 15 minutes: seeds with 5 changes in 5 minutes | 2 | 0 |
| The same at 6 replicas | 0 | 0 |
| Last action after 90 s of overlapping faults, 70 seeds: median; seeds over 330 s | 282 s; 3 | 318 s; 14 |
| Handovers per shard of a node that queues only while it leads, with no CPU figure | 1, after an election | 0, and no election |

The slower settling is the price of the second row. A node whose own fault was over 5 minutes old used to return however often the shard had changed since.

**Settling in 3 minutes contradicts the limit.** A node fails, regains its vote after 16 s, and fails again: three changes. A third failure would be a fifth change, which restores the margin and cannot be refused,
so the fourth must wait until the first is 5 minutes old. `TestRandomFaultsEndInIntendedState` therefore keeps 5.5 minutes.

**Queueing.** The 5-minute probation hid a wrong verdict. A queue raises even the fastest frame's delay, and late or lost packets do not, which is CoDel's test. A node whose links all have such a standing delay of 3 ms,
beyond the median node's, is now excused 48 ms of late frames, like one that is busy. Without that rule the damper alone let its leaders return 4 times in 5 minutes. Lateness that follows the leadership and is not excused still costs that.

**The wiped node** awaited every replica that the map gives it, because the notices of its removal were on the lost disk. A leader now repeats the notice to a replaced member each second. Ending the
suppression at a restart was rejected: a node that crashes repeatedly would evade the limit.

## Returns that delayed each other

Seeds 160, 173 and 192 of `checkRandomFaults` did not reach the intended state 5.5 minutes after the last fault. Each had a shard with three to five replaced members.
They returned one at a time, and each return added a penalty, so the fourth or fifth, or the move of the extra vote after them, waited for a second period of 5 minutes.

| Option | Result |
|---|---|
| No penalty for a return | Breaks the limit of 4 changes, which the other tests count |
| **All members that may return join together, and their substitutes leave in one table** | One penalty for any number. Chosen |

**Failed attempt.** A leader that the combined table removes first handed over to any healthy voter, as for a single move. In seed 192 every voter was a substitute, and two of them passed the shard back and forth every 50 ms.
It now hands over only to an intended voter, and otherwise removes itself, which the protocol allows.

With that alone, 3 of the first 1,000 seeds still failed, for two more reasons.

- In seed 667, a member whose fault was old needed room for one change and the others for two, so they returned apart after all. A return now needs the room that any member returning with it needs.
- In seeds 606 and 659, the shard went to its preferred leader just before the last member's return. That leader had been away, and dated the changes that it had missed at its own return.
  The handover already waited for a suppressed return; it now also waits for one that only a probation or the budget delays.

Then 1 of about 2,350 failed, seed 441: a substitute that was leaving handed over to a member that had just returned, with the same effect. It now hands over to the intended member that has been in the table longest.

**Cost.** Such a shard sends several state copies at once, as it already did to replace several slow members.
