# 300 nodes, 900 machines, and membership changes

The settings come from [small-machines.md](small-machines.md), and the current figures are in docs/performance.md.
`bench/cluster/` has the scripts: fault schedules, forced reweights, node sampling, membership and idle cost.

## 300 nodes

**The generators were the first limit.** An 8-core VM at 15,000 operations/s delayed even a bare echo by 15 ms at p99. With 300 nodes a
client's requests hardly share frames, so the run used 100 generators. The script was rehearsed on 18 nodes.

One run of 260 s passed through every phase at 755,000 operations/s with no failed operation, and was verified. **The latency targets
were missed by a factor of 6 to 11**: healthy p99 was 111 ms for reads and 130 ms for writes, against 30 and 49 ms in one cell. Three
causes were visible; [the tail](#the-tail-at-300-nodes) separates them:

- Zipf 0.99 over 40 million keys put 18,000 reads/s on one 2-core node, ten times its share.
- 1-core nodes ran at up to 70%, and the hosts withheld 40 cores in all.
- One generator's machine was slow: its own write p50 was 171 ms in a later run. It sends 1% of all operations, enough to set p99.
  Another generator saw a read p99 near 80 ms.

So the gray-failure ratio of 1.08 is easier than it looks. On 27 nodes, with a healthy read p99 of 31 ms, it was 1.45.

With 43 slow nodes, 1,500 tables changed in 5 s and 2 in the next 25. With no injected fault, 1.6 tables and 2.2 leaders changed
per second among 2,400 shards. The reasons were not recorded; see [flapping](#flapping).

**The worst fault was the zone cut**: write p99 was 1.2 s and 1.0 s in its first two seconds. The partition took up to 10 s to reach all machines, which may
explain that. It was shorter than the rebuild delay, so it does not test the rule against rebuilding a whole zone.

**The ceiling is soft**, because batches grow with the queues: from 0.75 to 4.5 million operations/s, machine CPU rose only from 307 to 367
cores, and peer frames fell. Latency and refusals rose instead: 0.2% failed at 3 million. The step at 1.5 million went badly. The slow generator missed
its start, the other 99 ran and then waited for it, and so that step is unverified and the step at 2 million never ran.

## The tail at 300 nodes

| Suspect | Evidence | Read p99 |
|---|---|---|
| Slow generators | The same run by generator: best 86 ms, median 93, worst 205 | 111 against 93: a small part |
| 1-core nodes | Over a quarter were above 85% busy plus stolen, where [the host pauses them](small-machines.md#the-host-throttles-a-saturated-vm). They served 5% of the reads; no larger node was above 85% | In one cell, 27 ms at 63%, 36 at 76% and 34 to 58 at 84 to 88% |
| The hottest key | 18,000 reads/s from 96 clients added to a cell of 9, two runs with three keys each | Led by a 2-core node: 60 ms for that key, and 25 to 30 became 43 for the rest. By a 4-core node: 23 to 34, and 31 to 40 |
| The floor | One bare round trip beside the load; a read needs two | 10 to 17 ms in a healthy cell, 30 to 38 with throttled 1-core nodes |

The throttled nodes are the largest cause, and ours: they had too large a share, and no pacing beyond 2 ms. The [new defaults](small-machines.md#defaults)
hold them at 58%. No small cluster reached 93 ms without being saturated, so a part is unexplained, and the 300-node run was not repeated. The hot key is not fixed:
a client moves at most half of a shard's reads to one follower.

## Flapping

Nodes now count faults by cause and changes by trigger. What the counters and the 300-node samples show:

| Cause | Evidence | Action |
|---|---|---|
| A leader leaves for latency and returns | At 300 nodes most transfers came with one reweight each, from busy nodes with no fault; one led 4, 2, 4, 4, 2, 3, 4 shards at 5 s intervals. Up to 0.8 per second on 30 saturated machines | Fixed |
| Votes return 16 s after a bulk load | The load saturated machines until peers saw no frames for 500 ms; up to 114 reweights of 240 shards, and as many back | Kept: the fault is real. A healthy window now starts 30 s after the load |
| A machine is paused for over 120 ms | 0.65 elections per second on 261 machines, with no reweight | Kept: a longer timeout would slow every failover |

A busy node's *minimum* round trip also rises, so it looked slow while it led and fast once it did not. `TestQueueingMovesNoLeader` models that:

| Option | Reweights of a shard in 5 minutes | Cost |
|---|---|---|
| Before | 37 | |
| Add twice the spread of recent samples to the tolerance | 0 | Under noise, leaders stayed on slower disks |
| Add the rise over the link's lowest round trip, as far as the spread explains it | 0 | `three-sites` on a loaded machine made 15 late reweights |
| Use that instead of the 3 ms | 0 | It moved 42 and 60 leaders instead of 87 |
| The same, but only for a rise that the spread explains in full (chosen) | 0 | `three-sites` moved 87, twice. `mixed-hardware` matched the old code twice, and made 24 late reweights once, at a load average of 30 |

Verdicts are unchanged, and so is the reaction to faults: votes moved after 0.9 s in `outbound` and `disk`. The fix has no direct comparison on VMs: a cell of 9 with
saturated 1-core nodes made no reweight in 50 s either way. On 261 machines, with the fourth option, none of the 2,088 shards was reweighted in the healthy 20 s,
and none for latency in any measured interval, even at saturation.

## 1,000 machines

The limit of 1,000 machines included 100 generators. The 900 one-core nodes formed a cluster of 7,200 shards in 18 s, and a sampled node's idle cost
equalled that at 27 nodes. **No load ran.** The machines were left idle for eight minutes after their start, which used the machine time
reserved for it. Throughput per core and gray failure at this size remain unmeasured; the 27-node reference for both exists. Expect less throughput per core than
there: each of its three generators has 27 connections to batch on, not 900.

**The second design** is `bench/cluster/tenants`. Every machine runs a node and a small generator. Three generators form a tenant, which is verified by itself, so
a slow one cannot invalidate the rest. A tenant's keys lie in three cells, as with a sharded service, which gives each client 27 connections at any size.
That favours scaling by construction, so a last step spreads every tenant over all nodes. The first attempt offered 700 operations/s per machine as its healthy load; with the
generator on the same core that is saturation (read p99 140 ms), and would have made any gray failure look harmless. The healthy load is 200.

| Machines | Formed | Healthy read / write p99, ms | One in seven slow, after 3 s | Closed loop, per machine | Keys on all nodes, read p99 |
|---|---|---|---|---|---|
| 27, two runs | 0.8 s, 2.0 s | 32 / 52, 26 / 40 | 37 / 59, 30 / 48 | 3,859, 3,985 | 30, 23 |
| 261 | 5.5 s | 38 / 59 | 43 / 69 | 3,696 | 104 |

Every tenant was verified. With keys on all nodes, the 68,000 new connections and the load of the keys made nodes miss heartbeats, and their votes were still returning during the measurement.

**The second attempt at 1,000 machines gave no result.** The controlling machine restarted after the request for them had been sent, and nothing was collected. Its cost is unknown, and was counted at its
upper bound, which left no machine time for a third attempt or for repeating the 300-node run. The largest loaded clusters therefore have 300 nodes, and 261 with the current defaults.
At 1,000 nodes, 48 of 8,001 shards would have three slow members and need a replica move; at 27 and 261 none had, so that case is tested only on one machine.

## Membership

Under 10,000 operations/s on one machine, growth from 7 to 42 nodes, a drain, a removal, a replacement and the rebuild of a killed node
failed no operation. Every node had 48 or 49 replicas after the growth. The later drain left 31 to 52, since a cell's zones were then unequal.

**Moves were slow because a join slot leaked.** A leader runs two optional joins at a time. When it was itself the member to leave, it handed over leadership, and
kept the slot until that expired after 5 s. Releasing it at the handover, in alternating runs on idle nodes:

| Step | Before | After |
|---|---|---|
| Add an eighth node | 8.1 s, 11.2 s | 3.6 s, 3.6 s |
| Drain one of eight | 10.7 s, 10.7 s | 4.6 s, 4.6 s |

**The same script found a stall.** With one node left in a zone, shards are spread 3+2+1, and the zone rule needs the extra vote outside the largest zone. The
table search offered it only to the member that should lead, so some moves had no allowed table: adding six nodes left 4 to 8 of 129 shards
moving after 50 s, in all four runs. The search now tries the other members when the zone rule is violated. The step takes 10.8 s, and
`TestMovesFinishFromUnevenZones` fails without the change.

After both fixes the growth to 42 nodes took 59 and 45 s in two runs, instead of 111, and again left 48 or 49 replicas on each, with no failed operation. The 43 processes shared 8 busy CPUs, so those runs say nothing about latency.

**A zone outage on real processes** (`zone_outage.sh`, 30 nodes, 5,000 operations/s): with 10 nodes killed for six rebuild delays, and then restarted over 5 s, none of 1,446 replicas
moved. As the control, all 49 replicas of one killed node did. No operation failed.
