# A replaced minority answered stale reads

**Found by** a model-run reading of guarantee 7 against the vote policy. Beside a slow member the planner chose the lowest R that intersects W: 2 of 4 votes at 5 replicas, 3 or 2 at 7.
Two paused voters were replaced, resumed, and reached only each other. On real processes 7 and 6 of 16 reads were stale, and none with R = 3. The tables of 6 replicas were not affected.

**Why a million seeds missed it.** The simulator admitted a second machine only while the replaced nodes had fewer than R votes. It had copied the protocol's limit, which [an earlier entry](k3-second-process.md) names, instead of the promise.
It now admits any minority, checks each planned table by enumeration, and on every 40th seed stores the old table, replaces a minority and lets it resume.

## Options

| Option | Result |
|---|---|
| Raise R only in the planner | Leaves the time until a leader has raised each stored table. A process that was paused before then keeps the low R for ever, and a leader of the earlier release lowers it again |
| Refuse such tables when they are decoded | Stored data would not open |
| Raise R only when counting | Safe for this release, but `shard show` would be wrong, and nodes of the earlier release would never use the higher R |
| **Both** (chosen) | Counting covers stored and joint tables at once, and needs no format or version. The planner's table reaches older nodes too |

Three details were not obvious.

- **Which minority.** Six replicas and a joining member are seven, and three of `1111100` would need R = 4 beside W = 3: two failures would stop reads while writes go on. The planner therefore takes f from the replica count.
  A replica counts from the table alone, which does not say who is joining, so it takes a minority of all members and stops at W. Under the default `min_write_copies` no f members have W votes, so that is enough.
- **Rule C keeps the stored R.** It lets a write proceed only if the doubtful members are no read quorum. With the raised R it would proceed beside a set that an older process still reads from. That is a mutant.
- **Lowered `min_write_copies`.** The planner applies the rule there too, so `2211111` has W = 5 and R = 6, and it skips tables whose voters are a minority. Such a minority can still commit by itself, which is what the setting trades.

An independent model-run reading found one more reader of the stored R: `backup --salvage` took two replicas for proof that it had every write. It now uses the raised threshold too.

## Cost

| Replicas, slow members | Replies per read before | After | With no slow member |
|---|---|---|---|
| 5, 1 or 2 | 2 | 3 | 3 |
| 6, 1 to 3 | 3 | 3 | 3 |
| 7, 1 | 3 | 4 | 4 |
| 7, 2 or 3 | 2 | 4 | 4 |

R is at most W, so whatever masks a slow member for writes masks it for reads. At 5 and 7 replicas, taking a vote now shrinks neither quorum; it still keeps a recovery from waiting for that member.

**Limit.** A replaced process of the earlier release with a stored low R still answers. Nothing can reach it.
