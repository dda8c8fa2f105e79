# An `Add` with and without `min_balance: 0` had one fingerprint

**Found by** model-run tests of payments and of recorded histories.

**Symptom.** On an overdrawn account, a credit without `min_balance` and its identity with `min_balance: 0` got the same outcome, not `REUSED`.

**Cause.** The two differ only in a flag, and the fingerprint omitted all flags for the sake of resends across the upgrade from protocol version 1.

**Fix.** The [keyed fingerprint](k15-chosen-hash-collisions.md) of version 4 covers that flag. Changing the old fingerprint would refuse true resends as `REUSED`, so records from before version 4 keep it until they expire.

**Tests.** `TestOtherArgumentsAreRefusedAsReused`, `TestWriteFromBeforeSecretFindsItsOutcome`.

**The fault runs failed at first.** Their workload resends a write through another interface. It sent a bound of 0 explicitly over gRPC, but left it out in Go, so the store rightly said `REUSED`. Both now omit it for a credit.

**Cost.** That of the keyed fingerprint. A program that resends like that workload must send the same bound both times.
