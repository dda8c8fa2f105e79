# K454: a wrong minority dated changes while no other node answered

**Found by** an independent model-run test of [the fix of K442](k442-wrong-minority-dates-changes.md).

**How it showed.** Three of seven clocks were 20 minutes slow, and the other four nodes died. The shards on the three kept serving, and dated their changes in a closed period.

**Cause.** A time may fall behind the logged one as far as the upper bound proves. That bound proves nothing if only a minority answers, yet it replaced the one from when most nodes answered.

**Fix** (`engine/wall_time.go`). While only a minority answers, the bounds for changes and periods include those earlier ones. Holds and retention keep their own bounds. Right clocks lose nothing, since both bounds then agree.

**What remains.** A process that has never reached most nodes has no earlier bounds.

**Test.** `TestIsolatedWrongMinorityKeepsPeriodsClosed`, with a mutant.
