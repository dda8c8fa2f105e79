# A node that is down most of the time

## Problem

A node behind a path that drops large packets was down 90% of the time and kept its replicas for good. The rebuild delay counted from the start of the current fault, and each reconnection ended that.
A crash loop does the same. The shard then has one copy fewer than it seems to have.

## Options

| Design | Verdict |
|---|---|
| Count from the first fault since the last probation | Rejected on paper: a stall of 150 ms every 15 s would rebuild a node that is up 99% of the time, and an uptime of 20 s escapes it |
| An episode that lasts while the downtime exceeds the uptime | Rejected on paper: after 10 hours down, any restart in the next 10 would rebuild the node at once |
| A leaky bucket that holds one rebuild delay (chosen) | It drains at a quarter of the rate at which it fills, so half of the time down takes 2.7 delays, and less than a fifth never fills it |

The mark lasts through the probation. Otherwise a moment of health makes the substitute the member that leaves. While it lasts, every fault counts as sustained, so outages of 450 ms are covered too.
Time counts while most peers lack a link to the node. The test for a dead node, that no peer has one, fails when the links return in turn.

## Failures

| Test | Cause | Fix |
|---|---|---|
| `TestOutageStartsNoMoves`: a join when a split healed | The last node to return was marked, and no longer part of an outage | One long fault follows the old rule alone, and marked nodes count toward an outage |
| `TestAdaptiveFlappingStaysWithinTheChangeLimit`: five changes in 5 minutes | The rebuild came on top of four changes of votes | It obeys the limit, unlike that of a dead node |

## The path that drops large packets needed a second fix

Behind the path that drops large packets, with a rebuild delay of 5 s, the replicas left 6 s after the fault. A node without replicas then gets only small frames and looks healthy, so it joins again after its probation.
Those joins stall in their state copies as additional members without votes, or the node fails again and its probation doubles. While few large writes reach it, it can also lead a shard and time out that shard's large writes: 7 of 64 in one of two runs.
A later rerun ended with 12 and 10 of the node's 13 replicas after eight delays, and 2 and 0 of 64 writes failed.

The bucket treats a symptom. The cause is that a new connection proves only that small packets pass.

| Design | Verdict |
|---|---|
| A longer probation | Rejected on paper: it only spaces the rejoins |
| Full-size keepalives | Rejected on paper: they cost bandwidth on every idle link, and the node still looks healthy until the first one |
| 2 KiB of padding in the request and the response of a peer's handshake (chosen) | The node stays down, like a dead one. Earlier releases ignore the header |

In three runs beside other load, the node had no replica at the end, and none of 64 writes failed. `TestNodeThatReceivesOnlySmallPacketsIsRebuilt` fails without the padding.

**Cost.** 4 KiB for each new connection between nodes. A path whose limit lies between 2 KiB and a jumbo frame still has only the bucket.
