# K203: a simulated shard stays in recovery (open)

**Found by** simulator seed 7550985, the only failure among 620,000 seeds on the core of 8d0c555. It fails in the same way on dedad21.

**How it shows.** No progress for 30 s after the faults end. The shard's committed table gives one vote each to two members, and both are needed for a write. One of them and two members without a vote are empty.
A leader exists, and every replica is still recovering. The run ends before the final check of the history.

**Cause.** Not diagnosed, and no fix was tried. It is not known whether the faults exceed the promises, or whether real processes show it.

**Test.** `test/knownissues/simulated_shard_stays_in_recovery.py`, expected to fail.
