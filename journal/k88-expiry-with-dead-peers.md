# Outcomes never expired with half of a cell dead

**Found by** a model-run test that followed leads from a reading of the code.

**Symptom.** With four of eight nodes dead, the shards that still served kept every outcome and idempotency key, so memory grew with each write.

**Cause.** Expiry needed agreement among more than half of all peers' clocks, and a dead peer counted as disagreeing.

**Fix.** Expiry needs at least three agreeing clocks that are a majority of those that answer. The final refusals of admission still need a majority of all peers.
The remaining clocks could all be slow, so the horizon of forgotten keys is never below the last time on which most peers agreed.

The first version of the fix caused a wrong answer, which an independent model-run test found. A process that starts during the outage has no such earlier time, so three slow clocks
lowered the horizon, and `Resolve` canceled an applied write. Such a process now expires only request IDs, and keeps idempotency keys until most of its peers have agreed once.

Counting each shard's own members would be as good, but needs a median and a settled time per shard.

**Tests.** `TestOutcomesExpireWithHalfOfPeersDead`, `TestSlowMinorityAfterRestartCancelsNoAppliedWrite`.

**Cost.** Three equally fast clocks that are cut off from the rest for a whole retention can expire request IDs early. Those are then refused, never applied twice.
