# K341: a tail grows too large for a file, and stops its shard for good

**Found** by a model-run review of the design, and by independent model-run tests of history and of the archive.

**How it showed.** 6,000 holds expired on a key with a value of 64 KiB, and added 375 MiB of history. Or 6.5 million keyed `Delete`s arrived while every disk was at its limit, and added 250 MB of outcomes.
That tail was frozen whole, and every build of its file failed at the format's limit of 256 MiB. The shard refused writes, also after a restart. Nodes with a `memory-limit` of 1 GiB reached 3.2 GiB, and nothing was logged.

**Cause.** The limit of a tail refused only new data. Deletes, closings, expiries and refunds were exempt without any bound, nothing could divide a frozen tail, and the error of a build was discarded.

**Options.**

| Option | Why not |
|---|---|
| A step that leaves a key unchanged records no value | A consumer of the feed would take the key for missing |
| A `Freeze` takes only a prefix | A shard that is stuck already would need a second mechanism |
| Divide the outcomes at an offset | A hold and its closing must expire together, so they must reach one file |
| Freeze both tails again, and take a prefix of that | A record could then join a frozen tail that a check in the log has already searched |

**Fix.**

- The exempt entries get a reserve, up to twice the limit. Beyond it a leader refuses the `Delete`, `UpdateAccount`, `Capture`, `Void`, cancellation, `Finish` or write-off that would add a record, and defers expiries and refunds.
  It counts each unapplied entry with the size of the key's value, since thousands of voids can be in flight. Resends still get their outcome.
- From protocol version 6 on, a leader logs `SplitFrozenTail` for a frozen tail of over 1.5 times the limit, and starts no task before that. The newer records return to the tail, and the records of one hash stay together.
  A shard that an earlier release has stopped recovers in the same way, once the cluster is at version 6.
- A node logs each failed build, and counts failed jobs in `wqkv_archive_failed_jobs_total`. `wqkv status` lists the shards with two failed tasks in a row.

**Cost.** While no file can be saved, deletes and the closing of holds stop after 64 MiB of records, where they used to exhaust the memory.
A split of outcomes copies the whole tail on the leader's event loop. That needs a tail of over 48 MiB, so it follows only a long outage of the archive. A `Delete` or a closing compares two more sizes.

**Tests.** `oversized_tails_test.go` in package `engine`, and `TestSplitKeepsAHoldWithItsClosingAndNoLaterRecord`. The simulator bounds both tails and each frozen tail that becomes a file.
