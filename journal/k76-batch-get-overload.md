# K76: overloaded `BatchGet` completed no call

**Found** by an independent model-run test of the gateways: 1,000 loops of 10,000 keys on one Go client completed nothing in 20 s.

**Cause.** A call was admitted as one read. All calls then shared the reads, and reached their deadline half done.

**Fix.** A router reads for at most 65,536 keys at a time, and fewer with large values or after timeouts. Other calls wait in order, for at most half of their timeout, and are then refused.
Callers, and one caller's sizes of call, take turns. A call that needs a shard in an outage gives up its ticket, so it blocks no other.

| Version, one run each | Calls with 16 loops | With 1,000 loops: completed, refused, timed out |
|---|---|---|
| A waiting call that sees an outage runs a whole round, and allocates its results on arrival | 1,672 | 692, 4,935, 646 |
| It waits for one read of that shard, and allocates when admitted (chosen) | 1,453 | 1,567, 5,618, 0 |

The two differences were not measured separately. The first version lets one late shard release the whole queue.

**Tests.** `TestExcessBatchGetIsRefusedWithoutARead`, `TestBatchQueueServesLargeCallsInOrderAndSmallOnesInTurn`, `TestBatchGetsOfAStoppedShardBlockNoOther`.

**Cost.** A distant client reads at most about 65,536 keys per round trip by `BatchGet`. Until a router has seen some results it assumes the largest values, and so admits 256 keys and one more call.
