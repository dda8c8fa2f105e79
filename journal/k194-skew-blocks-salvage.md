# A small skew can block a backup after a power loss

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** an independent model-run test of [the refusal of a backup](k156-backup-revived-overdue-hold.md#regression-a-backup-shortened-holds). Two nodes were left, with clocks 3 s apart, and a hold came due each second. `backup --salvage` failed after 60 s.

**Cause.** At every instant some hold is due by one clock and not by the other. Either clock can be the right one, so either value is a wrong answer in one of two histories that look the same: a capture after the timeout, or an early expiry.

**Fix.** A backup of format version 4 has both times. The hold's record has the longest rest of its timeout, and a *margin*: the part of that which the latest possible wall time has already used.
The restored hold expires after the longest rest. Within the margin its leader answers a `Capture` with `unavailable`, as the source does for [a hold that spans a gap](k48-outage-not-counted.md#unreachable-survivors), and a `Void` succeeds.
The margin is in the hold's state, so it outlasts checkpoints, further outages and another backup. No answer is then a guess, and the refusal at 2 s is gone.

| Rejected option | Why |
|---|---|
| A larger tolerance | It admits later captures |
| Drop the refusal at 60 s too | Nothing shortens a margin later. One clock that is hours fast would silently make every hold uncapturable, although a correction takes seconds and loses nothing |

**Tests.** `TestBackupBesideSkewedClocksRevivesNoOverdueHold`, `TestMarginOfRestoredHoldEndsCapturesOnTime`, `TestMarginOutlastsBackupAndCheckpoint`, and three mutants.
The first replaces two checks that required the refusal. `TestRetriedBackupRevivesNoOverdueHold` now requires it at protocol version 3.

**Cost.** Record kind 7 and section 27, for the holds that have a margin, and one field in memory for every hold. Without an outage, a margin can cover the allowance for drift, or the time for which the serving node has no bound on the clock. A restored hold cannot be captured in the last part of its timeout, up to the clocks' difference.
Commit `5b398fd` cannot read a backup or a checkpoint with a margin. Below protocol version 4 a backup must open in the earlier release, so it has no margins and keeps the refusal.
