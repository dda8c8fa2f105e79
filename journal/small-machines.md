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
interval, so it would sustain itself. The interval is therefore a flag, `--min-iteration-interval`, zero by default.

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

## What remains

A read needs two round trips. A bare TCP echo between these VMs has a p99 of 2.4 to 8 ms when idle, and 8 to 37 ms beside the load, so a
read p99 of 10 ms is out of reach on them. A third of the load still gave 45 ms. One 4-core VM lost 1.8 cores to its host
throughout; it was judged slow only intermittently, as health uses minimum latencies and does not see jitter. Client frames,
two per operation, now outnumber peer frames four to one.
