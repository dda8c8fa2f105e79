# Outcomes never expired with half of a cell dead

**Found by** a model-run test that followed leads from a reading of the code.

**Symptom.** With four of eight nodes dead, the shards that still served kept every outcome and idempotency key, so memory grew with each write.

**Cause.** Expiry needed agreement among more than half of all peers' clocks, and a dead peer counted as disagreeing.

**Fix.** Without a majority, expiry continues from the last time on which a majority had settled, by the monotonic clock. At least three clocks, and most of those that answer, must confirm that time. They cannot move it.

**Failed attempts.** The first version let most of the answering clocks set the time. An independent model-run test broke it twice, with three wrong clocks among seven and two other nodes down.
Slow clocks lowered the horizon of forgotten keys, so `Resolve` canceled an applied write. After a guard against that, fast clocks expired new request IDs and moved that horizon a day ahead.
A quorum of a shard's own members could be just such a minority.

**Tests.** `TestOutcomesExpireWithHalfOfPeersDead`, `TestSlowMinorityAfterRestartCancelsNoAppliedWrite`, `TestFastMinorityMovesNoHorizon`.

**What remains.** A process that starts during the outage, or within a minute before it, has no settled time. The shards that it leads expire nothing until most peers answer, or the dead ones are removed.
