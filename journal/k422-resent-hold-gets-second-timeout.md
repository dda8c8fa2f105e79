# K422: a hold that a restore had lost got a second timeout

**Found by** a model-run check of the manual's statements against a running cluster ([K382](k382-contradictions.md)).

**How it showed.** After a backup, a hold of 3 s opened with an idempotency key and `first_sent_at`. Its `Capture` 4 s later got `hold_expired`.
The backup was restored, and the hold was resent unchanged, as the manual says. The same `Capture` then applied, after the first `expires_at`. A hold with two payers did the same.

**Cause.** The leader computed `expires_at` from its own time. The backup has no record of the hold, so only the resend's timestamp shows that the timeout may have started in the old cluster.

## The first fix: count from the timestamp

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

## The second fix: the Capture carries the first `expires_at`

Two cases remained. **Without `first_sent_at`,** the resend is identical to a new hold, at any time after the restore. **If the caller's clock was ahead,** the new `expires_at` was late by that lead: with 60 s, a hold of 8 s was captured after its first `expires_at` on processes.

Only the caller still has that time, so `Capture` has the optional field `expires_at`, and does not apply from then on. Without the field, the store must decide from bounds:

- A lost hold was proposed after its backup began. `restore` now passes that time to each shard (step 144), less 1 s for the clocks' uncertainty. A copy that is no snapshot gives no bound.
- The old cluster refused timestamps more than 10 minutes ahead, so the timeout started at most that long before the timestamp.

The later bound plus `hold_timeout` is the earliest first `expires_at`. The leader logs it with the hold. Before it, a `Capture` is timely in every history, and applies. From then on, one without the field gets `invalid_argument` with the cause, and the hold stays open.
Checkpoints and backups copy that time, and the backup of a restored cluster passes on the first backup's time, because a hold may be resent only after a second restore.

| Other option | Why not |
|---|---|
| Refuse every undated `Hold` after a restore | It [stops existing clients](k352-restore-refuses-existing-clients.md) in the hour of the disaster. With the bound, holds of 7 days keep working for 7 days from the backup, and `restore` prints what to change |
| Return the earliest time as `expires_at` | No new field, but a new hold could never be captured, and its caller would notice only after it had shipped the goods |
| Make the old cluster defer or refuse holds from a fast clock | Every such caller would pay in every cluster, for a restore that may never come. It does nothing for existing backups |
| Return `first_sent_at` plus the timeout from the old cluster | Both answers would agree, but `expires_at` would be after the end of the timeout |
| Compare with the caller's clock, which the Go client sends | The lead cancels only if the same uncorrected clock sends both calls. JSON and gRPC callers send none |

**Cost.** The field and the rule need protocol version 6. A restored cluster refuses the timely `Capture` of a new hold that looks like a lost one, until the caller adds the field: the table is in `docs/hold-timing.md`. An open hold or transfer takes 8 more bytes of memory.

### What no rule can decide

Take a backup at time B, a restore at R, a time t from R to 10 minutes after B, and a timeout D that is shorter than t - B.

1. A caller whose clock is ahead by t - B opens a hold just after B, with `first_sent_at` t. It expires at B + D. The caller resends it at t, and then sends a `Capture` without `expires_at`.
2. Nothing happens after B. A caller with a right clock opens a new hold at t, with the same bytes, and sends the same `Capture`.

The backup, the clocks of the nodes and every request to the new cluster are equal. The first `Capture` is late, and the second is timely. So a store either applies the first, or refuses the second, which is what every existing program sends with a right clock.
The undated case is the same pair for any t, and there the store refuses, since one field in the hold avoids the refusal. Here nothing in the hold could.

The store therefore takes a hold that is dated after the restore, and that arrives within 1 s of that date, for a first send. That is wrong only if the clock was ahead by the whole time from the first send to the resend, to within 1 s, and the `Capture` omits `expires_at`.
It cannot happen if the restore ends 10 minutes after the old cluster stopped. `docs/guarantees.md` has it among the assumptions about clocks. Removing `isFreshSend` would end it, at the price that for 10 minutes after a restore no program without the field could capture a short hold.

