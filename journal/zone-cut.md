# The zone cut that stalled the remaining zones

## Problem

In the second run on [300 machines](where-the-time-goes.md#the-second-table), a zone cut failed 9,035 operations, and reads waited over a second at 4-core nodes of the remaining zones.

## What the logs show

**Wrong guess: a slow, staggered cut.** The verdicts on 97 of the zone's nodes fall into one second.
But 0.3 to 0.6 s after the cut, 14 of the 67 remaining **one-core** nodes were judged faulty too, and 23 were faulty two seconds later. No two-core node was. Nine logged a stall of their event loop.
A shard has four members left, and needs three. Where two of them were such nodes, it had no quorum, and its 4-core members only held the waiting requests.

| One-core machines, averaged over 10 s of which the last 4 follow the cut | Segments/s before, then, afterwards | Busy, % |
|---|---|---|
| The nine that stalled | 8,900, 12,200, 8,400 | 66, 83, 66 |
| The other 58 | 6,300, 8,800, 6,100 | 56, 68, 56 |

If the rise lies in those 4 s, it doubled their packets and saturated the nine. Their peer frames fell meanwhile, so the packets were the routers'. That is an inference from 10 s averages.

## The simulator

72 nodes of 1, 2 and 4 cores, 4 ms of latency, pauses of up to 30 ms, and one router with as many operations per shard as one of the 100 generators. Each node loses its outgoing links to the other side at a random time.
It has no cost per packet, so nothing saturates and no call fails. It counts what the 100 routers would send to a one-core node, which can take an estimated 6,000 exchanges per second. Seeds 1 to 3, in the busiest 200 ms:

| Change | Case | Without it | With all |
|---|---|---|---|
| A write that looks for its leader, and a hot shard's hedge, skip weak members for 300 ms while a strong follower is healthy | The cut takes 0.5 s. Frames/s, from about 200 | 1,940, 2,060, 2,190 | **690, 940, 810** |
| A search gets 100 probes/s if replicas have answered | Half of the one-core nodes also stall for 2 s. Frames/s | 10,700, 9,500, 12,200 | **3,800, 2,900, 3,300** |
| A write takes a second relay after 200 ms | The cut takes 3 s, on 36 nodes. The longest write, ms | 1,633, 1,147, 633 | **561, 1,033, 250** |

- **The first burst** is the copies with which writes look for a new leader. They went to all members in turn, so a node that leads nothing got ten times its usual frames just when the quorum began to need it.
- **The second** is the search. After 1.5 s without an answer, every router probed all nodes for every blocked shard. That fits the rise to 23 faulty nodes. A loaded router earns 2,000 messages per second, so [the budget](sparse-connections.md) did not limit it.
  What remains above is a burst of 400 probes per router, which 300 nodes divide by four times as many.
- **The relay** is a fault of slow cuts only. The leader kept a quorum through two distant followers, and the write waited for its first relay, which had been cut off from the leader too.

The price of the slower search: if a removed replica refuses, and no other known member is left, a router finds the first shard as fast as before, and then about three per second.

**Not the cause, as far as the logs show: cold connections.** The stalled nodes were the busier ones, the 29 failed TLS handshakes around the cut were almost all between nodes, and an open connection sends a TCP keepalive every 15 s.

## On 300 machines

[The third run](where-the-time-goes.md#the-third-table) had these changes, and its zone cut failed no operation. It is one run, on hosts that withheld half as much CPU time.

## Left

A shard whose remaining quorum needs a saturated machine is slow, whatever the routers do. Two of a hot shard's six members had one core, and were 70% busy with their share of its reads before the cut.
