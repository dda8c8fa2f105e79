# K347: a shorter `history_retention` frees nothing for a whole new retention

**Found** by an independent model-run test of history.

**How it showed.** Changes that were 35 s old expired 20.1 s after `history_retention` went from `720h` to `20s`. A cluster whose disks fill in its first hours could free nothing for hours.

**Cause.** Only a seal dates records by the shard's clock, and seals were a 64th of the earlier retention apart: 11 hours at `720h`. The first seal after the command made all records since the last one look new.

**Options.** The times in the records or files come from wall clocks, which must not end a retention. A date in each `FreezeHistory` would leave the tail undated.

**Fix.** From protocol version 6 on, a shard with new records adds a seal every 5 s. It removes a seal once the interval between its neighbors is within an eighth of their age and a 64th of the retention.
So each record's age is known to within an eighth, and a shard has fewer than 400 seals.

**Cost.** A shard that gets writes logs an `Advance` every 5 s, where it logged one a minute. Records from before the upgrade keep their coarse seals.

**Tests.** `TestShorterHistoryRetentionActsAtOnce` and `TestShorterRetentionFindsOldRecordsWithFewSeals`.
