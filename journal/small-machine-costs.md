# What an operation costs on small machines

## The problem

On 300 machines at the peak, a node serves 2,500 operations/s for 100 clients, so almost nothing is batched. The nodes used 102 cores and their kernels 240, nearly all per packet, at 0.85 peer frames and 0.19 flushes per operation.
The engine is a sixth of the nodes' time. The target was 0.65 times the CPU time of `ef65440`, and 3.2 packets per operation; the floor is about 2.4.

`bench/small-machines/run.py` emulates one cell on loopback. Its `build.sh` forces the pacing of a small machine with a build overlay, which works for any release and leaves no switch in the product.
A delay by `netem` would have been more faithful, but the kernel at hand lacks it. Figures are per operation, from alternating runs on a quiet 32-vCPU machine, with capacities 1, 3 and 7 unless stated. Nothing failed, and every run was verified.

## Each change by itself

Runs of 4 s, which begin 2 s after a bulk load that displaces some leaders. The machine became 10% faster during the third round.

| Variant | Server µs | Packets | Wake-ups | Kept |
|---|---|---|---|---|
| None | 253, 240, 238 | 4.04, 3.80, 4.07 | 2.5, 2.6, 2.7 | |
| The flusher only parks on its channel | 246, 250, 246 | 3.87, 3.91, 3.92 | 2.6, 2.6, 2.7 | No |
| It yields every 6 ms, and has no thread of its own | 235, 228, 207 | 4.08, 3.95, 3.86 | 2.1, 2.3, 2.2 | Yes |
| It calls `entersyscallblock` through `go:linkname` | 227, 222, 205 | 4.07, 3.81, 3.85 | 2.3, 2.2, 2.3 | No: 2% more, for the runtime's internals |
| Acknowledgements stay delayed | 233, 229, 209 | 3.72, 3.66, 3.72 | 2.7, 2.5, 2.7 | Yes |
| Nodes of capacity 1 lead nothing | 224, 201, 196 | 3.90, 3.45, 3.71 | 2.6, 2.3, 2.4 | Where the next is not possible |
| Only those of capacity 7 lead, with the former planner | **218**, 148, 128 | **4.00**, 2.93, 2.92 | 2.5, 1.5, 1.6 | With the planner's change |

## The flusher

The runtime preempts a goroutine that has run for 10 ms. If that one is in a system call, the monitor thread takes its scheduler slot, and then polls every 20 µs for about 60 rounds. The flusher waits in a raw call between batches, so it never yielded, and was in its write half the time.
A yield every 6 ms prevents that for one wake-up. A raw write would too, but a stalled disk would then block every garbage collection.

**Asynchronous I/O from the loop was rejected.** In a C program, a direct `O_DSYNC` write of 4 KiB took 106 µs of the thread's time with its `stat`, and 60 to 78 through Linux AIO. But the sync then runs on a kernel worker, whose time only leaves the process's account.
And the path lookups that [must follow each flush](missing-files.md) have no asynchronous form there, so a stalled file system would block the loop. `io_uring` has one, but Docker's default profile refuses it, so it would be a second implementation.

**The five `stat` calls stay.** They take 1 to 4% of the CPU time. They also cost indirectly: since Linux 6.13 a file whose change time was read gets a new one at every write, which on ext4 without a journal is another disk write (3.0 sleeps per flush against 2.1 to 2.7, and 106 to 120 µs against 72 to 93).
Reading the time once per tick of the kernel's clock would save that, but an overwrite within the tick would then be [noticed](k13-damaged-and-volatile-files.md) only after writes had been acknowledged.

## Pure acknowledgements

