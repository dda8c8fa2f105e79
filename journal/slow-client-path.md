# One client's slow path to a healthy leader

## Problem

A leader that is slow only from one client keeps its shards, since its peers see no fault. The client's reads moved to other replicas, but its writes stayed at 800 ms.
The router relayed only around a *silent* leader, and its limit for silence grows with the measured latency.

## Options

| Design | Verdict |
|---|---|
| Relay every write to a degraded leader | Rejected on paper: a busy leader is degraded too, and so is every distant one. Relays would add load and a hop |
| Send each write both ways | Rejected on paper: it doubles the leader's log for those clients |
| Relay once a relayed write has beaten a ping of the leader (chosen) | A relay passes through the leader's loop too, so it cannot win against load or distance |

A router learns that from one copy per degraded node, at an eighth of the fault's age and at least every 5 s, through each replica in turn.
A relayed answer does not name the leader, so once a second a copy asks a follower. Without that, a client that only writes would keep relaying around a leader that was replaced.

## Results

`bench/scenario --short --rate 2000 slow-client-path`: nine processes in zones 30 ms apart, and one delays its answers to clients by 800 ms. The builds alternated on four CPUs, at a load average of 80 to 100. Nothing failed.

| Write p99, ms | Healthy | From 3 s after the onset |
|---|---|---|
| Before | 117, 117, 113 | 881, 877, 860 |
| After | 103, 121, 70 | 86, 189, 89 |

The fault also removes the node's half of its distance to its peers, which flatters the last column by up to 15 ms.

**Not covered.** The turn of an `Update` was not relayed [until K381](k381-update-stays-on-slow-path.md). A path that takes less than four times the fast nodes' read latency does not count as degraded.

On a quiet 32-vCPU machine, three runs had a write p99 of 80.9, 80.9 and 81.4 ms from 3 s after the onset, against 67, 76 and 67 when healthy. Nothing failed.
