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
and the horizon never falls, so a generous one would disable `Resolve` for that long. A fix needs a new entry, which forgets keys and leaves the horizon open until the next agreement. That changes the log format, and was not tried.
Outcomes also stay while a live clock disagrees, or while new request IDs keep arriving that the live clocks call expired.
