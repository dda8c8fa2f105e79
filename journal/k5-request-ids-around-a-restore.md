# K5: request IDs around a restore

**Found by** an independent model-run reproduction of three documented limits.

## An open cluster canceled a write that the backup had

After a plain `init`, `Resolve` canceled a request ID, and `restore` then loaded a backup with that write. The caller's new attempt paid twice: 800 in place of 900. The restore checked the idempotency table, but not the outcomes of request IDs.

The leader now refuses the restore if the shard has an outcome, or has ever expired one, which leaves a horizon. It begins a restore only when no entry is unapplied. The check cannot be in `Store.Apply`, since released logs contain such restores.
Requiring `init --for-restore` was suggested, and rejected: it breaks restores into untouched clusters, and reads of an empty cluster give no answer that a restore contradicts.

Test: `TestLeaderRefusesRestoreAfterCanceledRequestID`, with the mutants `restore_ignores_unapplied_cancellation` and `restore_ignores_expired_cancellation`. Cost: a cluster in which a test key was written and deleted is no longer a valid target.

## `Resolve` canceled an acknowledged, lost write

A client 2 minutes ahead wrote after the backup. Its request ID was above the restore's fence, so the new cluster took it for one of its own, and canceled it.

At protocol version 4 a restored shard stores the restore's time plus the permitted lead of 10 minutes, and cancels no request ID below it. Writes are not refused.
An answer from the leader's state alone would need no new version, but a deposed leader would then say `expired` for a write that its successor has applied.

Test: `TestRestoredShardCancelsNoWriteThatItMayHaveLost`, with the mutant `lost_horizon_ignores_fast_clocks`.
Cost: for 10 minutes after a restore, `Resolve` of an unrecorded request ID says `expired`, as it did for idempotency keys, so the caller must resend to settle it. One checkpoint section and one restore step.

## Future request IDs applied twice

With `--ignore-future-request-ids`, 26 of 26 resends applied again, because a backup had no outcomes of request IDs. A new backup has those that are over 10 minutes ahead, and a cluster of version 4 loads them, so it needs neither the flag nor a wait.
An outcome lacks its key, so each new shard gets those of all the old shards that overlap it. Test: `TestRestoreKeepsOutcomesOfFutureRequestIDs`.

**Existing backups have no fix.** I checked that argument as an independent reader, and it holds with one addition. Such a backup has, per shard, only a bound H on the dates.
Take two IDs X and Y of one date d ≤ H, for the same change. A history that applied X and one that applied Y give identical files. After the first a request with X must not apply; after the second, at time d, it is a correct client's new write, and must.
The addition: refusing both is safe, so what is impossible is to be safe and also available before H. That refusal is the default, in that the restore fails until H is near, and the flag chooses availability.
The message now gives the time from which the restore is safe, and no longer says that a resend applies only "at its date": it does so from 10 minutes before.
The same argument covers nodes up to 6a4e5e2, which send no outcomes, and outcomes that expired during a clock jump. A transfer with such an ID that is unsettled in the backup also still needs the wait or the flag.

## With the flag, `Resolve` canceled a write that the backup had

An independent model-run test of these fixes obeyed the flag's condition, and resent nothing. But `Resolve` of such a request ID, from 10 minutes before its date, said `canceled`: 26 of 26 in a repeat.

Here a safe answer exists that refuses no write, `expired`. At version 4 the restore now raises the horizon of lost writes to H, with the step that the leader logs before a `Fence`.

Cost: until H the cluster cancels nothing, so callers settle a failed write by a resend. That includes idempotency keys, because the one step raises both horizons.
A horizon never falls, so a single request ID of the year 2099 would end cancellations for good. The step is therefore sent only if H is at most 24 hours ahead, which covers a wrong time zone.

That left the wrong answer with a later H, and after a second backup and restore before H. An independent model-run reading pointed out that both have a fix:

- For a later H, the new step `RestoreRequestHorizon` raises only the horizon of request IDs. Idempotency keys stay cancelable.
- A backup's bound on request IDs includes that horizon, so a second restore is refused without the flag, and raises it again with the flag.
- Found while fixing: below that horizon the leader refused a closing from its own state, so a deposed one gave `failed_precondition` for a hold that its successor had opened. At version 4 the closing now goes through the log.

Cost: after a request ID of the year 2099, the cluster never again cancels a request ID, and every restore of its backups needs the flag. Callers settle by a resend, or use idempotency keys.
Nodes of commit dedad21 refuse the new step, so such a restore needs this release on every node.

**What remains.** The wrong answer still occurs in a cluster that is held below version 4, which has no horizon of lost writes. The refusal tells the operator that no client may resend *or resolve* such a write.
It also occurs at version 4 if the flag is passed to the `restore` of commit 6a4e5e2: 26 of 26 were canceled in one run. That command sends neither H nor the flag, so the nodes get the same requests as for a backup without such IDs.
They could only refuse every restore by that command, or never cancel a request ID after one. A gap of one minute in the second restore was [K210](k210-second-restore-canceled-ignored-ids.md).

Tests: `TestDeposedLeaderOfRestoredShardRefusesNoClosing`, and `TestRestoreRuns/ignored_request_IDs`, which expected `canceled` at 48 hours. It now expects that of an idempotency key, and `expired` of a request ID.

## Version 5: no flag, and no wait

The argument above assumes that a new request ID looks like an old one. Every release up to `ef65440` accepts only UUIDv7, so version 5 also accepts UUIDv8 with the same layout, and a shard that is restored from an old backup refuses only UUIDv7 up to H.
`--ignore-future-request-ids` and the wait of up to 11 minutes are gone. A restore waits 5 s at most, so that a backup which has just been made refuses nothing.

That trick works once, since a backup of version 5 has UUIDv8 too. Such a backup therefore has the outcomes of all request IDs that are dated after its start, where it had those 10 minutes ahead,
and the set of all other applied timestamps as a horizon with up to 16 gaps. With right clocks that set is in the past.

| Decision | Other option, and why not |
|---|---|
| The client picks the UUID version by the cluster's protocol version | Always UUIDv8: nodes of `ef65440` refuse it during the upgrade. So `client.NewRequestID` and `wqkv request-id`, which know no cluster, still give UUIDv7 by default |
| | UUIDv7, and a second attempt as UUIDv8 after the refusal: only safe if no earlier attempt reached the old cluster, and it changes the ID that a caller has been told |
| The backup has the gaps | Only a bound, as before: after [a long jump](k17-long-clock-jump.md) of a year, the source cluster works and its restore would refuse every request ID for that year |
| A `Fence` keeps the gaps above it | It closed them all. A second run of an interrupted restore would then have had the effect of the row above |
| The restore's own writes skip the expiry check | They have request IDs of the present time, which the old cluster's horizon can cover. A repeat of one changes nothing |

**Costs.** After the restore of an old backup with a request ID of the year 2099, callers must use UUIDv8 or idempotency keys until then. If the old cluster's own clocks were ahead, the restored one refuses the timestamps that it had used, as the old one would after a correction.
A transfer in transit has no outcome yet, so its second is refused too. The restore prints a note if either applies to the present time.
A cluster that an earlier release has restored with the flag is not changed by its upgrade, since its clients all send UUIDv7; its backups carry H.

Tests: `backup_horizons_test.go` with six mutants, and `restore_request_ids_test.go` on real processes, with a backup by `ef65440`.
