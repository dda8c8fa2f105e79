# Rounds and acknowledgements per peer

## Problem

On a quiet 32-vCPU machine, saturated `wallet` cost 5.2 µs per operation with 14 shards, 5.4 with 128 and 16.6 with 1,024, which reached 520,000/s.
With 1,024 shards an iteration has two or three requests for each shard that a node leads, so nothing is batched: an operation causes 0.4 read rounds and 0.15 rounds of appends.

The profile had no hot function. It charged the time to the first instruction that reads each object: `HasData`, `NoteFlush`, `findPeer`. A replica has 7 KiB in a dozen allocations,
a node has 877 of them, and every message, completed flush, fast tick and tick ran the whole `Flush` of its shard. **The cost is cache misses, not messages**: encoding and decoding were 3%.

## Each change's own gain

Saturated `wallet` with 1,024 shards and history, in two series on that machine. Cells are server µs per operation, and thousand operations per second.

| Build | First series | Second series |
|---|---|---|
| Before | 15.4, 562 | 12.8, 713 |
| A message flushes its shard only if it leaves work; acknowledgements wait in one array per batch; fast ticks skip a leader that is not late | 12.4, 745 | 12.0, 771 |
| One read round for all shards that a node leads | 13.4, 661 | 11.4, 821 |
| The shards of 32 inputs are prefetched together | 11.1, 839 | 12.4, 734 |
| A steady follower gets every eighth tick | 9.6, 1,027 | 10.0, 982 |

The machine's neighbours move a run by 15%, which hides the third and fourth rows. `BenchmarkEventLoops` ran the builds at the same time on a busy machine: 14.0 against 13.0 µs for the second row,
12.4 against 10.7 for the third, and 11.3 against 8.4 for the fourth. With 128 shards all four together gave 6.29 and 6.34 µs against 6.40 and 6.48.

## The shared read round

| Option | Verdict |
|---|---|
| A counter per node that rises whenever a replica changes its term or flags, and stands for all shards | Not built. Every election would cost all shards a second round trip, just when a stall must be masked, and each change of a replica would have to remember the counter |
| A bit per shard: "my last term is yours" | Not built. A replaced process is recognized by its index, so the leader would have to send that too, and the read rule would exist twice |
| A list of shards, answered by their positions (chosen) | About 15 bytes per shard. Each shard counts the replies with the unchanged `evaluateRound`, so the safety argument is the same |

Anything unusual dissolves the round into ordinary ones that keep their replies, so the hedge leaves at the same time as before.

Appends keep their messages. A dense encoding would save part of those 3%, and would need its own ordering against handovers and votes.

## Later changes

| Change | Gain |
|---|---|
| A follower's read applies no entries of other keys. Before, the reads that clients divert from a busy leader made every event loop apply six times the writes | Keyed `wallet` at 1.6 million/s, which is above capacity, completed 1.12 and 1.33 million/s before, and 1.18 to 1.40 in five runs after. The machine was disturbed, so that shows little |
| New ranks of the peers wait 40 µs per active shard, and `findAvoided` asks 6 questions instead of 30. Under load the ranks changed at most evaluations, and policies were 4.6% of the time with 1,024 shards | With the next row: 12.4 and 10.6 µs before, 10.0 and 9.9 after |
| Followers skip ticks from 16 active shards instead of 128, since ticks were 7% of the nodes' time on 300 machines | Not measured on separate machines |

A new test of the skipped ticks failed at once: the archive had begun to poll its files less often, and reported "not idle" in between, which undid half of the skipping.

## Two peers instead of four (reverted)

A frame costs about 11 µs on loopback, whatever it carries. With seven nodes and six replicas, a third of a leader's shards lacked one of its two neighbors in the ring, and asked the next peer instead.
One such shard in an iteration is enough, so every node exchanged frames with four peers. The commit "Give a new shard of seven nodes a leader with both ring neighbors" chose leaders that have both.

| Load with 128 shards | Peer frames/s | Server µs |
|---|---|---|
| Keyed `wallet` at 750,000/s, the least disturbed runs | 76,000 and 73,000 → 42,000; in a later series 44,000 and 58,000 | 11.6 and 11.8 → 11.3; later 11.4 twice |
| Saturation, one run each | 42,000 → 32,000 | 6.49 → 6.35 |

Noise in the peers' ranks still added a third peer at times. Larger cells have [triples](small-machines.md) for the same purpose.

**It is reverted**, because `TestOverloadKeepsItsGoodputAndEnds` then had a takeover 50 ms into a tenfold overload on one shared CPU: in one seed of ten, against none without it. The cause was not found, and 3% does not justify that.
Changing the leaders of the simulator's clusters also exposed [a blocked window](#a-blocked-window-found-on-the-way) and [a slow split vote](split-vote-after-outage.md), which fixed seeds had missed.

## What did not help