Linux delays an acknowledgement by 40 ms only while the connection looks interactive. One timeout ends that, and the next reply is acknowledged as soon as it is read. At 27 requests/s, a third of the gaps exceed 40 ms, which predicts 0.33 + 0.67 × 0.33 = 0.55 acknowledgements per request.
Clearing `TCP_QUICKACK` before a write that follows 25 ms of silence leaves the 0.33. With equal nodes they fell from 0.59 to 0.37 per operation. The earlier attempts paid [one](near-the-echo.md#options) or [two](round-pacing.md#what-gained-nothing) system calls on every frame.
Between peers nothing changed: there a third segment without a reply forces an acknowledgement.

## Fewer leading nodes

A leader with 300 operations/s already runs half as many rounds as one with 7,500, so the cost follows the number of nodes that lead anything. **One displaced shard loses a quarter of the gain, and a few lose all of it**, as the bold run shows.

That explains an earlier prototype, which had saved 36% on loopback and 5% on 27 machines. With all leaders on the strong nodes, those have 11/7 = 1.57 times the cell's mean pressure. The planner returned a shard only below 1.4 times the mean, and shed above 1.6.
So each takeover moved a shard away for good, until the weak nodes had a tenth of the work, and ran rounds as before. `TestShardsReturnFromWeakNodesAfterAFault` reproduces it.

Between a node and a weaker one the planner now also looks at CPU use. The first version kept the threshold of 1.6 for shedding, and relied on a saturated node lowering its capacity. In the planner's model all three strong nodes did so at once, fell to a fifth, and oscillated for 25 s.
A node that has more than 1.25 times the mean now sheds at 75% of its CPU, and keeps its capacity while a weaker node is underused. Without that condition, one overrated node among equals kept a second one saturated (`TestSecondSaturatedNodeShedsLeadersToo`).

| All three changes against `ef65440` | Server µs | Packets | Wake-ups | Write p99, ms |
|---|---|---|---|---|
| Mixed hardware, 14 s: `ef65440` | 203, 198, 195 | 3.94, 3.95, 3.89 | 2.8, 2.9, 2.8 | 8.3, 7.1, 7.3 |
| After | 116, 133, 131 | 2.86, 3.15, 3.00 | 1.4, 1.8, 1.6 | 7.9, 7.5, 7.7 |
| Equal hardware, 4 s: `ef65440` | 220, 218, 220 | 4.13, 4.10, 4.10 | 3.2, 3.1, 3.2 | 7.3, 7.2, 7.1 |
| After | **211, 211, 207** | **3.96, 3.89, 3.91** | 2.6, 2.6, 2.7 | 7.2, 7.3, 7.2 |

A strong node's CPU use hardly rises, from 0.64 to 0.68 cores, since it no longer answers the weak nodes' rounds. The others fall from 0.53 and 0.33 to about 0.1.

**Equal nodes all lead, and miss the target.** On the 300 machines a packet costs the kernel more than the node, and a 2-core machine with three times its clients' packets would be saturated.

**The price is paid when strong nodes stall together.** In the simulator's mixed cell, three seeds each, with the p99 of all operations in ms:

| Fault | Leaders by capacity: first second; afterward | Only strong leaders |
|---|---|---|
| None | 14 | 14 |
| One strong node pauses | 16 to 18; 15 | 20; 14 |
| Two do | 60 to 90; 15 | **61 to 153**; 15 to 17 |
| 5,000 `Add`s/s start on one key | 22 to 27; 21 to 23 | 16 to 17; 16 to 17 |

## Hot reads brought the rounds back

On [27 machines](concentrated-leaders-on-machines.md) the gain was 23%, with 0.66 peer frames per operation instead of loopback's 0.45. The samples of single machines show two causes.

- Three or four 2-core nodes served 110 to 810 reads/s of shards that they did not lead, and sent 650 to 2,700 frames/s instead of 350. With as many replies, that is 10 to 36% of a run's peer frames. By their rates they were members of the one or two shards whose reads clients [spread](read-targets.md#hot-shards) by capacity.
  One cell on loopback has no such shard, since its hottest key has less than a node's share. A client now spreads a hot shard over its strong members, whose rounds run anyway, and includes the weak ones from four times a node's rate.
- Other weak nodes flushed 150 to 650 times a second instead of 50, so they were in a leader's fastest quorum for much of the time. That stays: a [wider tolerance](small-machines.md#options) for the preferred peers had cost latency.

It was measured on loopback only, with `run.py --nodes 27 --clients 9 --seconds 14`. The host withheld CPU time in the first run before and in all three after, so only the frames are a fair comparison.

| | Peer frames | Packets | Server µs |
|---|---|---|---|
| Before | 0.71, 0.58, 0.59 | 2.64, 2.53, 2.57 | 136, 113, 111 |
| After | 0.47, 0.49, 0.57 | 2.40, 2.37, 2.57 | 104, 110, 114 |

## What stands in the way

| Where | Measurement | What would remove it |
|---|---|---|
| Clients' packets | 2.1 frames and 0.2 acknowledgements of the 2.9 packets | Datagrams, for the acknowledgements only |
| Flushes | A strong node flushes 1,100 times a second, because three leaders' rounds are out of phase. Each flush is up to five wake-ups, so they are about two thirds of that node's | The commit "Try letting a leader's own entries wait for a peer's flush" uses the round trip that their other copies need anyway. In the simulator, with rounds 2 ms apart, it cost no latency, but saved only 5 to 9% of the flushes, or 13% with equal nodes, where a quarter was expected: a busy disk already merges them. It was reverted |
| Idle cost | An idle node uses 0.06 cores, or 24 µs per operation at this load. The runtime's scheduler and monitor are 35% of it, and heartbeats most of the rest | Waking five periodic tasks together saved 6% of the wake-ups and no CPU time, and was dropped |
| Takeovers by weak nodes | About a fifth of the takeovers on 27 machines. The shard stays for at least 10 s | Preferring a strong successor. Not built: it can put two nodes' shards on one at a stall |
| Equal nodes | 1.06 peer frames and 0.34 flushes | Fewer leaders, where each machine can carry three times its clients. The map does not know that: capacities are relative |
