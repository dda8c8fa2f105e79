# Jumps of all clocks

The median protected the request horizon against a minority of wrong clocks. When all clocks ran 8 hours ahead for 3 s, one `Expire` entry raised it by
8 hours, and every write was refused until then. A restore waited as long, for the backup's horizon.

The horizon must never fall, since that is what makes at-most-once independent of clocks. So it must not rise wrongly.

| Option | Result |
|---|---|
| Let the horizon fall again | A dropped outcome's request could apply twice |
| Refuse only the ranges of timestamps whose outcomes were dropped | Safe, but moves the outage to the time that the clocks had shown, and changes the snapshot format |
| Expire by elapsed monotonic time alone | After a true correction of 8 hours, outcomes would stay that long and fill the memory |
| Believe a jump only once it has lasted | Chosen: for the retention before expiry follows it, and for 10 s before admission does |
| Raise the horizon only just past the outcomes that are dropped | Chosen too |

Each has a mutant, and a test that only it passes:

- The delay alone makes a brief jump leave no trace. No outcome expires early, and no request ID from the future is accepted, so a restore has nothing to wait for.
- The lower horizon alone covers a jump of any length while the clients' clocks are right. Outcomes expire early, but writes work as soon as the clocks are back.

A node that boots with a wrong clock has no earlier reading, so its first expiry waits a minute. Jumps are doubted in both directions: if a jump back were
believed at once, its end would look like a jump forward and refuse writes for 10 s.

**Costs.** A true correction by more than 10 minutes refuses writes for 10 s, and keeps outcomes for up to twice the retention.

**Limits.** If the clients' clocks jump too, and for more than 10 s or at a boot, request IDs from the future are stored, and a restore of a backup that has them waits for
their time. If such a jump outlasts the retention, the horizon follows those IDs, and IDs with the true time are refused until it has come.

A search for other uses of the wall clock found the limiter of repeated log messages, which would have hidden errors for 8 hours.
