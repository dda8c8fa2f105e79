# K422: a hold that a restore had lost got a second timeout

**Found by** a model-run check of the manual's statements against a running cluster ([K382](k382-contradictions.md)).

**How it showed.** After a backup, a hold of 3 s opened with an idempotency key and `first_sent_at`. Its `Capture` 4 s later got `hold_expired`.
The backup was restored, and the hold was resent unchanged, as the manual says. The same `Capture` then applied, after the first `expires_at`. A hold with two payers did the same.

**Cause.** The leader computed `expires_at` from its own time. The backup has no record of the hold, so only the resend's timestamp shows that the timeout may have started in the old cluster.

## The fix

If the hold's `first_sent_at` or request ID is dated before the shard's lost horizon, the leader counts `expires_at` from that time, or from its own if that is earlier.
The horizon is 10 minutes after the restore, to allow for a caller's fast clock, as in `Resolve`. It is 0 in a shard that was never restored.

The entry already had the field, and a hold with legs passes the same code after its votes. So no format and no rule of apply changes, and the fix also works at protocol version 5.
The hold then behaves like one from the backup: its `Capture` is refused from `expires_at` on, and its money returns with a `Void` or after the whole timeout.

| Other option | Why not |
|---|---|
| Lower the monotonic deadline too | The first send may never have arrived, so the money could return before the timeout. A wall clock would also expire a hold |
| Refuse an overdue hold | The leader would have to rule out a record first, also in the archive, and the resend of the hold's `Void` would keep failing |
| End the rule at the time of the restore | A caller whose clock is ahead by more than the outage would get a whole second timeout, however late it resends |

**Cost.** One comparison for each hold. A new hold that is dated up to 10 minutes after a restore loses the time between its timestamp and its arrival, which includes the lag of a slow caller's clock.
A `Capture` that was in time, and that the restore lost with its hold, cannot be repeated after `expires_at`. That was already so for a hold in the backup.

## Open

- **Without `first_sent_at`,** the resend of a keyed hold is identical to a new hold, at any time after the restore. The only safe rule would refuse all such holds for good, and so [stop existing clients](k352-restore-refuses-existing-clients.md) after a restore. It was not built.
- **If the caller's clock was ahead** of the time from which the old leader counted, the new `expires_at` is later than the first by up to that lead. Nothing in the new cluster records the lead.

**Tests.** `TestHoldThatRestoreLostGetsNoSecondTimeout` and `TestHoldThatNoRestoreLostGetsWholeTimeout`, each with a mutant.
`test/knownissues/resent_hold_gets_second_timeout.py` shows the first open case. With `--control` it sends `first_sent_at`: that failed before the fix and passes now, also with `--legs`.