**Tests.** `TestHoldThatRestoreLostGetsNoSecondTimeout`, `TestHoldThatNoRestoreLostGetsWholeTimeout` and `TestCaptureOfAmbiguousHoldNeedsFirstExpiry`, with mutants.
`TestCaptureThatIsTimelyInEveryHistoryNeedsNoExpiry` and `TestCaptureOfNewDatedHoldNeedsNoExpiry` show that nothing else is refused. On processes, both cases were refused with one and with two payers, and the second also after a further backup and restore.

### Review

An independent model-run test resent lost holds with six kinds of timestamp, and captured them through JSON, gRPC, the Go client, the command line and a proxy of cc1d362a.
It covered snapshots, `--salvage`, `--no-snapshot`, a backup of cc1d362a, two restores, a restart, accounts and legs. At protocol version 6 none was captured late. At version 5, undated holds and those from a fast clock were, as `docs/guarantees.md` says.

| Gap | Fix | Test |
|---|---|---|
| The wallet example neither returned nor accepted `expires_at`, so a restored cluster refused every capture of its holds without `created_at` | It passes the field both ways | `TestWalletPassesExpiresAtFromHoldToCapture` |
| For a backup that is no snapshot, the note of `restore` promised one `hold_timeout` before the refusals, which start at once | The note says so | `TestNoteSaysWhenCapturesNeedExpiresAt` |
| Version 5 answered the field with "capture requires protocol version 6" | The message names the field | `TestVersion5RefusesExpiryOfCaptureByName` |

### A target below version 6

The review's last case was a restore into new nodes of cc1d362a, into mixed nodes, or into nodes with `max-protocol-version = 5`. Version 5 can store neither the backup's time nor the bound of a hold.
`restore` now refuses such a cluster before it changes a shard, and names the cause and the remedy.

A refusal without exception was rejected: the way back after a raise is a restore into the old release, whose own command cannot load [every backup](k313-restore-of-the-most-shards.md). That takes `--accept-older-protocol`, and has the old release's bug.
The nodes refuse the `restore` of cc1d362a at version 6. At version 5 they accept it, as they must until the raise.

**Tests.** `TestRestoreRefusesClusterBelowVersion6`, with a mutant, and `TestRestoreIntoReleasedClusterNeedsItsFlag`.

## The third fix: a restore that has recorded no time

The flag, the command of cc1d362a and every restore from before an upgrade still left the bug in nodes of this release, also after a raise to version 6.

Version 5 stores neither the backup's time nor a hold's bound, but it stores all that the bound depends on if the backup counts as arbitrarily old: the hold's timestamp, its timeout, its `expires_at` and the shard's lost horizon.
So the leader derives the bound at each `Capture`, and refuses before it proposes. No format or rule of apply changes, and the rule covers the holds that a leader of cc1d362a has opened. A hold from the backup has a version below the fence, and keeps its own `expires_at`.

- A first send shows in an `expires_at` that counts from within 1 s of the timestamp. So the timeout of a hold that is dated after the restore, and arrives later than that, counts from 1,001 ms before its timestamp.
- The `first_sent_at` of the `Capture` dates a hold that has none.
- A second restore could not derive the bound. So a backup has it in the hold's record at version 6, and as the hold's `expires_at` below that.
- `restore` recognizes the backup of such a cluster by its versions, which a fence has raised to the Unix time in microseconds, and passes on no time.

| Other option | Why not |
|---|---|
| Nodes of this release refuse every restore below version 6 | It does nothing for a cluster that cc1d362a has restored before its upgrade |
| Bound the backup's time by a stored field, such as the highest `first_sent_at` among its transfers in transit | Wrong after a salvage or a second restore, which the shard cannot see. A bound helps only for one `hold_timeout` anyway |
| Accept `expires_at` at version 5 | It would change that version's frames, and a leader of cc1d362a could not decode them |

**Cost.** In a cluster that was ever restored below version 6, a hold with an idempotency key and no `first_sent_at` needs that field or `expires_at` in its `Capture`, from the first leader of this release on. A restore at version 6 has the same effect after one `hold_timeout`. The changelog has the upgrade step.
A leader of cc1d362a still applies the late `Capture`.

**Tests.** `TestCaptureAfterRestoreAtVersion5`, with a mutant, `TestCaptureDatesUndatedHoldAfterRestoreAtVersion5`, `TestHoldWithLegsIsAmbiguousWithoutBackupTime`, `TestBackupKeepsDerivedAmbiguity` and `TestBackupOfShardRestoredWithoutBackupTimeHasNone`.
