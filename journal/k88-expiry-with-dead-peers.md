# Outcomes never expired with half of a cell dead

**Found by** a model-run test that followed leads from a reading of the code.

**Symptom.** With four of eight nodes dead, the shards that still served kept every outcome and idempotency key, so memory grew with each write.

**Cause.** Expiry needed agreement among more than half of all peers' clocks, and a dead peer counted as disagreeing.

**Fix.** Without a majority, expiry continues from the last time on which a majority had settled, by the monotonic clock. At least three clocks, and most of those that answer, must confirm that time. They cannot move it.

**Failed attempts.** The first version let most of the answering clocks set the time. An independent model-run test broke it twice, with three wrong clocks among seven and two other nodes down.
Slow clocks lowered the horizon of forgotten keys, so `Resolve` canceled an applied write. After a guard against that, fast clocks expired new request IDs and moved that horizon a day ahead.
A quorum of a shard's own members could be just such a minority.

**Tests.** `TestOutcomesExpireWithHalfOfPeersDead`, `TestSlowMinorityAfterRestartCancelsNoAppliedWrite`, `TestFastMinorityMovesNoHorizon`.

## A process that starts during the outage

It has no settled time, so its shards still expired nothing: 10 of 10 outcomes were stored after ten retentions.

**Fix.** If at least three clocks answer and all of them agree, the leader counts the outcomes that they call expired. It drops them one retention later, by its monotonic clock, if none has joined them (`engine/unagreed_expiry.go`).
So even if all those clocks are fast, every outcome is kept for the retention, and the horizon rises only past it.

**Test.** `TestOutcomesExpireAfterRestartWithHalfOfPeersDead`, with right and with fast clocks, and two mutants in `mutants_expiry_test.go`.

**Cost.** Such outcomes stay for up to three retentions.

## Idempotency keys after such a start

Their expiry logs a wall time that must not be too early, or `Resolve` cancels an applied write, as the first failed attempt showed. So such a leader expired none.

**Fix.** A process [inherits the last agreed time](k48-outage-not-counted.md#a-restart-without-a-reboot) of its predecessor in the same boot. The live clocks confirm it under the rule above, and the first real agreement replaces it.

**Test.** `TestKeysExpireAfterRestartWithHalfOfPeersDeadIfClocksConfirmAgreedTime`, with right, slow and fast clocks.

**What remains.** After a reboot the leader has no upper bound on the true time until a majority answers, and keeps the keys. Right live clocks look exactly like a slow minority, so no logged time is safe,
and the horizon never falls, so a generous one would disable `Resolve` for that long.
Outcomes also stay while a live clock disagrees, or while new request IDs keep arriving that the live clocks call expired.

## Failed attempt: an open horizon

In a prototype, a leader with unanimous live clocks and no agreed time expired keys by the shard's clock. An `Advance` without a wall time then set the horizon to infinity, and the next one with a wall time closed it.
On real processes 0 of 10 keys remained, and no `Resolve` in the scripted tests canceled an applied write. But from the first forgotten key until the dead nodes return, no lost write can be settled. With all clocks right:

| Request, for a write that was lost 1 s ago | Now | Prototype |
|---|---|---|
| `Resolve` | `canceled` | `expired` |
| `Void` of a hold, with `first_sent_at` | `hold_not_found` | `failed_precondition` |
| The late arrival of the resolved write | Rejected | Applied |

No variant avoids that, since a shard that forgets keys cannot tell these histories apart:

1. The live clocks are right. `Resolve` names a lost write that was first sent 1 s ago by them. It should be canceled.
2. They are slow by twice the retention. `Resolve` has the same `first_sent_at`, and names a write that was applied and forgotten. It must not be canceled.

So the choice is between memory, which `memory-limit` bounds by refusing new data, and the settling of payments during an outage. The keys stay.

## Each test was seen to fail

Each part of the fix was undone by itself.

| Undone | Fails |
|---|---|
| The confirmation by live clocks | `TestOutcomesExpireWithHalfOfPeersDead` |
| That they cannot set the time, as in the first attempt | `TestSlowMinorityAfterRestartCancelsNoAppliedWrite`, `TestFastMinorityMovesNoHorizon` |
| The expiry without an agreed time | `TestOutcomesExpireAfterRestartWithHalfOfPeersDead` |
| The inherited time, or the check that live clocks match it | `TestKeysExpireAfterRestartWithHalfOfPeersDeadIfClocksConfirmAgreedTime` |

## Version 5

The two histories differ once a write carries its own time, so a key with `first_sent_at` [expires under any clocks](identity-timestamps.md), and a lost write is still canceled.
For keys without it, the open horizon above is used after all, but only after twice the retention, so that an outage must last 48 hours by default to stop a cancellation.
