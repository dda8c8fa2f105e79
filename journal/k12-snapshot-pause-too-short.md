# K12: distance alone lowered a snapshot to `transfers`

**Found by** an independent model-run test of the documented limits.

**How it showed.** From a host 75 ms further from two of five nodes, `backup` and `export` exited with 0 and `consistency: transfers`. Up to 7 of 16 keys lacked a write that had preceded a copied one.

**Cause.** A shard's pause must last from its `Prepare` to its `Savepoint`, which is one whole round of the command. All ten attempts had the same 40 ms, whatever a round took.
Attempts that failed counted too, so after a few seconds without a leader the snapshot had no pause at all.

**Fix.** After the ten attempts, up to four more have twice the fastest measured round or twice the previous pause, up to the protocol's limit of 1 s (`backup/pause_schedule.go`).
A pause still ends with the `Savepoint`, so writes wait for one round. An explicit `--max-pause` stays a hard limit.

| Rejected option | Why |
|---|---|
| Derive the first attempt's pause from the round | A node that has just turned slow would delay the writes of all shards, although its leaders are about to move |
| Longer pauses for the read role | A reader could then defer every write by a second |
| Fail instead of `transfers` | That copy is labeled and has the exact sum, and scheduled backups rely on it |

**Tests.** `TestDistantExportExtendsPauseIfRolePermits`, `TestPauseFollowsFastestRoundAfterInitialAttempts`.

With 1,024 shards on seven nodes and three CPUs, under light writes, 2 of 2 backups were `transfers` before and 2 of 2 `snapshot` after. The slowest write took 0.21 to 0.24 s before and 0.19 to 0.23 s after.

**Regression.** An independent model-run test made a slow cluster's backup fail at its first error: the extra attempts had used up `--retry-timeout`.
That now counts from the last answered attempt (`TestAnsweredAttemptsDoNotUseTheRetryTimeout`).

**Cost.** Only a snapshot that would have been `transfers` pays: up to four deferrals of at most 1 s each, and up to about 30 s more.

**Limit.** A round of 1 s or more, and an export with the read role whose round exceeds the default pause, still give `transfers`, with the note.

**Version 5** keeps such a copy, as scheduled backups need, but exits with 3 unless `--max-pause 0s` requested that level. A note on standard error had let a job take it for a snapshot.