| Option | Result |
|---|---|
| Prefetching only the 12 or 13 cache lines of a replica that an input reads, instead of all 24 | 4,838 against 4,875 ns in `BenchmarkEventLoops` with 1,024 shards. The time is in the first line of each object |
| Huge pages for the heap | 8 to 10% in that benchmark. On the cluster 9.9 against 9.6 µs and 8.2 against 10.0 with 1,024 shards, and 2% with 128. Go has no interface for them |
| Spreading the followers' ticks over several iterations, since together they stall the loop for 1 ms. It is the commit "Spread the ticks of steady followers over several iterations" | Keyed `wallet` at 750,000/s: write p99 21.6 and 20.4 ms against 17.3 and 15.6, and 2% more CPU. With 1,024 shards, one run: 10,600 hedges/s against 18,900, at the same CPU time |
| Fewer hedges at saturation | **The premise holds only on shared CPUs.** On the quiet machine, `--hedging off` gave 5.28 against 5.43 µs and 211,000 against 203,000 read rounds/s. Of the reads, 0.2% were hedged for their age, 1.3% after silence, and 1 to 2% were diverted from a busy leader. On four shared CPUs 14% were hedged, nearly all after real silence, which must stay |

## A blocked window, found on the way

Another placement of leaders made `TestFaultOfOneNodeNearSaturationFailsNoOperation` fail in one seed of ten: while a leader was paused, one node sent no credit to its successor for 1.3 s.
The successor had refused ten duplicates as settled. Each still waited for its first attempt, and kept its permit, in a window that marks had shrunk below ten. Such an operation now frees its permit.

## Result

Saturated `wallet` with 16,384 operations in flight, in three alternating runs of 5 s. The new build has history, which adds about a tenth, and every other change of the release, including the reverted choice of leaders. The host delayed the machine's CPUs in all three series.

| Build | 128 shards: million/s; server µs | 1,024 shards | Ratio of the CPU times |
|---|---|---|---|
| `ef65440` | 1.66, 1.47, 1.39; 6.2, 6.4, 6.8 | 0.68, 0.85, 0.72; 12.9, 10.8, 12.4 | 2.08, 1.70, 1.82 |
| Now | 1.45, 1.67, 1.51; 7.0, 6.5, 6.9 | 1.09, 1.03, 1.04; 9.5, 10.0, 10.0 | 1.36, 1.53, 1.44 |

**All three targets are missed**: twice the rate at 0.65 times the CPU, a ratio of 1.25, and 1.5 million keyed operations/s at a write p99 of 10 ms.
That p99 is 10.8 ms at 400,000/s and 16 to 17 ms at 750,000/s. At 1.5 million/s the cluster is overloaded, and completes 1.2 million.
Keyed transfers cost 123 µs with 1,024 shards against 72 with 128, in one disturbed run each; the latter had 3,176 failures.

## Where the time goes, and what stands in the way

Keyed `wallet` at saturation with 128 shards and history: 1.56 million/s at 7.0 µs. The limits are estimates.

| Part | Share | µs | Limit, µs |
|---|---|---|---|
| Followers' apply jobs | 28% | 1.9 | 1.0: five replicas, at four cache misses per entry |
| The loop: the leader's applying, and its prefetch | 12% | 0.8 | 0.3 |
| The loop: socket calls | 11% | 0.8 | 0.4, with iterations twice as long |
| The loop: decoding, admitting, reading the key and responding | 19% | 1.3 | 0.6 |
| **The loop: rounds, appends, acknowledgements and ticks** | 9% | 0.6 | 0.3 |
| The loop: decoding followers' entries for their key hashes, and the rest | 8% | 0.6 | 0.1 |
| The flusher, the archive and the runtime | 13% | 0.9 | 0.5 |

- **With 128 shards the protocol was never the cost.** The guess of 26% came from shared CPUs. On the quiet machine 14 shards cost 5.2 µs and 128 cost 5.4, so no redesign of the messages could gain more than 5%.
- **The rate is that of one thread per node.** The loops take 60% of the time and are about 90% busy, so twice the rate needs 2 µs on the loop instead of 4.2. The table shows that no single part would give that.
  Sockets and decoding, a quarter of the loop, could move to other threads; the rest needs [shard groups](shard-groups.md).
- **With 1,024 shards** the extra 3 µs are cache misses in the receipt of appends and acknowledgements (0.85 µs) and in the leader's flush (0.8), at one or two entries per message.
  A third of those messages go to members outside the fastest quorum. Sending them every 160 ms instead of 20 might save 0.5 µs. It was not built, because a write would have only three copies for that much longer.
- **Half of the tail is outside the nodes.** At 750,000/s they measured a p99 of about 5 ms for a read and 8 ms for a write, while the generator saw 10 and 16, the latter with the read of a compare-and-set.
  One iteration in 2,000 took over 2.5 ms, but one flush in 120 took over 4 ms, and a write waits for up to six on a disk that all nodes share.
