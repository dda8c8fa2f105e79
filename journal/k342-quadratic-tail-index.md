# K342: old idempotency keys stalled the raise, and slowed a restore

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With about 750,000 idempotency keys of version 4 in each shard, the raise made the nodes take each other for down, and payments failed. The restore of such a backup took six times the usual CPU time.

**Cause.** The tail's index probed linearly from the low bits of a hash. The table of version 4 is divided by the same bits, so each `Freeze` drained about 24,000 records into one run of slots.
Their insertion was quadratic, inside one apply on every replica. A backup of that table has the same order.

| Option | Result |
|---|---|
| Drain fewer records in each `Freeze` | It changes a rule of apply, and does not help the restore |
| Probe from the high bits | The records of an archive file share those |
| **Multiply the hash by an odd constant, and take the high bits of the product** (chosen) | Every bit counts. The index is in no checkpoint or digest, so no version is needed |

**Measured** once each, with five nodes and the load on three cores of a busy machine. The upgrade stopped all nodes, and the last one started under load.

| | Before | After |
|---|---|---|
| Raise with 3.1 and 3.4 million keys, under 2,000 payments a second | 25,552 of 60,000 failed; p50 3,883 ms | None failed; p50 41 ms |
| Restore of 1.7 million keys: CPU time for each | 78 µs | 13 µs |

**Cost.** Two multiplications in each access to a tail. The raise that `cc1d362a` itself performs still stalls.

**Test.** `TestTailProbesFewSlotsForRelatedHashes`, with the mutant `tail_slot_is_low_bits_of_hash`.
