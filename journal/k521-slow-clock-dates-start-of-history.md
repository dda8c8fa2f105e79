# K521: one slow clock put `retained_since` before unrecorded changes

**Found by** an independent model-run test of the settings under wrong clocks.

**How it showed.** History was off, two of five nodes were dead, and a third rebooted with its clock 20 minutes slow. After `settings set history_retention=720h`, the shards that it led reported a `retained_since` of 20 minutes earlier.
A statement for that period lacked its changes and looked complete, also after the clock's correction. A first attempt to reproduce it only restarted the processes, which inherit their bounds on the time.

**Cause.** The entry that turns history on was [dated like a change](k442-wrong-minority-dates-changes.md), which prefers an early time. `retained_since` needs an upper bound.

**Fix** (`shard/history.go`). That entry gets the latest time that may be right. The settings of a cluster's first map keep the earlier rule: no change precedes them, and the bounds can be wide while the nodes connect. No format or rule of apply changes.

| Other option | Why not |
|---|---|
| Defer the entry while the bounds are wide | It also has the other settings, and an `Advance` with a finite retention must not precede it |
| Refuse the command, as for [a dropped file](k447-admin-call-dated-by-one-clock.md) | The node that receives it can have narrower bounds than a leader |

**Cost.** With a fast clock in the same situation, `retained_since` is in the future, and the changes have that time until the bounds narrow. Before, that needed the fast node to lead, and K442 had limited it to 5 minutes. Such a statement is marked as incomplete, and so is not wrong.

**Test.** `TestSlowMinorityStartsNoHistoryBeforeUnrecordedChange`, with a mutant.
