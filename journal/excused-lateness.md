# Busy is not stalled: the lateness that is excused

## Problem

The stall timeout was 2 ms plus a backoff, against iterations of 30 to 50 ms under load. Each takeover added load, so a hot shard collapsed, even below saturation.
With no fault, 300 machines ran 30 elections and 13 vote changes per second. Five mechanisms each excused some lateness by their own rule: the takeover backoff,
the longest local pause, a busy flag for the tail verdict, the tail of the round trip, and the typical stall in the ranking.

## Design

Each node reports a *peak* of its lateness: that of its event loop, or of the frames on its median link. It decays in 8 s, and an update at most doubles it, so one
stall excuses little. From protocol version 3 a node with a backlog also sends its share of time with one, and its peak, in every frame.

With *cell* as the median peak, the lateness excused for a node is 3 x (cell - 1.5 ms), plus 3 x its own excess over the cell, up to a limit. The limit is 48 ms times its load
(backlog, or CPU use above a half), or 10 x (cell - 1.5 ms) if that is more, and at most 48 ms. An observer also excuses 3 x its own peak, since it may be the successor.

| Consumer | Threshold |
|---|---|
| Takeover | Its cost (3 round trips, 2 flushes) plus the excused lateness |
| Down; a constant delay; a stalled flush | The fixed margin plus the excused lateness, or up to 144 ms beside a backlog |
| Tail verdict, for leaders and votes | Levels below the limit do not count. CPU use raises it, a backlog does not: a starved node has one too |
| First quorum | Half the node's excess is added to its round trip |

Down, the constant delays and the tail remain three tests. A minimum and a distribution above that minimum answer different questions, and the readiness rule
needs an answer after two stalls. The hedge delay still follows the average round trip. The detector went from 2,140 lines and 66 constants to 2,113 and 54.

## A false stall at every change of verdict

Healthy nodes beside flapping ones lost their votes. The guess was late frames from the third node, but 45 flapping patterns among bare monitors showed nothing.
A trace of the simulator did: healthy nodes recorded a stall of 3.95 s at 3.95 s. A changed verdict set the tick's deadline to 0, and the next iteration measured its lateness from that.
If all peers see the change, the reference rises and hides a real fault. If only some do, as beside another cell or on one bad link, they judge themselves slow.

## Overload

Transfers from one account at 112,500/s, seven nodes on three CPUs of a quiet machine, before the admission queue existed; three alternating runs.
This is the first version, with a decay of 2 s and a factor of 2.

| | Goodput, thousands/s | Takeovers | Verdicts | Vote changes |
|---|---|---|---|---|
| Before | 73, 30, 26 | 316, 439, 502 | 7, 73, 31 | 0, 42, 86 |
| Excused lateness alone | 82, 74, 81 | 133, 97, 90 | 0, 0, 0 | 0, 0, 0 |

In the simulator (seed 1), 0.9 times saturation went from a collapse to no goodput, with 34 takeovers, to the whole offered rate with none. At 2.5 times it still collapsed,
as it did with leader moves off: that takes [admission](admission.md). With both, four patterns at 2.5 and 10 times saturation had no takeover, verdict or vote change.

## Separate machines

24 nodes of 1, 2 and 4 cores in three zones, TLS, 2,500 operations/s per node and 5,000/s on a hot key; 50 healthy seconds per run, all on the same machines, whose speed varied.
The targets for 24 nodes are 0.24 elections and 0.05 vote changes per second. Rows marked * wrote a trace from the event loop.

| Build | Elections/s | Vote changes/s | Write p99.9, ms |
|---|---|---|---|
| 8f30b3f, the first three runs | 2.5, 2.1, 2.8 | 0, 3.7, 2.5 | 63, 63, 50 |
| Only the false stall fixed | 2.3 | 0.14 | 55 |
| Decay of 2 s, excess only under load* | 2.4 | 1.3 | 65 |
| Decay of 8 s and the weaker machine's excess, with the first ranking* | 0.14, 1.9 | 0.08, 0.08 | 68, 129 |
| That with the final ranking* | 0.64, 0.22, 0.24 | 0.02, 0, 0.04 | 124, 69, 73 |
| 8f30b3f, alternating with the next row | 1.4, 2.4, 1.3 | 0.3, 1.3, 0.6 | 53, 47, 58 (54, 44, 42) |
| e28725e, which also has admission and the damper | 0.56, 0.20, 0.40 | 0.04, 0.02, 1.2 | 69, 52, 65 (50, 51, 48) |

Figures in parentheses leave out one generator, whose machine had become slow. In the runs with 124 and 129, one four-core node stalled for up to 33 and 74 ms, and mostly kept its role.

**The first version gained nothing.** One-core machines stalled for 20 to 35 ms in a tenth of the intervals, the median machine for 5, and their CPU use of 60% explained little.
Replaying the traced probes against other rules gave these counts of stalls; the last seconds had a stall of many machines, which no rule hides.

| Decay, factor | Only the cell's peak | A weaker machine's excess too |
|---|---|---|
| 2 s, 3 | 849 | 192 |
| 8 s, 2 | 864 | 147 |
| 8 s, 3 | 426 | **74** (chosen; the median timeout is 57 ms) |
| 8 s, 6 | 65 | 31 |

A factor of 6 would also lengthen the timeout of a first pause on a strong machine, which the excess does not.

**The targets are missed.** Elections fell to a quarter, and met the target in one run of three. Vote changes met it in two; the 1.2 were votes that returned after a verdict before the measured period.
Write p99.9 is about 6% higher without the slow generator, which is within the runs' spread, and 17% higher with it. The first second of a fault costs more, since the timeout is longer:
write p99.9 was 82, 79 and 69 ms against 57, 74 and 47 for 80 ms pauses, and 71, 103 and 99 against 48, 51 and 71 for a delay of 800 ms.

**The tail verdict stays.** With longer timeouts, takeovers no longer strip a stalling node of its shards for good. From 5 s after the onset of 80 ms pauses on one node in seven,
write p99.9 was 110 and 112 ms without the verdict, with 4.9 and 9.4 elections per second, and 47 and 63 ms with it, with 0 and 1.4. A third run with it had 123 ms, and a slow generator, as had the second without.

## Wrong guesses

- The decay of 8 s still excused 9 ms when all noise had been gone for 8 s. A peak now ends after 7 s with no sample above the timer's tolerance,
  which changes nothing for a node that is late at all in that time. The runs above predate this.
- A decay of 8 s hid constant delays: their onset is lateness until the minimum follows, and it raised the peak. A spike now counts only once it has fallen by half.
- The ranking first ignored an excess under three times the cell's peak. Weak machines then joined the first quorums, and hedges rose from 270 to 490 per second to 750 to 1,070.

## The stall targets

One quiet machine, write p99.9 of the worst second in ms, three alternating runs. Bold figures miss their target.

| Case | Before | After |
|---|---|---|
| A pause of 20 to 80 ms at 10,000/s (first version) | 5.9, **17.3**, 4.8 | 4.0, 3.8, **20.5** |
| The same at 100,000/s | 6.8, 7.5, 7.6 | 8.6, 7.8, 7.8 |
| A kill at 10,000/s | 12, 9.9, 6.1 | 11.1, 11.1, 4.2 |
| The onset of 20 ms at 100,000/s | 11.3, 10.1, 10.4 | 14.5, 11.5, 8.1 |

The two misses are unexplained, like the 43 ms in [takeover.md](takeover.md).
The peak of 750,000/s is unmeasured: on 20,000 keys both builds failed operations, and so did both on a busy machine.
