# `Resolve` canceled an applied write after the clocks were corrected

**Found by** an independent model-run test of the core.

**Symptom.** With an `idempotency_retention` of 10 s, a majority of clocks stepped forward by 60 s. A later `Add` was applied and forgotten, and `Resolve` with the right `first_sent_at` answered `canceled`.

**Cause.** Expiry ignores a jump for `request_retention`. A low time is safe for request IDs. But an expiry of idempotency keys records up to which wall time keys are forgotten, and that was a minute too low.

**Fix.** No idempotency key expires while a jump forward is pending. Recording the later time instead would let a brief jump to next year end all cancellations for a year.

**Test.** `TestResolveCancelsNoAppliedWriteAfterClockCorrection`.

**Cost.** After a step of over 5 s, keys stay up to `request_retention` longer.
