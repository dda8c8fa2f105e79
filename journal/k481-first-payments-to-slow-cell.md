# K481: the first payments to a slow cell were refused

**Found** as the remainder of [K413](k413-slow-cell-cannot-be-paid.md), and listed under K357. Transfers between plain keys turned out to have it too.

**How it showed.** After one of two cells had turned 800 ms slow, payments into it got `DESTINATION_UNAVAILABLE`, whatever their timeout. That recurred at each node's first payment to each slow shard.

**Cause.** A destination counted as silent after 1 s, and an attempt ended after 3 s. Only a committed answer could extend those times, and the first takes up to six delays: a dial, and five for a write at the onset.

**Fix.** A slow node answers a ping after one delay, and a dead one never does. So the silence of a link or a destination, the timeout of a probe and the wait for votes now allow for six of the embedded router's round trips to the destination's leader, each of at most 1 s.
Until the first ping is answered, the dial's duration is the estimate. These times decide only when to refuse or to log a stall, so no answer depends on them.

**Rejected on paper.** Longer fixed times, or more retries in the router, would delay every refusal for a shard that is down.

| 16 processes in two cells, 100 payments/s, a timeout of 20 s, one run each | Refused before | After |
|---|---|---|
| Between accounts | 32 | 0 |
| Between plain keys | 21 | 0 |

**Cost.** A shard that is down, and whose leader's node is slow or distant, is refused six round trips later. From a delay of 1 s the ping's answer comes too late, and the first payments are refused as before.

**Test.** `TestFirstPaymentsToSlowCellSucceed`, with a mutant. It also passed with seeds 2 to 6.
