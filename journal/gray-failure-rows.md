# Lost packets, false verdicts under overload, and a majority of slow disks

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

The stall cases were rerun after the detector's rewrite, on five CPUs of a shared host at 10,000 operations/s. docs/performance.md has the results. Three kinds of miss led to changes.

## Packet loss

A loss of 1 or 5% was never named, in four runs. A trace showed why: at 1% the busy links were 3 to 5 ms late, under the lowest level of 6 ms, and the idle ones 20 ms about once in 2 s, mostly on links that are trimmed as the worst.
A lower level was rejected on that trace, since the cell's own peak was 1 to 4 ms.

The node now reads `TCP_INFO` of each peer connection four times a second. The share of lost segments is a fourth source of the same tail test, with the same trimming and reference.
Retransmissions that the receiver reports as duplicates do not count, because jitter causes them. Adding the share to the frames' lateness would need no new header field, but equal loss everywhere would then hide late frames.

At 1% the node is named after 1.9 to 2.2 s and has no vote after 2.5 to 3.2 s (four runs); at 5%, after 1.1 to 1.2 and 1.6 to 1.7 s (two runs).
The injector sits above TCP and adds its losses to the kernel's count. That count is tested with a socket filter on one connection, and **not with a cluster on a lossy network**. A node that loses only what it receives is not counted.

## Overload

`overload-spread` at 2.5 and 10 times saturation, seven nodes on two CPUs. The builds ran in sequence, not alternately. Cells count runs.

| Build | Runs | With a verdict, polled or traced | With a vote change |
|---|---|---|---|
| Before | 12 | 4 | 5 |
| The backlog's margin adds to the excused lateness; the cell's highest backlog widens the planner's tolerance | 9 | 0 | 1 |
| The same margin; the queueing of the designated leader widens the tolerance | 8 | 0 | 1 |
| Final, on a later base with other changes, and polled only | 8 | 0 | 0 |

The verdicts were Down for 10 to 160 ms, after a silence of 261 to 279 ms against a threshold of 260. The vote changes needed no verdict: the extra vote moved to a member with a lower predicted latency.
Excusing that by the backlog was a wrong guess, since nodes that wait for a CPU often have none. The final rule is the third row's, and also counts a rise of the round trip as queueing up to the peer's peak of lateness.

## A majority of slow disks

A leader commits on its followers' flushes, so replacing it gains nothing while those are slow too, and the election costs one to two slow flushes per round. Such a leader now stays, and its followers do not campaign,
while its flush takes at most 8 times the fastest write quorum's latency. It changes the table and then hands over. No other factor was tried.

Simulator, nine nodes in three zones, flushes of 800 ms from onsets spread over 200 ms, a timeout of 5 s, ten seeds.

| Replicas, slow nodes | Longest call before: median, worst, s | Failed | After | Failed |
|---|---|---|---|---|
| 6, 4 | 4.5, 4.8 | 0 | 1.5, 3.1 | 0 |
| 6, 5 | 4.6, timeout | 99 | 2.4, 3.1 | 0 |
| 5, 5 | 4.1, timeout | 148 | 1.5, 3.1 | 0 |

With five slow disks some calls stay slow for about 6 s, where they did for 5.3 s, and in one seed of ten for over 10 s, as before.

## Equal fixed votes

One run each at six replicas, not alternating. The host was busier in the runs with `--equal-votes`, so compare each cell with its own healthy figure. Cells are write p99 in ms, healthy / with the fault.

| | Stalls, 20% | Late messages, 30% | Late flushes, 30% | 1 Mbit/s | Mixed hardware, p50 |
|---|---|---|---|---|---|
| Weights | 1.8 / 1.9 | 1.7 / 1.7 | 2.0 / 2.0 | 4.6 / 4.7 | 0.7 / 3.0 |
| Equal votes | 6.0 / 3.2 | 2.1 / 3.8 | 3.7 / 6.6 | 2.9 / 4.2 | 1.4 / 7.6 |

Against one faulty node the differences are within the host's noise, so weights show no gain. On mixed hardware they do, as the scenario's model predicts: a commit takes 2.0 ms instead of 4.4.

## Left

- **Five of nine nodes with delayed frames.** Without CPU limits, one of 30 seeds failed nine calls. All five replicas of a shard were slow, so each round took 1.6 s. The [saturation on machines](slow-quorums.md#63-machines) was not addressed.
- **Stalls in 5% of the time** arrive 0.9 times a second. The verdict needs three or four and the vote one more, so by arithmetic about half the runs miss 5 s. Even a rule of two stalls would miss one in ten, and two stalls must be no fault.
