# Seed 318643: tails beyond the oracle's bound

**Found by** the simulator, on `70810a81`. A shard's tails of outcomes reached 24,585 bytes, where the oracle of [K341](k341-oversized-tails.md) allowed 24,576 for a limit of 2 KiB.

**The trace.** The shard had no leader for 3 s. Its new leader appended 915 waiting writes in its first iteration. Of those, 632 were past their timeout 1 ms later, which freed their part of the limit of 1,000 pending requests for further writes.
The first commit came after 38 ms, with 1,643 entries. Their records took the tails to 25 KB. The leader then refused new data, and the splits and files had emptied the tails 400 entries later.

**Verdict: the oracle was wrong.** A leader judges a write by its applied tail, so the unapplied entries exceed the limit by design. The oracle allowed a fixed 8 KiB for them, which is a few hundred entries.
A leader's own bound is about twice its limit on pending requests: a proposal keeps its part of that limit until 2 s after its arrival, and the leader stops proposing once a commit is 1 s late.
By that estimate, the defaults allow 82,000 entries, or a few MiB of outcomes beside a limit of 32 MiB. To count the unapplied entries at their largest size would refuse writes whose tail has room, just after an outage, and save no memory that matters.

**The change.** The bound is the same. The oracle now measures the outcomes of the entries that were appended behind more than 256 uncommitted ones, and leaves only those out, until the tails have shrunk below their size.
A run without such a backlog is checked exactly as before, and so is the history in every run. With that change the seed passes on `70810a81`, where 19,712 of its 25,549 bytes are of the burst. On later commits it takes another course.

**A review** confirmed the verdict, but found the exception too wide: a leader that ignored a full tail behind a backlog would have passed with any size. An entry is now left out only if the committed tail had room when it was appended,
and the backlog was at most twice the limit on pending requests. Every byte that leaves the tails reduces the exception. The seed still passes on `70810a81`.

**A second review** ran the 3,200 seeds from 10,000 whose remainder by 40 is 21 or 31. The limit is 2 KiB in 917 of them, and none of those fails. One, 16231, needs the exception: 20,525 of its 25,330 bytes are of a burst.
A leader that ignores a full tail fails 3 of the first 128 such seeds, and would fail 2 more without the exception, one of them 16231. `limit_ignores_full_tail` catches it in a scripted test.
The overshoot needs no fix: a record has about 60 bytes at most, and the limit on pending requests is the node's, so all its shards together exceed their limits by a few MiB. A split divides such a tail before it becomes a file.
