# Every identity has a timestamp

**Problem.** A resend after `idempotency_retention` paid twice, since a forgotten key equals a new one. `Resolve` trusted a `first_sent_at` that no record had seen. And as the horizon of forgotten keys came from the nodes' clocks,
keys [could not expire without an agreed time](k88-expiry-with-dead-peers.md). Request IDs have none of these faults, because they carry their time.

**Superseded in part.** The horizon and its rule remain. Generations, deferral and the expiry without an agreed time were replaced by [the seals of the archive](archive-state.md#expiry).

**Design.** A keyed write may carry `first_sent_at`. Each generation of the idempotency table keeps the latest timestamp among its records, and the horizon rises above that when the generation goes.
A write without a record is refused below the horizon, and the same comparison decides `canceled` against `expired`. The rule reads no clock. It needs one number per generation and none per record, so it also fits outcomes in files.
A dated write costs 8 bytes more in the log: 2 for the long header and 6 for the time. Nothing was timed.

| Question | Choice | Other options |
|---|---|---|
| Is the time part of the fingerprint? | No. A resend with another time gets the first outcome while that is stored | Refusing it as reused would expose a caller that passes the present time on each retry. But it would also refuse a time that a database has rounded, and the resend of a write from before the caller's upgrade |
| A later time than the write's own | The horizon also covers the generation's seal, so any time up to the write's arrival is safe if the nodes' clocks were right | No check can notice a time after the arrival |
| A timestamp from the future | Its generation is deferred until the wall clock has passed it by the retention. Later generations expire past it | Removing it on time raises the horizon into the future, and refuses every dated write until then. Making the later generations wait lets one jump of 10 s stop all expiry for a year |
| Too many deferred generations | At 192, the one with the lowest timestamp goes | Without a bound, slow clocks would keep every key |
| Keys without a time, while the clocks disagree | They expire after twice the retention, and nothing is canceled until the clocks agree | Keeping them fills the memory. Dating them by the live clocks cancels applied writes |
| A write that is older than the retention, but above the horizon | It applies, since it is provably new | Refusing it by the clock would add refusals and no safety |
| A cluster below version 5 | A dated write is refused | Dropping the time would silently withdraw the guarantee |

**Two mistakes in the first design,** both found on paper.

- It noted a hold's timestamp in the generation of its opening, and stored nothing in the hold. The hold's record is filed later, at its closing. With the first generation deferred, that record would go while the horizon was still below it.
  So holds and transfers in transit keep the time, in the field that otherwise has the request ID's.
- A `Capture` is recorded when it settles, which can be one generation after its hold. With the hold's generation deferred, the shard would find the hold and no closing, and say `hold_not_found`. So a closing stays while its hold's record is deferred.

**Backups** have the horizon and the latest timestamp of each shard, and no timestamp per record. Every restored generation gets that latest one, so once a cluster has dated writes, its restored keys stay until one retention after the backup.
The `restore` of `ef65440` sends neither. A shard then refuses every first send up to 10 minutes after the restore.

**Found by an independent test.** Real processes with a retention of 4 s ran random resends, Resolves and closings through an upgrade and restores. Writes that were dated from their first send had no wrong answer.
But version 4 refuses `first_sent_at`, so a write from before the raise gets it only in its resend, and those applied again: 2 of 887 writes after the raise, and 42 of 605 after the restore of an old backup. `Resolve` was right, since it also reads the old horizon.

| Cause | Fix |
|---|---|
| The raise, and the restore of an old backup, started the horizon at 0 | It starts at the old horizon, but not after the raise or the restore. Without that limit, a horizon that wrong clocks had put in the future would refuse every dated write, so `SetVersion` has the time |
| A restored generation has no wall time, and raised nothing when it expired | It counts as sealed one retention before its expiry, if the clocks agree |
| The horizon of an undated generation ended at its seal, so a caller's clock that was slightly ahead passed it | It has the allowance of a `Resolve` |
| The `backup` of `ef65440` asks only for the outcomes that are 10 minutes ahead. After one client that was 30 s fast, the restored cluster refused every request ID until then | A shard of version 5 gives that command the outcomes from its start |
| That also stalled the restore: the store exempts its writes from the expiry, but the leader refused them first | The leader exempts them too |
| After the `restore` of `ef65440`, the horizon was ahead by a quarter of a short retention, and not by the 10 minutes that a `first_sent_at` may be. Such writes applied again, or were `canceled` | It is 10 minutes ahead at any retention |
| The `restore` of `ef65440` still has `--ignore-future-request-ids` (found by reading) | The leader refuses the two steps that only this flag sends |

**Checks.** `TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely` runs 300 seeded schedules of resends, closings, wrong clocks, reloads and restores. Simulator runs without payments have a retention of 1 s and resend dated writes after it. Eight mutants cover the rules above.

**Undated writes.** A write without `first_sent_at` still counted as new after the retention (K225). Requiring the field would have broken every program that uses idempotency keys, so that waited until the retention could be unlimited: see [changing-retentions.md](changing-retentions.md).
