# Replacing a stalled leader in milliseconds

## Problem

A write waited 120 ms for a silent leader, and a shorter stall was never seen. With one 300 ms pause of each of six nodes in turn, at 10,000
operations/s, write p99.9 in the second of a pause was 117 to 130 ms (2b31e5e). The target is the healthy p99.9 plus 5 ms.

## The floor

Two flushed rounds cannot go: the vote, and the first entry of the new term. With H the time until a client calls its write overdue, and D the
time that the leader gets to answer a probe, the worst write takes H + D + 3.5 round trips + 2 flushes. In the simulator, with a round trip of 0.4 ms
and flushes of up to 0.5 ms, that is 2.5 to 3 + 2 + 2.6 ms. Copilot's design removes H and D by ordering every write twice; it was not built, because the takeover met the targets.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is the successor | The policy's best member among the leader's eager write quorum | The best member overall: it would need its own stream of urgent appends, and the eager quorums are chosen so that two nodes share frames |
| What makes a write overdue | Silence of the whole connection, for the usual latency plus a margin that tracks the 98th percentile | The write's age, which a busy node exceeds while it keeps sending frames |
| How a hedge is marked | Not at all: a successor probes for every write that reaches it. Released clients get takeovers too | A flag would save a round trip for a write that a stale route sends to the successor. Reads correct most routes first |
| What counts as an answer | The echo of a probe's send time, within the timeout | Any frame: a node whose output is delayed by 20 ms sends a steady stream of them |
| Who must see the stall | Every voter that agrees, by its own probe | The successor alone: one bad link would depose leaders (mutant `voter_trusts_successors_probe`) |
| The poll's replies | Sent without a flush, since they bind nobody | A follower outside the eager quorum always has unflushed records, so an ordinary pre-vote costs a third flush |

## Steps, in the simulator

Seven nodes, one router at 4,000 calls/s, half of them on four keys. The figure is the longest call in the second or more after a pause, a kill, or the onset
of 20 or 800 ms of delay, at 5, 6 and 7 replicas. The longest healthy write takes 2.3 ms. `TestOnsetOfAFaultDelaysNoCallByMoreThanATakeover` keeps 15 such runs.

| Change | Longest call, ms |
|---|---|
| Takeover, but the client does not know the successor and tries the followers in turn | 5.3 to 21.2 (15 runs) |
| The client knows the successor | 5.7 to 9.9 |
| Silence before the probe counts toward D, up to half of it | No clear gain (5.7 to 9.1, and one read of 11.6): voters that exchange few frames with the leader still need their D/2. Kept, since it costs one comparison per message |
| A read no longer waits 10 ms for the dial of a killed leader | That read takes 5.2 |
| The same code over 600 runs | Median 7.6, 90th percentile 9.6, **worst 62.5**; 21 runs above 11 |
| The successor campaigns first in ordinary elections too; followers remind it of its role, and ignore a stalled leader's change of successor; the round trip in D is its lowest recent value | 6 of 450 runs above 11, worst 48.6 |
| All of D is its lowest recent value; a successor in a pre-vote can still take over | 2 of 450 above 11; median 7.4, **worst 11.2** |

Fifteen runs hid all of these; one real run of 43.5 ms (twice the 20 ms delay) led to the 600. The causes:

- **D followed the fault.** The round trip and its tail rise within tens of milliseconds of a delay's onset, so a shard whose first write came later found D at 20 to 40 ms, and its slow leader
  answered "in time". The lowest value of the last one to two seconds outlasts the health verdict. The lowest ever would stall a peer for good after a route change.
- **The delayed leader renamed its successor.** It sees its own delay as a stall of every peer. Its followers learned the new name at different times, and passed writes to each other.
- **Two candidates.** At 120 ms the ordinary election began beside a takeover, split the vote, and cost a 32 ms retry.

Reads were at first worse than writes on real processes (16 to 24 ms). A hedged read of a key with an unsettled write waited at a follower for the commit index, which came with the next 20 ms tick.
The follower now asks for it.

One existing test failed on the way: with four of five replicas at 800 ms, a shard had no fast quorum after 10 s. A delayed leader's verdict lapsed when its frames began to arrive, which cancelled the
fast candidate's ballot. A campaign now continues while the leader is stalled.

## On real processes

Seven nodes on one machine. The figure is write p99.9 in the worst second, in ms; 2b31e5e had 117 to 130. These are the runs on a quiet host.

| Commits | Operations/s | Healthy | Pause | Kill | Onset of 20 ms |
|---|---|---|---|---|---|
| fc9f148, 94a67e6; 6 replicas | 10,000 | 3.6 to 4.8 | 5.4 to 6.7 | 6.0 to 9.3, one a narrow miss | 4.4 to 7.6, and the 43.5 above |
| The same | 100,000 | 6.2 to 8.3 | 8.4 to 10.8 | 7.5 to 11 | 6.8 to 10.4 |
| 8ecdbb3, half of the runs with profile-guided optimization; 5 replicas | 10,000 | 4.1 to 5.8 | 5.3, 5.4, 8.1, 9.7 | | |
| The same, 6 replicas | 10,000 | 3.6 to 5.6 | 5.2, 7.1, 7.5, 8.5 | 6.0, 6.7, 7.2, **43** | |
| The same, 7 replicas | 10,000 | 3.8 to 5.3 | 5.8, 5.9, 6.0, 6.2 | | |

The 43 is unexplained. It would fit a failed first ballot and the 32 ms retry, but no trace was kept, and the next case of that run had a 58 ms delay of reads and writes
with the faulty node already avoided, so the host is a suspect too. Eighteen more kills (8ecdbb3 and e2631f0) ran on a somewhat busy host, with a healthy p99.9 of 7.3 to 22.7:
14 met the target, and the others missed it by 0.1, 0.3, 3 and 15 ms. Runs on a host that withheld CPU reached 360 ms. The full peak was not measured.

## False takeovers

A timeout of 2 ms takes scheduling delay for a stall. A false takeover is safe, but it costs its shard two flushed rounds and a later handover back.

| Healthy cluster | Rate |
|---|---|
| 30 one-core VMs | 8 takeovers per second |
| 63 VMs at the peak | 18 to 24 elections per second, and up to 12 vote changes |
| One machine with mixed CPU limits | 280 to 610 per run |

A node now lengthens a peer's timeout after stalls that ended soon (610c8f1), and shares part of that backoff among all peers (b447edd), since a starved node sees every
peer late. The effect of the shared backoff on these rates has not been measured.

On one machine at 10,000 operations/s, with the backoff, six healthy runs of 15 s had 0 to 4 takeovers each.

[Excused lateness](excused-lateness.md) later replaced the backoff.
