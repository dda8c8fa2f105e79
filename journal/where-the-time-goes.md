# Where the time goes on 300 machines

## Question

At the full load, with an idempotency key on every write and history on, what do the machines and a request spend their time on, which ones are last, and what breaks first beyond that load?
One machine cannot answer: 300 nodes at 2,500 operations/s need about 180 cores, and loopback has neither the cost per packet nor the throttling of small machines.
The last run at this size predates the archive, history and the handling of slow quorums. 2% of the shards lose their fast quorum in an onset, which a small cluster shows rarely or never.

## Method

One run of [`limits.toml`](../bench/cluster/largerun/plans/limits.toml) with `cc1d362`, reported by `largerun report --breakdown`: 300 storage machines (100 each of 1, 2 and 4 cores) in three zones, 100 generators of 2 cores, TLS,
750,000 operations/s on 40 million keys, and 5,000 `Add`s/s on one more key. Tails were 256 KiB, so that files were built during the faults. Every balance was verified. No feed consumer or backup ran.
The machines are virtual, their traffic passes through tunnels that use their own cores, and their hosts were busier than in [the last run](large-runs.md): the echo's p99 was 83 ms against 27. So compare with the echo, not with that run.

**The limit** is counted from the echo, a bare TCP round trip between the same machines at the same rate, taken just before: 3.4 ms at p50 and 83 at p99, for 5.2 segments.
A read needs two round trips. An `Add` needs two and a flush of 0.8 ms, and a read with a compare-and-set four and a flush, so the mean write needs 11 ms. A p99 cannot be below one round trip's.
The first second of the onset has a modelled floor of 2,250 ms at p99.9 for an average draw of slow nodes. `wallet` needs 2.2 client packets and at least 0.3 peer frames, or 1.25 echoes.

## The table

Latencies are in ms. "Generators" is the write p99 of the median one, of the one at 90%, and of the last. "CPU" divides all cores of the 90% of storage machines whose requests were fastest, in percent:
the nodes' code, the kernel and tunnels (sending), stolen by the host, waiting for the disk, and idle (waiting for requests and peers).

| Phase | Read p50 / p99 | Write p50 / p99 / p99.9 | Limit | Generators | CPU: code, sending, stolen, disk, idle | Failed | The last tenth of the machines, and why |
|---|---|---|---|---|---|---|---|
| Echo | 3.4 / 83 | | | | 2, 28, 12, 0, 58 | | |
| Healthy, 20 s | 14.6 / 95 | 23 / 141 / 360 | p50 6.8 and 11: **2.1 times**. p99 83: 1.1 and 1.7 times | 76 / 182 / 473 | 8, 38, 8, 5, 41 | 0 | Slower machines: 39% stolen, flushes of 2.7 ms against 0.7. They had half the average load, and 62% of the requests above 64 ms |
| 43 nodes at 800 ms, second 1 | 18 / 130 | 28 / 700 / 2,163 | p99.9 2,250: **1.0 times** | 434 / 1,368 / 1,622 | 8, 38, 9, 4, 40 | 0 | The fault: the delayed nodes, and healthy ones that waited for a quorum with them. 53% idle |
| Second 2 | 23 / 242 | 34 / 483 / 1,745 | | 469 / 848 / 942 | 9, 39, 10, 4, 37 | 0 | The delayed nodes, with 13 requests/s left |
| Second 4 | 16 / 78 | 25 / 119 / 557 | As healthy | 88 / 112 / 655 | 7, 34, 6, 4, 48 | 0 | Slower machines again: 33% stolen |
| Seconds 7 to 15 | 14 / 70 | 23 / 109 / 231 | As healthy | 78 / 110 / 406 | 7, 35, 8, 4, 46 | 0 | 40% stolen |
| 80 ms pauses of 43 nodes | 16 / 106 | 25 / 153 / 424 | As healthy | 90 / 124 / 660 | 7, 33, 9, 4, 46 | 0 | 40% stolen |
| Three power losses | 13 / 95 | 21 / 139 / 490 | As healthy | 74 / 112 / 926 | 7, 36, 8, 5, 45 | 0 | 35% stolen |
| A zone is cut off, the 10 s around its start | 14 / 108 | 23 / 159 / 447 | As healthy | 108 / 143 / 815 | 8, 35, 8, 4, 46 | 0 | The fault: nodes of that zone |
| Three times the load, hot key at 30,000/s | 44 / 130 | 63 / 207 / 420 | | 166 / 224 / 471 | 10, 40, 9, 5, 37 | 546 | 26% stolen. The generators had 13% idle |
| The same, 43 nodes at 800 ms | 57 / 5,014 | 80 / 2,212 / 5,014 | | 2,212 / 2,343 / 2,523 | 11, 40, 12, 4, 34 | **208,191** | Waiting for others: five healthy nodes with 31,000 to 43,000 reads/s each refused |
| Closed loop: 3.3 million/s | 53 / 135 | 77 / 224 / 655 | | 213 / 251 / 762 | 11, 39, 9, 4, 36 | 1,161 | More work (1.2 times) and 23% stolen |
| 150,000 transfers/s between random keys | | 88 / 5,014 / 8,913 | p50 15: **5.8 times** | 5,014 / 5,014 / 5,177 | 13, 46, 14, 3, 23 | **26,451** | One-core machines with no idle time, which answered 8 requests/s and sent 22,500 segments/s |

