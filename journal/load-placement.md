# Moving leaders by load

## Problem

A 1-core node led the merchant's shard at both 63 and 297 nodes, and got it back after each verdict. The key's p99 was 128 and 226 ms, against 46 and 52 for other writes.

## Options

| Signal | Verdict |
|---|---|
| Latency | Tried in [scale.md](scale.md#flapping): a node is fast once it has lost its shards, so each move caused the next. |
| CPU use | Not built. Batching makes it almost flat in the load, so it cannot predict the effect of a move. |
| Requests led per unit of capacity (chosen) | Additive, so a leader computes both nodes' state after a move, and can refuse a return. |

CPU use only corrects the capacity, for a node that the map overrates. A move must lower the higher pressure by a fifth. Shedding starts at 1.6 times the cell's mean, and a
return must stay under 1.4. Both are reasoned, not tuned: the hottest shards of `wallet` put an equal node at about 1.4.

- **The leadership moves first, and the extra vote 2 s later**, the reverse of other moves. A key that is hot for a moment then costs no table change, and
  the limit of four changes never delays the relief. Between equal nodes no vote moves.
- **Replicas do not move.** With capacities 1, 3 and 7 in cells of 9, every shard at 9, 18, 63 and 297 nodes already has all three strong nodes of its cell. At 60 nodes, 12 of 481 shards have one, and the rest at least two.

## In virtual time

`go test -v ./internal/planner -run 'Hot|Saturated'`, nine nodes at the peak's pressure:

| Case | Result |
|---|---|
| One hot key on a 1-core leader | A 4-core leader after 1.5 s and its extra vote after 3.6 s. No shard moves twice in 5 minutes |
| The key moves every 3 s, 100 times | A 4-core leader each time, and at most 4 table changes per shard in 5 minutes |
| Three hot keys on one node | Three leaders within 5 s, no reweight, and no action after 35 s |

## On processes

`bench/mixed-hardware.sh` on 32 vCPUs: 200,000 operations/s, and 40,000 `Add`s/s on the hot key, or 20,000 on each of three. Three alternating runs of 12534ea and 89a94d6; p99 in ms.

| | Before | After |
|---|---|---|
| Hot keys that ended on a 4-CPU leader | 3 of 21 | 18 of 21 |
| One key, after 5 s | 62.7, 9.3, 9.7 | 10.3, 9.9, 9.6 |
| Other writes meanwhile | 8.5, 6.8, 6.6 | 6.7, 6.8, 7.1 |
| A key that moves every 4 s, after 2 s | 5.8 to 24.3 | 5.9 to 10.3 |
| Three keys at once, after 5 s | 8.4 to 35.6 | 7.1 to 28.8 |
| Table changes | 0 | 8 to 12 |

The move removes the bad runs and gains nothing in the good ones: on loopback one CPU nearly copes. The hot key stays about 3 ms slower than other writes, which misses the target.
Both builds had 280 to 610 elections per run with no fault, and the three keys that ended on a weak node had probably been taken over by it. Members that a hot shard would overload now come last in its
eager quorum and as successors. After that, 40 of 42 keys ended on a 4-CPU leader, on a host so starved that no latency from it is usable.

## The merchant among reweights, pauses and zone cuts

At 300 nodes the hot key's p99 was 438 and 342 ms in two phases, against 81 and 73 for other writes. The simulator reproduces it: nine nodes of 1, 2 and 4 cores in three zones, 22,500 operations/s,
5,000 `Add`s/s on one key, and costs at which a 1-core node cannot lead that key. Its votes are set at random every 100 ms. Then the three strong nodes pause for 1 s in turn, every 3 s, and then a zone is cut off.

Under reweights alone, every bad run had a 1-core leader. There were two causes:

- Only the leader knew the shard's work. A leader that loses its votes hands over at once, and one that had not measured yet took any member. Every replica now reads the write rate from its log.
- With the strong nodes on probation, a 1-core leader kept the shard for good. A member on probation is now a target if the shard would overload another.

| 16 seeds; the hot key's p99 in ms, median and worst (samples of 100 ms with a 1-core leader) | Reweights | With pauses | Zone cut, after 3 s |
|---|---|---|---|
| Before | 56, 347 (15) | 327, 1,200 (83) | 24, 1,126 (30) |
| The rate from the log | 35, 37 (0) | 210, 1,161 (66) | 24, 495 (5) |
| And targets on probation (chosen) | 35, 37 (0) | 350, 932 (45) | 24, 182 (0) |
| Any overloaded node may shed to nodes on probation | 35, 37 (0) | 158, 1,080 (39) | 26, 35 (0) |

The last variant had a 1-core leader in 20 samples at the onset of the cut, where the chosen one had none. A weak leader that hands an inherited hot shard on at once gained nothing in 12 seeds (29 samples against 34).

**The target of 1.5 times the other writes is missed under reweights.** Other operations have 19 to 27 ms there. About once a second the forced table takes the leader's votes, and each handover delays writes by about 20 ms.
With all strong nodes pausing, the cell itself is overloaded: in the two seeds that were traced, healthy strong nodes were judged slow, and the table or the verdicts left no strong leader. With one strong node that pauses every 5 s,
9 of 12 seeds were within 1.5 times before and 8 after, and the worst has 101 ms. Three seconds into a zone cut, 16 of 16 are. A zone cut at this load overloads the cell in about one seed in twelve. A shard whose preferred leader is weak has three weak members, so without one zone every write waits for one of them.

With no fault and no reweight, 12 runs of 8 s had 4 elections and no vote change, or 0.5 elections per second and 100 nodes. None of the four simulated overloads moved a vote.
