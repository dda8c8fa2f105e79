# K376: keys are forgotten at once after a change from `unlimited`

**Found by** an independent model-run test of the archive.

**How it shows.** The retention is finite, then `unlimited`, then finite again. The keys of the first period are forgotten at the last change, instead of one retention later.

**Cause.** The seals of the first period stayed, and were all due at the next `Advance`.

**First attempt.** An `Advance` with a special retention discarded the seals, since the plain unlimited one also stands for clocks that disagree. That worked, but a shard that missed the unlimited period kept its seals.

**Fix.** The settings have the last revision that ended an unlimited retention. A shard that logs it, or skips past it, discards its seals. The leader logs the settings before any `Advance`.

**Cost.** One number in the map and in each shard, from version 6.

**Tests.** `TestRetentionStartsAgainAfterUnlimited`, with and without the missed period, and a mutant.
