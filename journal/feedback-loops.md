# Feedback loops

## Problem

A short fault can start work that causes more of the same work, and so outlast the fault. This file lists each such loop with
what bounds its gain. `TestLoadIsNormalSoonAfterATrigger` excites them in the simulator: a trigger of 1 s at 80% of saturation,
for each of four load patterns. 4 s later, which is what the spare 20% need for a second's load, there must be no error, verdict
or takeover, a median within twice the earlier p99, and at most 1.25 times the earlier requests.

| Loop | What bounds it | Trigger |
|---|---|---|
| Client retries | A permit of the shard's window; jittered backoff up to 200 ms; after 300 ms without an answer, one resend per shard and 200 ms | All nodes pause; four nodes stop |
| Read hedges | One per five reads, and two attempts on healthy nodes | Stalls on all nodes |
| Quorum hedges | One broadcast per entry | The same |
| Discovery attempts | One per shard and 4 to 200 ms, however many writes wait | The same |
| Relays | One in flight per write, only while a confirmed leader is silent | A partial cut |
| Credits | Their own window; 8,192 per link; 32,768 in flight per node; one per link after 1 s of silence; 1,600 resends per node and tick | Refused credits; all disks stall |
| Detours of credits | One relay per destination, changed every 400 ms | None: the simulated cluster has one cell |
| Takeovers, elections | Pre-votes; staggered attempts whose timeout doubles six times; 10 s, doubling, before a replaced leader returns | Stalls; 40% of frames lost |
| Catch-up | 1 MiB in flight per member; a retransmission per 200 ms | A restart |
| State copies | Six per sender, two per peer, eight per receiver; writes are refused before the missed log outgrows the copy | A restart with 16 KiB of retained log |
| Checkpoints | One at a time, paced by the bytes logged; 1 s after a failure | The same, with a log of 256 KiB |
| Expiry | 128 releases per node and tick | `bench/scenario expiry` |
| Dials | One per session; backoff of 10 ms to 1 s, and to 200 ms between nodes | All client connections reset every 100 ms |
| Map fetches | One at a time; a router asks at most three nodes per 500 ms | Failed dials to stopped nodes |
| Status polling | The page asks 5 s after its last answer and the commands every 500 ms, so a slow answer adds no request | None |

In two runs of `expiry` on a shared machine no operation failed, but the p99 of other writes rose from 32 to 410 ms and from 12 to 39 ms.

## Takeovers and adopted credits

With transfers from one account, a second of 300 ms flushes left the cluster without goodput. A new leader sent the credits
of all transfers in transit in one tick. That iteration outlasted the stall timeout, the successor took over, and did the same.
A tick now resends at most `MaxIterationWeight` credits. Eight seeds, in the 5 s from the trigger's start:

| Resends per tick | Takeovers | Goodput in the fourth second, % of saturation |
|---|---|---|
| All | 4 to 31 | 0, 0, 1, 3, 19, 43, 94, 99 |
| Bounded | 1 to 10 | 84 to 107 |

## Permits that waited for something else

An operation kept its permit until it ended. Once a mark had shrunk the window, transfers could hold all permits while the credits
that they needed were queued, and so could callers that waited for a turn while its holder's write was queued. Both were found by
reading, and are scripted in `lanes_test.go`.

Transfers to a stopped cell did the same to the source's other transfers. On real processes, one client sent 8,000 transfers or captures per
second into a stopped cell and 200 transfers elsewhere, for 10 s, and the source's leader was killed at 4 and 7 s. The machine was
shared, with load averages of up to 66 on 32 CPUs.

| Version | Other transfers refused, of 2,000 | Note |
|---|---|---|
| One window | 180; 221 | All after the first kill |
| Credits need no permit; permits expire after 300 ms; a refused resend needs a new one | 148; 49; 146 | 8,000 resends overflowed the node and returned to the same queue |
| Credits and expired operations need no permit | 0; 26; 0; 0 | Rejected: after the disk stall, the simulated nodes sent 108,000 requests instead of 11,000 |
| A window each for credits and late operations; all permits expire | 100; 13; 0; 0 | One of eight seeds collapsed |
| Only ordinary permits expire | 0; 10; 0; 0; 23; 0 | The resends still filled the new leader's queue |
| At most 1,024 late resends in flight | None after a kill in ten runs; before it 17, 169, 70 and 14 in four | Chosen |

The simulated results in this table predate the bound on resends per tick.
Each of the last row's four runs had latencies of 170 ms or more at that time. If the source's node is congested before the link is known to be stalled,
the window shrinks while transfers to the stopped cell hold its permits for 300 ms each, and the caller's one queue refuses both kinds.
A window per destination would separate them. It was not built: with thousands of shards, the smallest windows would add up to no limit.
Eight runs of the final code, which also has longer bursts in its queues, refused none, at a load average of about 24.

## One node fails near saturation

`TestFaultOfOneNodeNearSaturationFailsNoOperation` gives each node a CPU and offers 80% of six sevenths of the saturation.
A pause, a kill or 800 ms of delay for 1 s on the hot key's leader fails no operation in any pattern.
On real processes that shared their CPUs with other load, one run each of `peak-pause`, `peak-kill` and `peak-delay` refused 146,728, 0 and 48,433 operations,
and 58 to 208 more timed out. Their p99 was 79 to 490 ms before the fault, so they do not decide the case.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### Pings lowered the baseline

A degraded node's read latency was set to its ping's round trip: 1 ms on a cluster whose reads took 40. Three such nodes lowered the baseline, the others became slow, and their reads were hedged.
A ping now sets at least the baseline. The loop was seen in traces and is scripted in a test; its gain on real processes was within the noise.

### Expired permits kept a window open

Transfers to one account outlive their permits once credits queue. Each of 512 windows then admitted its size every 300 ms, whatever completed.
Seven nodes on three CPUs, offered 112,500/s, which is five times what they sustained; one run each. The simulator did not collapse.

| Change | Timeouts and other failures | Goodput, thousands/s |
|---|---|---|
| None | 85,827; 108,968 | 12; 9 |
| **A congested window loses each expired permit** | 1,299 | 20 |
| Marks only for a flow that has waited for 100 ms | 60,795 | 14 |
| Both | 24,324 | 17 |

At 2.5 times saturation, these changed nothing beyond the noise: counting expired permits until their operations end, no discovery at a congested leader, and half the floor of the queue's limit.
**Over 1% of the refusals still take 2.5 s in most runs.** A thin shard's queue takes 48 operations, which a window of 2 does not start within half of their timeout.

### Hedges under a slow majority

`four-of-7` on 14 nodes at 3,000 operations/s; read p99.9 and the slowest read of the onset, in ms.

| Reads that are exempt from the pacing of an outage | p99.9 | Slowest |
|---|---|---|
| 8f30b3f | 1,597 | 2,114 |
| None | 2,163 | 2,720 |
| All | 1,540, 1,458 | 2,089, 2,228 |
| None, but a redirect ends the outage | 1,999, 2,015 | 2,425, 2,490 |
| All until the shard refuses one | 1,876, 1,966 | 2,163, 2,343 |
| Both of those | 1,925, 1,966 | 2,163, 2,605 |
| **All while every member answers pings** | 1,581, 1,606 | 1,712, 2,900 |

With the last, `outage` had 1.9 requests per operation. The final rule also paces a read that a node has refused.
