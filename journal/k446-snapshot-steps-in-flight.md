# K446: a snapshot sent a step to every shard at once

**Found** by an independent model-run test. Its script and figures were not kept, so this file has only what the review of the fix measured.

**Cause.** Each round of a backup's or an export's snapshot, each renewal of its leases and its release sent one step per shard at the same moment. Clients' requests and heartbeats queued behind them.
If an overloaded node refused a single step, the whole attempt was released and repeated, which added three more steps for every shard.

**Fix.** A round, and the releases, have at most 256 steps per node in flight. A refused step is repeated by itself, for at most half of a lease. The renewals go in evenly spaced batches of 256. No message changes.

**Review.** Six nodes on four busy CPUs had 2,048 shards and 500 payments a second. Every export and backup was a consistent snapshot with the right sum:

| Case | Export before | Export after |
|---|---|---|
| Each node sends with a delay of 60 ms and 2% loss | 160 s | 160 s |
| A node is killed and restarts | 20 s | 19 s |
| After one export was interrupted and another killed | 16 s | 16 s |
| Nodes of `cc1d362a`, with 1,600 shards | Not run | 17 s |

With 4,096 shards, payments waited for up to a second and some failed, with either version. So this review showed no harm, but no gain on real processes either.

**Cost.** With more than 256 shards per node, a round takes more than one round trip, and so needs a longer pause: see [K467](k467-step-limit-outlasted-pause.md). An interrupted command waits up to 1 s for each such window of releases that gets no answer.

**Tests.** `TestRefusedStepIsRepeatedWithinItsRound`, `TestStepsInFlightAreBounded` and `TestRenewalBatchesCoverEveryShard`.
