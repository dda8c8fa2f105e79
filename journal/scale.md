# 300 nodes, 900 machines, and membership changes

The settings come from [small-machines.md](small-machines.md), and the current figures are in docs/performance.md.
`bench/cluster/` has the scripts: fault schedules, forced reweights, node sampling, membership and idle cost.

## 300 nodes

**The generators were the first limit.** An 8-core VM at 15,000 operations/s delayed even a bare echo by 15 ms at p99. With 300 nodes a
client's requests hardly share frames, so the run used 100 generators. The script was rehearsed on 18 nodes.

One run of 260 s passed through every phase at 755,000 operations/s with no failed operation, and was verified. **The latency targets
were missed by a factor of 6 to 11**: healthy p99 was 111 ms for reads and 130 ms for writes, against 30 and 49 ms in one cell. Three
causes are visible, and their shares were not separated:

- Zipf 0.99 over 40 million keys put 18,000 reads/s on one 2-core node, ten times its share.
- 1-core nodes ran at up to 70%, and the hosts withheld 40 cores in all.
- One generator's machine was slow: its own write p50 was 171 ms in a later run. It sends 1% of all operations, enough to set p99.
  Another generator saw a read p99 near 80 ms.

So the gray-failure ratio of 1.08 is easier than it looks. On 27 nodes, with a healthy read p99 of 31 ms, it was 1.45.

With 43 slow nodes, 1,500 tables changed in 5 s and 2 in the next 25. With no injected fault, 1.6 tables and 2.2 leaders changed
per second among 2,400 shards. The reasons were not recorded; noisy hosts are the likely one.

**The worst fault was the zone cut**: write p99 was 1.2 s and 1.0 s in its first two seconds. The partition took up to 10 s to reach all machines, which may
explain that. It was shorter than the rebuild delay, so it does not test the rule against rebuilding a whole zone.

**The ceiling is soft**, because batches grow with the queues: from 0.75 to 4.5 million operations/s, machine CPU rose only from 307 to 367
cores, and peer frames fell. Latency and refusals rose instead: 0.2% failed at 3 million. The step at 1.5 million went badly. The slow generator missed
its start, the other 99 ran and then waited for it, and so that step is unverified and the step at 2 million never ran.

## 1,000 machines

The limit of 1,000 machines included 100 generators. The 900 one-core nodes formed a cluster of 7,200 shards in 18 s, and a sampled node's idle cost
equalled that at 27 nodes. **No load ran.** The machines were left idle for eight minutes after their start, which used the machine time
reserved for it. Throughput per core and gray failure at this size remain unmeasured; the 27-node reference for both exists. Expect less throughput per core than
there: each of its three generators has 27 connections to batch on, not 900.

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
`TestMovesFinishFromUnevenZones` fails without the change. The growth to 42 nodes was not repeated after either fix.
