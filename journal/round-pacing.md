# Pacing rounds, not iterations

## Problem

On small VMs at the peak a read took four times a bare echo. It crosses three iterations of two nodes, and pacing delayed each by 2 to 6 ms.

## Roofline

A `wallet` operation is 1.1 requests, and with hundreds of nodes they share no frames.

| Per operation | Floor | `2b31e5e` | Now |
|---|---|---|---|
| Client frames, by construction | 2.2 | 2.2 plus pings and hedges | The same |
| Peer frames (63 nodes) | 0.10, the heartbeats | 0.57 | 0.81 to 0.87 |
| TCP segments that storage machines send, their tunnels' included (63 nodes) | 4.7, or 1.1 echoes | 6.6 | 7.7 to 8.0 |
| Context switches on those machines (27 nodes) | 13, or 1.1 echoes | 13.3 | 16 |
| Their CPU, from inside | 34%, the echo alone | 37 to 62% | 48 to 58% |

So the tunnels' work for client frames is about two thirds of the CPU, whatever the store does. In time, a read needs a round trip to the leader and then the slower of two to its peers. An echo to two nodes
had been measured at 1.7 times a single one, which puts the floor of a quorum read at 2.7 echoes for p50, above the target of 2.5.

## Method

A throwaway build switched variants by the wall clock every 6 s on all machines at once, and the last 4 s of each were measured. That gives many alternations for the price of one run.
27 nodes of 1, 2 and 4 cores, 9 generators, TLS, 67,500 operations/s; every run was verified. One run had a broken patch, which made 24 of its intervals the same build. They show the noise:
read p50 7.5 to 8.8 ms and p99 17.8 to 24.8. **Only p50, frames and CPU separate most variants.**

## Options

Three intervals each; the echo took 2.6 / 12.4 ms.

| Variant | Read p50 | Read p99 | Write p99 | Peer frames | Node µs |
|---|---|---|---|---|---|
| Every iteration paced (before `f5a39ca`) | 10.0 to 10.6 | 19 to 25 | 35 to 47 | 0.60 | 102 |
| Only the admission of client requests | 6.8 to 7.7 | 18 to 22 | 31 to 39 | 0.89 | 134 |
| + [hot reads spread](read-targets.md) | 6.7 to 8.2 | 17 to 22 | 29 to 38 | 0.91 | 135 |
| + half the base interval | 6.1 to 8.1 | 16 to 23 | 26 to 38 | 1.07 | 140 |
| Row 3 + iterations paced near saturation (kept) | 6.8 to 7.7 | 15 to 18 | 27 to 33 | 0.85 | 133 |
| Row 4 + that | 6.4 to 7.6 | 15 to 19 | 27 to 32 | 1.01 | 137 |
| Row 6 + a ping only after a write's usual time | 7.2 to 8.6 | 17 to 22 | 30 to 38 | 0.98 | 137 |
| Row 6 + peers hedged 4 ms later | 6.8 to 8.4 | 18 to 22 | 32 to 43 | 0.99 | 137 |

In an earlier run, no pacing gave 1.8 peer frames and a p99 of 26 and 35 ms. Starting a round early, to share a frame with a reply, raised frames from 0.95 to 1.10: the guess was that it would lower them.
Scaling the kept intervals by 0.5 or 1.5 moved p50 by under 0.7 ms, so the optimum is flat.

The loop waits on a second epoll instance without the client sockets, so a client's packet wakes nothing between rounds. Large machines and fast networks are paced as before; the split was not tried there.

**The price is CPU**: 30% more in the node. On 30 one-core machines that also ran the generators, one run each, the whole release against `2b31e5e` used 692 instead of 562 µs per operation at 200/s,
and reached 104,000 instead of 117,000 operations/s in a closed loop. That comparison includes every other change of the release.

## What gained nothing

