# The archive in a shard's state: the tail, checks and expiry

[archive-files.md](archive-files.md) has the files. This entry has what every replica applies: `outcome/{tail,archive,check,retention}.go`.

## The tail

A keyed write may cost a tenth more than before, and files and filters add about 3.5 µs on six replicas. So the structure that takes each new outcome had to become cheaper than the table that it replaces.
That table was built for a day of keys: it copies a segment on every few insertions to waste no capacity, and scans a segment on a false positive of its Bloom filter. A tail has about 24,000 records, so its memory hardly matters.

One miss and one insertion, in 48 tails that are emptied at 24,000 records; 10 million operations, three alternating runs. The machine had more runnable threads than cores, so only the order is reliable.

| Structure | ns | Allocated bytes per record | A view costs |
|---|---|---|---|
| Go map from identity to outcome | 935, 961, 1,035 | 181 | A copy of the map |
| Log of 16 KiB chunks, and a Go map from hash to offset | 642, 644, 712 | 94 | A header per chunk |
| **That log, and linear probing with 8-byte slots** | 406, 577, 593 | 66 | The same |
| The same, with the index sized like the last tail's | 454, 531, 547 | 56 | The same |

Sizing the index in advance gained nothing measurable, and would keep 256 KiB in a shard that has become idle.
`BenchmarkKeyedApply` times a whole `Apply`, with each `Freeze` and `AddFile`: **1,696 to 2,183 ns and 79 allocated bytes, against 3,272 to 3,732 ns and 457 bytes with the table** at 10 million keys, in the same runs.
The largest part left, 22%, is the cache miss in the index. A record takes 66 bytes of memory instead of under 56, until its file exists.

The summary that a replica compares with a file's costs 51 to 65 ns per record. It is computed on first use, so a job can do it off the event loop.

## Checks

The check sits between the long header and the key, where `cutHeader` skips it. So every function that peeks into an entry works unchanged, and `Command` does not grow. A suffix would need a trailing length, because several kinds end in optional fields.
A check does not name the hashes that it covers, which saves 8 bytes per entry. That is safe because a secret or an unkeyed record that arrives after the check cannot be in a tail that was frozen before it.

An upgraded shard looks up each write's unkeyed identity too, since a record does not say whether its key had a secret. At first its checks therefore had two hashes, for good: twice the probes, and eight reads instead of four.
But an unkeyed fingerprint has 32 bits, so the tail now notes whether it has seen one. Cancellations had no fingerprint, so one `Resolve` would have had the same effect after every restore; from version 5 they have that of their request.
A cancellation from version 4 still costs its shard the second hash.

## Expiry

A record's time is the later of its timestamp and the wall time of its `Freeze`. For a write with `first_sent_at` that settles safety: the horizon is above every removed timestamp, whatever the clocks did.
Clocks can still expire a record early, put the horizon in the future, which refuses every new write, or misdate a write without `first_sent_at` whose caller names a time later.

| Option | Why not |
|---|---|
| Expire before the wall time less the retention | One jump forward deletes the whole archive and refuses all keyed writes. One `Freeze` by slow clocks is expired at once, and `Resolve` then cancels its writes |
| Times on the shard's clock | Backups and dropped files need wall times, and that clock omits outages |
| Times that only rise | One fast reading dates all later records in the future |
| Generations, as in the table, with deferred ones and an open horizon | A record in a file has no generation. The exceptions existed because memory had to be freed while the clocks disagreed, and files can wait |
| **Seals: expire up to a wall time that was noted a retention ago on the shard's clock** | |

Three small rules make a seal safe. A `Freeze` dates its records after every pending seal. Each `Advance` lowers the seals that are ahead of the present reading. A seal that has fallen over a quarter of the retention behind is discarded.
So an expiry needs two readings, a retention apart, that agree. The old rule took the later of two readings for `Resolve` and the earlier for writes, so one slow reading could let a resend with an added `first_sent_at` apply twice.

The price is disk space. Nothing expires while the clocks disagree, an outage of over a quarter of the retention costs one more retention, and so does a restore, an upgrade, or a change from `unlimited`, under which no seal is logged.
A record stays for at least the retention plus the 10 minutes that a caller's clock may lead, so that the horizon, which includes that lead, never refuses a write that is within its retention.

Two faults remain. Clocks that are all behind for a whole retention misdate a write without `first_sent_at`, and clocks that are all ahead for a whole retention leave a horizon in the future. A cluster that never sees the true time cannot tell either.
Dropping a file that fast clocks have dated also leaves a horizon in the future.

## Holds

A capture's record is written when its transfer settles, which may be several tails after its hold's. `Freeze` copies the hold's record into each new tail meanwhile, and those bytes do not count toward the tail's size: with a tiny limit they would be frozen forever.
Merges keep every copy, so each check of that hold had them all: 500 records after 500 tails, and about 700 KB per repeated `Capture` after a day at the merchant's rate of tails (computed). A check now omits repeats.
The copies still cost disk space and reads. Dropping them in a merge would end the comparison of a merged file's sum with its inputs'.

`DropFile` can take the closing and leave an older copy of the hold. A repeated `Capture` was then rejected as `hold_not_found`, although it had paid. The first fix answered `expired` whenever any horizon covered the hold,
and the property test of transfers found that a restore then changed a final `hold_not_found`. Only the horizon of removed records counts now.

## The table of version 4

It cannot stay in memory until it expires, because `unlimited` must forget nothing more. Each `Freeze` takes its last segments, whose hashes share low bits and so are spread evenly over the file.
That puts old records into newer files than some records of version 5. So a write first moves the records with its hash out of the table, which keeps the order of each hash, and a hold with its closing.

## Tests

`TestArchivedStoreAnswersAsOneThatNeverFreezes` applies one log to two stores, from version 3, 4 or 5, with real files, merges, late and repeated entries, delayed checks and reloads: 150 seeds with about 5,000 merges and 440 stale checks.
`TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely` adds expiry, changes of the retention, dropped files, restores and wrong clocks. One mutant survived the first: a hold with a request ID needs its check only after a restore, so it has a test of its own.

Moving the table to `kv/legacy` must change nothing below version 5. A throwaway program applied 571,314 random entries of versions 3 and 4, with restores, to the code before and after: all results, streams, digests and backup records were equal.
