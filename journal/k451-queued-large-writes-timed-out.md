# K451: queued large writes timed out

**Found** by an independent model-run test of the limits. cc1d362a has it too.

**How it showed.** Beside small writes, 8,000 `Put`s per second of 16 KiB had a timeout of 1 s. Half of those that were not refused timed out, so their outcome was unknown.

**Cause.** A leader's queue of large writes takes at least 8 MiB, which is a second of work while they are paced. It ignored deadlines, so a write started with almost no time left.

**Fix.** The queue refuses a write that has waited for a quarter of its timeout, by the same rule as the node's main queue. Like that, it needs protocol version 6.

| Build | Succeeded | Timed out |
|---|---|---|
| Before | 6,015 | 7,237 |
| After | 14,142 and 13,066 | 8 and 32 |

**Rejected on paper.** A limit on arrival by the measured throughput would refuse a burst at a node that has been idle.

**Cost.** A write that would have finished after a longer wait is refused. Its router retries it until half of its timeout.

**Test.** `TestLargeWriteWaitsForAQuarterOfItsTimeoutAtMost`.
