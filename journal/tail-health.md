# Judging a node by its tail

## Problem

[Health](health.md) used minimum latencies. A node paused for 80 ms twice a second took write p99 from 4.4 to 65 ms and stayed healthy, and
so did one paused 60% of the time. The verdict must find stalls of 10 ms in 5% of the time within 5 s, and must not fire on equal noise.

## What is measured

- **Round trips cannot see a stall.** A peer echoes only its newest timestamp, so the frames that waited during the stall give no sample.
  The one-way delay of every frame does, less its recent minimum, which cancels the clock offset. The receiver returns the highest value in its next header.
- **A node measures its own stalls** as the delay of its event loop past its deadline. A thread that sleeps 1 ms would see more, and was not
  built: on a small VM a wake-up costs as much as a frame. An idle loop's deadline is up to 20 ms ahead, so a late frame dates the start of the stall.
- **A node judges itself** and publishes the verdict. All planners then agree, also in other cells, and the state is linear in the peers.
  A node whose frames do not arrive is Down anyway. The cost is 2 to 4 bytes a frame, and about 30 more every 120 ms.

## The test

Each 250 ms is late or not at 3, 6, 12, 24, 48 and 96 ms. A node has a fault if its count of late intervals in 4 or 8 s has a log-likelihood
ratio of 10 against its peers' share at half that level. A quantile against the peers' was rejected on paper: with a short memory, three rare events in a row
are a fault, and with a long one, one 50 ms outlier at each peer hides 80 ms twice a second.

Seven monitors in virtual time, 180 runs of 10 minutes with equal noise: stalls, late flushes or late frames, from 50 ms in 0.05% to 30 ms in 5%.
Detection is the median of 41 seeds.

| Variant | False verdicts | Those that move votes | Finds 10 ms in 5% / 80 ms in 16% / 100 ms in 5% after |
|---|---|---|---|
| No reference: a fixed share | 187,386 | 6,301 | 3.3 / 1.3 / 5.3 s |
| The peers' last 4 s | 2,852 | 1,122 | the same |
| + their average over 32 s, at the same level | 78 | 50 | the same |
| The same at half the level | 33 | 16 | the same |
| That with a ratio of 7 | 267 | 154 | 3.3 / 1.3 / 5.2 s |
| That with a ratio of 13 | 5 | 4 | 3.3 / 1.8 / 7.1 s |
| Ratio 10, the peers' odds doubled (chosen) | 10 | 2 | 3.3 / 1.3 / 5.3 s |

Tripling the odds, or more windows for the reference, left the same 10, so those probably had no late peer to compare with. One run in 90 with
such noise therefore still moves votes.

**Leaders first, then votes.** The verdict outlasts the last late event by 4 s, so its age says nothing. It moves votes only if another interval is late 0.5 s or more after
its start. By then the leaders have left, so lateness that they caused, or a run of bad luck, costs no reweight. It costs one more stall: see the misses.

## Wrong guesses

- One stall was counted twice, as the loop's delay and as its frames' lateness in the next interval, so two stalls made a fault.
- Links to peers on probation were left out as explained. A node that loses packets sees every peer Down for moments, so it left out all its links and was never judged.
- With all nodes delayed by 800 ms at once, all judged themselves: the onset is late in four intervals, and the peers had published none, because they
  were Down to each other then. The readiness tests found it. A link's history is now cleared while its peer has a fault.
- The lower threshold that keeps a fault alive applied to all three sources, so a lossy node was soon said to stall.

## Two nodes that are slow to all but each other

Their fastest link is fast. The second comparison takes each node's round trip to half its peers against the median node's. A distant zone looks the same,
and must keep its votes, so a group that is a whole zone is exempt up to 350 ms.

## Lateness that follows the leadership

A leader above 70% of its CPU is excused below 48 ms, and sheds load instead. If CPU use does not explain its queueing, as behind a capped NIC, nothing tells it
from a node with late messages until its leaders have left. It then looked healthy, and they returned 15 times in 5 minutes, where the first release moved none. A second
such fault now keeps them away for 5 minutes: one return, and no reweight. That is still more than none. `TestQueueingMovesNoLeader` had first been given a CPU figure, which hid this;
it has its original workload again, since [a standing queue is excused](damping.md) in place of that rule.

## On processes

Seven nodes on 10 CPUs of a shared machine, 10,000 operations/s, one run each. Seconds from the onset.

| Fault of one node | Named | No leader | No vote | Write p99 before / after, ms |
|---|---|---|---|---|
| Stalls of 10 ms, 5% of the time | 2.3 | 2.3 | 3.0 | 5.4 / 4.5 |
| Stalls of 10 to 100 ms, 5% | 3.4 | 3.2 | **6.4** | 6.2 / 6.0 |
| The same, 60% | 1.0 | 1.0 | 1.5 | 7.0 / 5.3 |
| 20% of a CPU | 1.3 | 1.3 | 2.0 | 11.3 / 7.3 |
| 5% of messages late | 0.7 | 0.7 | 1.4 | 23.9 / 20.2 |
| 5% of flushes late | 1.0 | 1.0 | 1.9 | 15.4 / 28.0 |
| 15% of packets lost | 1.2 | 1.2 | 1.9 | 3.9 / 5.1 |
| 1 Mbit/s | 0.9 | 0.6 | 1.5 | 3.9 / 4.4 |
| 1% of packets lost | **never** | | | 21.9 / 8.4 |

**The verdict's own gain** is the name and the vote, not latency. The same build with the verdict removed, and with equal votes, alternating in `scenario --short stall-20`:

| | Write p99 before / after, ms, by run | Named after, s |
|---|---|---|
| No tail verdict | 5.3 / 4.4, 13.1 / 12.6, 11.5 / 11.5, 11.5 / 5.2 | never; once 6.7, for another cause |
| Verdict | 6.6 / 3.4, 8.4 / 7.7, 11.8 / 19.2 | 1.5 to 2.5 |
| Verdict, equal votes | 7.6 / 9.2, 13.7 / 10.0 | 1.4 to 2.0 |

The differences are within the machine's noise. Takeovers alone strip a stalling node of its busy shards, and those wait 10 s to return. The cost without the verdict, a takeover after each return, falls outside these short runs.

**Under heavy noise, mild faults are not named.** Three rounds ran on a host that withheld about 12 of 32 CPUs, with a healthy write p99 of 60 to 180 ms. Stalls in 60% of the time, late messages and the bandwidth cut were named in all
three, late flushes and the starved CPU in one, and stalls in 5% and losses of 1 and 5% in none. Three runs of 30 s at 80% of saturation on that host changed no table. No 10-minute run on processes was made.

## Misses

- **Loss of 1 to 5% was not named on processes**, in any of 14 runs, all beside other load. A busy link repairs a loss in about 2 ms, under the lowest level, and the idle links give few events.
  The kernel's retransmission counters would show it directly. They were not built.
- Stalls of 100 ms in 5% of the time are 2 s apart. The verdict needs three and the vote four, so the median is 5.3 s, and one seed in ten takes over 12 s.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

  The kernel's retransmission counters would show it directly. They were [built later](gray-failure-rows.md#packet-loss).