- **Fewer pings** changed segments by 2%, within the noise, and the takeover relies on them.
- **Later hedges** cut them to a third and raised p99. Hedges are under 1% of the operations.
- **Pure acknowledgements.** On loopback, a connection with 8, 25 and 120 requests/s sends 0.96, 0.71 and 0.55 of them per request. Clearing `TCP_QUICKACK` after every
  read and write saves 0.2 at the first two rates, or 7% of the packets, for two more system calls. It was not built.
- **Fewer false takeovers.** A stall timeout three times as long halved the elections of a healthy cluster, and left p99 at 16 to 19 ms against 17 to 19.

## A read lease

In `104d263` a leader answers with no round, as if its lease never lapsed. Four intervals; the echo took 2.6 / 10.0 ms.

| | Read p50 | Read p99 | Write p99 | Peer frames | Node µs |
|---|---|---|---|---|---|
| Quorum reads | 8.0 to 8.8 | 20 to 21 | 35 to 37 | 0.84 | 139 |
| Lease | 4.2 to 4.7 | 13 to 14 | 26 to 29 | 0.61 | 135 |

It would meet both read targets, at 1.7 and 1.4 echoes. It needs bounded clock drift, and a stalled leader could not be replaced before its lease ends, so the default stays [free of leases](no-leases.md).

## 63 nodes

`compare.toml`, 21 generators, TLS, 157,500 operations/s and 5,000 `Add`s/s on a hot key; `2b31e5e` and `7c499e2` alternated on the same machines. Cells are p50 / p99 / p99.9. Nothing failed.
The new build includes the takeover and the placement by load.

| Build | Echo | Read | Write | Hot key | With 9 nodes stalling: read p99; write p99 / p99.9 |
|---|---|---|---|---|---|
| Old | 2.7 / 11.5 / 18 | 11.2 / 33 / 58 | 19 / 54 / 105 | 53 / 174 / 238 | 55; 91 / 141 |
| New | 2.6 / 17.5 / 32 | 8.8 / 29 / 45 | 15 / 45 / 66 | 9 / 26 / 37 | 29; 46 / 72 |
| Old | 2.5 / 14.8 / 27 | 11.5 / 36 / 70 | 20 / 65 / 137 | 90 / 235 / 272 | 54; 93 / 164 |
| New | 2.6 / 15.1 / 31 | 8.9 / 24 / 37 | 15 / 40 / 56 | 18 / 32 / 40 | 27; 45 / 64 |
| Old | 2.6 / 17.4 / 33 | 11.0 / 28 / 58 | 19 / 48 / 89 | 44 / 124 / 165 | 54; 91 / 151 |
| New | 2.4 / 14.5 / 31 | 8.3 / 23 / 40 | 14 / 37 / 51 | 16 / 31 / 46 | 22; 37 / 52 |

The echo's own p99 varied from 11.5 to 17.5 ms, so ratios to it are soft. The healthy new build had 18 to 24 elections and up to 12 reweights per second among 504 shards; the old one had almost none.
`peak.toml` then ran once, with [these figures](second-release-runs.md#separate-machines). Its closed loop reached 1.5 million operations/s, where 321 compare-and-sets of popular accounts timed out in conflicts.
91 of 251 tables were not restored after the forced reweights, so the later phases ran with some manual tables.

`proxy.toml`, read and write p99, Go client against proxy: 24 / 38 against 33 / 51, then 26 / 42 against 32 / 51, then 29 / 48 against 56 / 73.

## The unattended script

`bench/cluster/largerun` replaces `tenants`, whose fixed timetable had cost [two steps](scale.md#300-nodes). Its first rehearsal on 27 nodes delayed the same machines that had just
stalled, and measured nothing, because their votes were still away. Each fault now has its own seventh of the machines.

On 30 one-core machines, `many-machines.toml` formed in 3 s and reached 3,143 operations/s per machine, or 3,251 with keys on all nodes. Five slow machines
gave a read p99 near 800 ms in the first 6 s with either build, probably through a shard with a slow majority. After that it was 58 and 61 ms, against 39 for `2b31e5e` and 29 to 35 when healthy.
