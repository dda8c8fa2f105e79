# K51: a resumed restore kept rows that had failed their checksum

**Found by** an independent model-run test of backups.

**How it showed.** `/backups/latest` moved to a newer backup during a restore. The run failed and asked for a repeat, which reported `restored` with 39 balances of the other backup.

**Cause.** The second read of a file sent its parts before it compared the checksum. The repeat's create-only writes were rejected, and the count of conflicts was discarded.

**Fix.** The verification records the running SHA-256 at the end of each part, and the second read compares it before it sends the part. The directory's links are resolved once.
A conflict, which now only an older tool's run can leave, fails the restore. Failing on conflicts alone would miss extra keys, records and tombstones; those that an older tool has already written stay undetected.

`os.Root` was considered for the directory, and dropped: it refuses shard files that are links to other directories, which restore today.

**Tests.** `TestRestoreReadsOnlyVerifiedParts`, `TestRestoreIgnoresMovedSymbolicLink`, `TestRestoreRuns/wrong_value_from_an_earlier_run`.

**Cost.** 32 bytes of memory per part.