A failed operation counts as 5 s. Those of the triple and closed loops without a fault were almost all compare-and-sets that lost on a popular key until their timeout.

| Task of each generator | Half had finished, s | 90% | The last | Why |
|---|---|---|---|---|
| Wait for the cluster to form (`init` took 3.6 s) | 9.0 | 9.4 | 12.0 | The last ran `init` |
| Load 40 million keys | 8.2 | 8.5 | 9.6 | 48% stolen |
| Verify them | 4.6 | 5.6 | 11.7 | The last ten had 27% stolen against 15%. The very last had 14%, and is unexplained |

**One healthy request.** A read spends a mean of 4.4 ms in its node, which is the round trip to the peers and the pacing of rounds. A write spends 6.1, of which 0.7 are the flush.
The other 10 ms of the median read are between the client and the node: one round trip of 3.4, the wait for the node's next round, and run queues. A node's threads wait 0.44 s per second for a CPU, and the generators used their whole quota.

## What follows

- **The machines mostly send.** All nodes' own code uses 54 of 700 cores, their system calls 48, and the rest of the kernels about 190. Engine and apply together are a third of the nodes' profile, so halving them gains 2% of the machines.
  The lever is packets and wake-ups: 8.8 segments and 17 context switches per operation, against a limit of 6.5 and the echo's 13.
- **The tail is slower machines,** not more work. The hot key's leader stayed on one with 50% stolen for the whole healthy phase, and its p50 was 56 ms against 23 for other writes: a mildly slow leader is not replaced.
  Meanwhile the hosts' pauses caused 22 takeovers and 18 returns per second, against a target of 3 elections.
