# Small machines: frames, not operations, use the CPU

## Problem

One cell of 18 VMs (six each of 1, 2 and 4 cores; three zones; TLS) ran `wallet` at 45,000 operations/s, the per-node
peak. Read p99 was 69 ms. The machines used 23 cores, of which wqkv had 9: the rest was the kernel and the tunnels
between the VMs, about 100 µs per frame and direction. The 1-core nodes also lost a quarter of their time to the host.

Every row is one 11 s run on shared hosts. The same settings gave a read p99 of 41 and of 52 ms a few minutes apart
(with intervals of 1.5 and 2 ms), so small latency differences mean nothing. Frame counts were stable.

## Options

| Change | Peer frames per operation | Machine cores | Read p50 / p99, ms |
|---|---|---|---|
| Goroutine per connection, no pacing | 2.33 | 23.1 | 10.2 / 69 |
| the same with cells of 9 | 2.40 | 23.9 | 12.5 / 50 |
| epoll loop with CPU-adaptive pacing | 1.32 | 19.9 | 8.8 / 48 |
| + triples | 1.36 | 20.2 | 7.6 / 56 |
| epoll loop + iterations at least 2 ms apart | 0.55 | 15.2 | 9.8 / 36 |
| + triples, hedges after 6 ms, wider tolerance for equal peers | 0.55 | 15.2 | 12.5 / 52 |
| 3 ms apart, hedges after 8 ms, client pacing | 0.45 | 13.5 | 15.4 / 57 |
| Kept: 2 ms, triples, cells of 9, client pacing, reads spread to followers | 0.53 | 15.6 | 10.4 / 30 |

**A fixed interval** is the one large gain. The adaptive pacer hardly starts here, because it sees the process's 0.19 cores and not
the machine's 0.65. An interval derived from the measured round trip was not built: that round trip includes the
interval, so it would sustain itself. The interval was therefore first a flag, `--min-iteration-interval`; [Defaults](#defaults) replaced it.

**Hedges** fell from 4,900 to 500 per second with pacing alone. Later hedges saved no frames and did not improve p99, so the
delays are unchanged. Heartbeat and tick intervals were not varied. An idle node with 17 peers sends 410 frames/s
and one in a cell of 9 sends 250, which is the reason for `--cell-size 9` on 1-core machines.

**Triples.** Placement breaks ties so that a node shares all its shards with two peers, and a node asks the peers with which it
shares most. The guess that this would help the mixed cell was wrong: the load objective already put nodes of one
size together. With equal capacities, at 20,000 operations/s, it cut peer frames from 49,800 to 35,100 per second. Membership
changes do not restore triples, since no replica moves for their sake.

**Client pacing.** The hottest of 40 million keys gets about 30,000 reads/s, one frame each from 100 clients. To reproduce that, 96 clients
sent 45,000 reads/s to three keys:

| A connection sustains | Read p99, ms | Hedges/s |
|---|---|---|
| Any number of frames | 162 | 345 |
| Two frames per read latency | 142 | 294 |
| One frame per read latency | 107 | 125 |

The version kept sends one frame per *queueing delay*, from 5 ms up, so that a distant or a fast node is not paced. It ran
in all later tests, but its own gain was not measured.

## The host throttles a saturated VM

At saturation a 1-core VM shows 0.69 cores busy and 0.30 stolen, on every machine alike, and a bare TCP echo beside the load has a p99 of 100 ms.
That fits a quota of one core per 100 ms which includes the host's own work for the VM. So **70% inside is saturation**, and from about 60%
the whole machine is paused for tens of milliseconds at a time. The first reading, noisy neighbours, was wrong.

## Defaults

The runs above needed two flags and `--capacity`. The flag was also wrong at low load: on 30 one-core machines at 100 operations/s each,
read p50 was 4.7 ms without it, 6.0 at 1 ms and 8.1 at 2 ms, with the same CPU use.

The cell of 18 at 45,000 operations/s again, now from 8 generators, one 30 s run per row on the same machines:

| Change | Peer frames/s | Machine cores | 1-core nodes, busy + stolen | Read p50 / p99, ms |
|---|---|---|---|---|
| Pacing by the process's CPU, cells of 9, capacity = cores | 69,600 | 20.6 | 0.84 | 7.3 / 34 |
| + the flag at 2 ms | 22,000 | 15.1 | 0.63 | 9.9 / 27 |
| Pacing by the machine's CPU instead of the flag | 24,500 | 15.2 | 0.71 | 9.2 / 27 |
| Row 3 + up to 4 ms more near saturation | 22,000 | 15.4 | 0.64 | 10.6 / 25 |
| Row 3 + capacities 1, 3 and 7 | 23,200 | 15.2 | 0.62 | 9.3 / 19 |
| Row 3 with one cell of 18 | 27,300 | 15.7 | 0.76 | 9.6 / 36 |

- **Pacing by the machine's CPU** starts at 0.45 cores and needs at most 4 CPUs and a round trip above 0.4 ms, so a large machine or a fast network
  is unaffected. Its limit is twice the round trip, 2 ms at most. The round trip is each link's lowest ever, which avoids the feedback that had ruled it out.
- **The further 4 ms** were within the noise in that table. On 27 one-core machines, in one pair of runs, they lowered read p99 from 41 to 32 ms
  and hedges from 239 to 64 per second, raised p50 from 8.3 to 9.8 ms, and changed closed-loop throughput from 110,000 to 104,000/s. They are kept.
- **Capacity** defaults to 2 x CPUs - 1, up to 7. In the 300-node samples a machine used about 0.4 cores plus 0.19 per 1,000 frames sent
  per second, so a 1-core node has far less than a quarter of a 4-core node's spare CPU. The limit at 4 CPUs is reasoned, not measured.
- **Cell size** defaults to 9 if a node has at most 2 CPUs. On 30 equal machines, 10 against 15 gave a read p99 of 20 against 24 ms at low load
  and 140 against 151 at saturation. Capacities could not decide it, being relative. A cluster on 2-core machines alone was not measured.

All together, alternating, 20 s each on other machines:

| Settings | Read p99, ms | Write p99, ms | Read p50, ms | Echo p99, ms |
|---|---|---|---|---|
| The former defaults, one run | 82 | 129 | 14.9 | 38 |
| The former flags | 27, 28, 31 | 44, 44, 48 | 10.7 to 11.6 | 14 to 16 |
| The new defaults | 24, 24, 26 | 42, 41, 45 | 10.6 to 11.5 | 10 to 13 |

So the 19 ms of the first table was partly luck. Suppressing pure TCP acknowledgements was not tried: on loopback they add 16 to 22% to the data segments under load.

## What remains

A read needs two round trips. A bare TCP echo between these VMs has a p99 of 2.4 to 8 ms when idle, and 8 to 37 ms beside the load, so a
read p99 of 10 ms is out of reach on them. A third of the load still gave 45 ms. One 4-core VM lost 1.8 cores to its host
throughout; it was judged slow only intermittently, as health uses minimum latencies and does not see jitter. Client frames,
two per operation, now outnumber peer frames four to one.
