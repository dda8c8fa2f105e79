# K523: one fast clock left `retained_since` a year ahead

**Found by** an independent model-run test of [the fix of K521](k521-slow-clock-dates-start-of-history.md), which caused it.

**How it showed.** History was off, two of five nodes were dead, and a third rebooted with its clock a year fast. After `settings set history_retention=720h`, the shard that it led reported a `retained_since` a year ahead, also after the clock's correction and the return of the nodes.
No statement was wrong, but each would have been marked as incomplete for a year.

**Cause.** A leader starts history at the latest time that may be right, and `retained_since` never falls.

**Fix** (`server/admin_settings.go`). The call that turns history on gets `failed_precondition` if any leader could take a time over a minute ahead.
K521 rejected a refusal because the receiving node can have narrower bounds than a leader. This check uses the bound of the present readings alone, which is what a rebooted leader has. K521's rule still decides the time, so no answer depends on the check.

**Cost.** History cannot be turned on while so many nodes are down that one fast clock sets that bound.

**What remains.** A shard that has no leader during the command, and gets one in that situation, still starts its history in the future. To lower `retained_since` later would change a rule of apply.

**Test.** `TestFastClockBesideDeadNodesRefusesHistoryStart` checks the bounds. The call was checked on processes with an offset clock.