- **Transfers collapse at a fifth of the main job's rate,** with 89 segments each, where two round trips between machines and two commits explain about 15. See [sparse-connections.md](sparse-connections.md).
- **A very popular key in a shard without a fast quorum** fills the queues of all its healthy replicas: about 130,000 reads/s times 1.6 s exceed their 32,768 pending requests each. That the five nodes served one key is inferred from their rates.
- **The log's padding sets the disk traffic.** 96 MB/s of batches were 142,000 flushes/s of at least 4 KiB, which forced 237 checkpoints/s. The devices wrote 2.2 GB/s, in a file system on a loop device.
- Four copies of archive files were refused for a wrong checksum, on healthy disks. [Their transfers had ended early](archive-benchmarks.md#cannot-save-an-archive-file), and `7d2a1a46` reports them so.

## The second run's question

After concentrated leaders, shared read rounds, credits in peer frames, the router's message budget and the verdict on starved machines: do transfers between cells still collapse, does the hot key leave a slow machine,
and where does the time go now? The collapse needs hundreds of sparse connections per node and a CPU quota, which 27 machines and a model without feedback do not have.

## The second table

The same plan with `8e079e7`, on other machines. **Their hosts were busier still: the echo took 6.8 ms at p50 and 117 at p99,** so every latency is higher, and only the ratios to the limit and the counts compare.
The limits are 13.6 ms for a read and 21.4 for the mean write. Every balance was verified.

| Phase | Read p50 / p99 | Write p50 / p99 / p99.9 | Limit | Generators | CPU: code, sending, stolen, disk, idle | Failed | The last tenth of the machines, and why |
|---|---|---|---|---|---|---|---|
| Echo | 6.8 / 117 | | | | 2, 28, 18, 0, 52 | | |
| Healthy, 20 s | 23 / 162 | 35 / 237 / 479 | p50: **1.7 and 1.6 times**. p99: 1.4 and 2.0 times | 113 / 283 / 725 | 7, 32, 17, 4, 40 | 0, and 1 in the next 8 s | Slower machines: 46% stolen, flushes of 3.3 ms against 1.0 |
| 43 nodes at 800 ms, second 1 | 27 / 315 | 40 / 289 / 1,286 | Below the average draw's 2,250 | 211 / 393 / 557 | 8, 33, 19, 4, 36 | 0 | The delayed nodes |
| Second 2 | 28 / 404 | 42 / 344 / 631 | | 199 / 285 / 721 | 8, 31, 17, 4, 41 | 0 | 31% stolen, and the reads that had queued |
| Seconds 7 to 15 | 21 / 120 | 33 / 175 / 307 | As healthy | | | 0 | |
| 80 ms pauses of 43 nodes | 23 / 160 | 35 / 236 / 528 | As healthy | 118 / 224 / 717 | 7, 30, 14, 4, 46 | 0 | 43% stolen |
| Three power losses | 21 / 155 | 32 / 225 / 643 | As healthy | | | 0 | |
| A zone is cut off, the 10 s around its start | 26 / 1,548 | 41 / 1,286 / 3,801 | As healthy | 1,221 / 1,483 / 1,827 | 7, 28, 15, 3, 46 | **9,035** | Waiting for others: 4-core nodes of the **remaining** zones |
| Three times the load | 56 / 289 | 79 / 438 / 909 | | 212 / 442 / 991 | 10, 34, 16, 4, 37 | 1,351 | 39% stolen |
| The same, 43 nodes at 800 ms | 76 / 5,014 | 108 / 4,489 / 6,488 | | 4,456 / 5,014 / 5,014 | 11, 34, 20, 4, 31 | **325,184** | The fault |
| Closed loop: 3.1 million/s | 55 / 171 | 79 / 283 / 700 | | 237 / 381 / 713 | 11, 33, 16, 4, 36 | 1,143 | 33% stolen |
| 150,000 transfers/s between random keys | | 117 / 7,602 / 11,797 | p50 29: **4 times** | 7,602 / 7,930 / 8,454 | 14, 42, 19, 2, 23 | **58,716** | One-core machines with no idle time, again |

Half, 90% and all of the generators had loaded the keys after 9.4, 9.9 and 14.3 s, and verified them after 5.5, 8.0 and 13.4 s.

| Healthy phase | First run | Second run |
|---|---|---|
| Segments per operation (limit 6.4 to 6.5) | 8.8 | **6.6** |
| Peer frames; context switches per operation | 0.85; 17 | 0.57; 11 |
| Node CPU per operation; the echo's, µs | 136; 26 | 121; 30 |
| The hot key's p50; other writes', ms | 56; 23 | 26; 35 |
| Elections per second (target 3) | 45 | 18 |

## What stands in the way

- **The healthy median is within twice the limit,** and its packets are at the limit for TCP. What remains are the hosts' throttling and the wait for a paced round. Fewer packets need datagrams.
- **The zone cut failed 9,035 operations, against none in the first run,** and the cause is not established. 8,868 were refusals, nearly all by one node that had 36,000 reads/s, so presumably the most popular key again.
  But reads waited over a second at many 4-core nodes of both remaining zones. The first guess was the concentrated leaders, which a lost zone loads by half more.
  [Six cuts on 27 machines](concentrated-leaders-on-machines.md#second-question-the-zone-cut) did not show that. The cut also reaches 400 machines over several seconds, differently in each run, which leaves partial partitions meanwhile.
- **Transfers still collapse,** at 71 segments each. The nodes sent an estimated nine responses per transfer, which fits every router searching at its limit of 2,000 probes/s; searches have since joined [the budget](sparse-connections.md), which has not run on machines.
  The step also measures a cold start. It lasts 14 s, 90,000 connections between nodes must first be opened, handshakes were still 6% of the profile, and these machines' tunnels delay a first packet to a new peer by up to seconds.
  A next run needs a ramp of a minute. Even then a credit is a packet of its own, on a connection that carries two per second; relaying credits through one node per cell would batch them.
- **The most popular key in a shard that waits for its quorum** still overflows its replicas' queues. Its waiting reads are identical, and could share one slot.

## The third run's question

Does the brief's load, with an idempotency key on every write and history on, pass a simultaneous 800 ms onset, a zone cut and real power losses with no failed operation,
while archive files are built, merged and copied, a consumer follows the feed, and a backup is taken? No earlier run had merges, a consumer or a backup.
Do transfers still collapse once their connections are open and searches have a budget? One machine cannot carry that load on 300 nodes, and 27 machines showed neither the zone cut's failures nor the collapse.

## The third table

`2373c8b`, with the changes of [zone-cut.md](zone-cut.md) and [shared-reads.md](shared-reads.md), tails of 32 KiB, a feed consumer and a backup, on other machines again. **No operation of the main load failed,** and every balance was verified.
The echo took 4.1 ms at p50, so the limits are 8.2 ms for a read and 13.1 for the mean write. Its p99 of 183 ms is above that of the reads which followed it, so it gives no limit for a p99.
The zone cut took 4.8 s to reach all machines. The files that remained show merges from the second 12 to the end, most of them between 12 and 52, which includes the onset.

| Phase | Read p50 / p99 | Write p50 / p99 / p99.9 | Limit | Generators | CPU: code, sending, stolen, disk, idle | Failed | The last tenth of the machines, and why |
|---|---|---|---|---|---|---|---|
| Echo | 4.1 / 183 | | | | 2, 27, 16, 0, 55 | | |
| Healthy, 20 s | 16 / 68 | 25 / 109 / 189 | p50: **1.9 times** for both | 90 / 137 / 228 | 7, 33, 11, 5, 44 | 0 | Slower machines: 38% stolen, flushes of 2.2 ms against 0.8 |
| 43 nodes at 800 ms, second 1 | 17 / 96 | 26 / 163 / 856 | Below the average draw's 2,250 | 127 / 186 / 247 | 8, 34, 12, 4, 41 | 0 | The delayed nodes |
| Second 2 | 16 / 80 | 25 / 127 / 199 | As healthy | 93 / 111 / 258 | 7, 32, 10, 4, 47 | 0 | 25% stolen |
| A backup starts | 14 / 116 | 23 / 167 / 590 | As healthy | 89 / 157 / 848 | 7, 31, 8, 4, 50 | 0 | 32% stolen |
| 80 ms pauses of 43 nodes | 15 / 108 | 24 / 161 / 553 | As healthy | 97 / 178 / 1,172 | 7, 30, 9, 4, 49 | 0 | 31% stolen |
| Three power losses | 14 / 88 | 22 / 129 / 836 | As healthy | 75 / 137 / 1,270 | 7, 30, 7, 4, 51 | 0 | 25% stolen |
| A zone is cut off, the worst 2 s | 18 / 144 | 29 / 664 / 2,294 | As healthy | 651 / 1,114 / 1,458 | 7, 29, 9, 3, 51 | 0 | Waiting for others: 45% idle, and a mean of 100 ms per request |
| Three times the load | 37 / 108 | 52 / 173 / 356 | | 154 / 175 / 512 | 10, 36, 9, 4, 41 | 657 | 26% stolen |
| The same, 43 nodes at 800 ms | 45 / 2,425 | 62 / 3,441 / 6,324 | | 3,441 / 3,670 / 3,899 | 11, 36, 11, 4, 38 | **44,395** | The fault: 58% idle, and a mean of 1.7 s per read |
| Closed loop: 3.8 million/s | 45 / 144 | 63 / 213 / 569 | | 208 / 235 / 334 | 12, 37, 9, 4, 37 | 1,493 | More work (1.5 times) and 21% stolen |
| 37,500 transfers/s | | 17 / 70 / 201 | p50 18: 1.0 times | 53 / 65 / 338 | 6, 23, 10, 5, 56 | 0 | 21% stolen |
| 150,000 transfers/s | | 37 / 223 / 754 | p50 18: **2.0 times** | 221 / 231 / 297 | 10, 32, 13, 4, 40 | 2 | 18% stolen, and a mean of 63 ms per write |

Half, 90% and all of the generators had loaded the keys after 12.0, 12.2 and 12.4 s, and verified them after 4.2, 5.4 and 7.6 s. The backup of 40 million keys and 22,034 files took 48 s, through the pauses, the power losses and the cut.

- **The zone cut and the transfers pass.** One run cannot say which change did it, or rule out kinder hosts: they withheld half as much as in the second run. The transfers had both the budget for searches and a ramp, and took 36 segments each, from 71.
- **The feed fell behind,** by up to 11 s at p99. [Its window](history-feed.md#the-window-at-2400-shards) does that on one machine too, and is fixed.
- **What stands in the way.** The medians are within twice their limits, and a third of the CPU time still sends packets. The onset at three times the load fails a seventh as many operations as before; 30,455 of them were refusals, whose source was not found.
  Healthy phases had 36 to 64 elections per second, against 45 and 18 in the earlier runs, so neither the verdict on starved machines nor the concentration has solved that.
