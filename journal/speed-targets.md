# The fifth release against its speed targets

**State.** One of eight targets is met, and only on mixed hardware. This entry has the final runs, and for each missed target a profile, the roofline, the attempts and what stands in the way.

## Method

`906fecc` alternated three times with `ef65440`, which has no history, on a quiet 32-vCPU machine. [Performance](../docs/performance.md) lists every run; the figures below are their ranges.
Ratios are those of the pairs. Before the runs, 48 GiB of memory were written once: see [the tail](#the-highest-keyed-rate-at-a-write-p99-of-10-ms).

Profiles marked *quiet* are from such a machine and from earlier commits of this release. Those marked *busy* are from `85c74b1` or later, on four CPUs of a busy machine, where batches are smaller, so they overstate the cost per iteration. Rooflines are estimates.

| Target | Required | `ef65440` | Now | Roofline |
|---|---|---|---|---|
| Saturation: million/s; server µs | Twice; 0.65 times | 1.84 to 2.02; 5.3 to 5.6 | **0.88 to 0.95 times; 1.12 to 1.15 times** | 3.2 µs |
| The Go client with the generator, µs | 3 | 6.4 to 6.8 | **4.0 to 4.3** | 2 |
| The highest keyed rate at a write p99 of 10 ms | 1.5 million/s | About 750,000/s, without keys | **Under 300,000/s** | |
| Keyed transfers: thousand/s; server µs | 1.7 times; 0.6 times | 238 to 258; 67 to 72 | **0.79 to 1.04 times; 0.75 to 0.82 times** | 33 µs |
| CPU time with 1,024 shards against 128: `wallet`; transfers | 1.25 | 1.8 to 1.9; 2.0 to 2.1 | **1.3 to 1.6; 1.6 to 1.9** | 1 |
| Small machines, mixed: server µs; packets | 0.65 times; 3.2 | 187 to 195; 3.7 | 0.56 to 0.60 times; 2.9 to 3.0 | 70 µs; 2.4 |
| The same, equal | | 204 to 210; 3.8 to 3.9 | **0.91 to 0.96 times; 3.8 to 4.1** | |
| Unary gRPC, server µs | 25 | 70 to 76 | **49 to 53** | 17 |
| The rate with all CPUs against two per node | 1.8 times | 0.94 to 1.03, and 1.39 on a busy host | **1.01 to 1.11** | 3 |

**Saturation is a tenth below the previous release.** Earlier series on disturbed hosts had shown the two as level. History, which that release lacks, [adds about a tenth](per-peer-rounds.md#result).

## Saturation, and more cores per node

| Part (*quiet*, keyed, 7.0 µs) | µs | Roofline |
|---|---|---|
| Followers' apply jobs | 1.9 | 1.0 |
| The loop: decoding, admitting, reading the key and responding | 1.3 | 0.6 |
| The loop: the leader's applying | 0.8 | 0.3 |
| The loop: socket calls | 0.8 | 0.4 |
| The loop: rounds, appends, acknowledgements and ticks | 0.6 | 0.3 |
| The loop: decoding followers' entries, and the rest | 0.6 | 0.1 |
| The flusher, the archive and the runtime | 0.9 | 0.5 |

The loop has 4.2 µs of those and is 90% busy, while the whole node uses 1.5 cores. That is why two CPUs per node give nearly the full rate. Seven nodes of eight cores do not fit this machine, and were not run.

**Attempts:** [rounds and acknowledgements per peer](per-peer-rounds.md), which gained 2% at 128 shards; [cheaper entries](server-cpu-per-entry.md); fewer hedges, huge pages, and profile-guided optimization, which gained nothing on a cluster [in](server-cpu-per-entry.md) [three](replica-and-shard.md) [trials](apply-cost.md#what-did-not-work).
[Several threads per iteration](shard-groups.md) reached 1.5 to 1.8 times the rate, and were reverted with other work. They were not built again.

**In the way:** no part is more than three times its roofline, except one of 0.6 µs. Twice the rate needs several loops.

## The client

| Part (*busy*) | Share |
|---|---|
| The router's `advance`, `advanceDue`, `Submit`, `allocateOperation` and `releaseOperation` | 28% |
| Prefetching | 9% |
| The generator's `begin` and `handleResult` | 9% |
| `handleResponse`, `send` and `getRoute` | 7% |

On the quiet machine no function had over 4.6%, and system calls 10 to 12%. The roofline is the 2 µs that one core needs when its operations fit its cache; here a loop has 2,048 in flight.

**Attempts:** [loops instead of a goroutine per direction, and prefetching](client-loops.md), and [the earlier single loop](client-cpu.md). **In the way:** the size of an operation and its locks. A loop that is locked to its thread would save a tenth, and slow idle clients.

## The highest keyed rate at a write p99 of 10 ms

The cluster saturates at about 1.5 million keyed operations/s, so that target needs the loops above first. The question here was what sets the p99 at half that rate. The guesses were garbage collection, and the files on the one disk.

Each row removes one suspect at 750,000 keyed operations/s, in three runs of 12 s with `85c74b1`. Cells are the write p99 of the median second, with the CPU seconds that the host withheld in brackets.

| Variant | Write p99, ms |
|---|---|
| None | 29 (9), 20 (20), 14 (2) |
| The data on a `tmpfs` | 23 (17), 15 (10), 13 (2) |
| `GOGC=off` in the nodes | 21 (18), 16 (6), 15 (2) |
| `GOGC=off` in the generator | 24 (20), 264 (100), 19 (15) |
| `GOMAXPROCS=3` in the nodes | 20 (16), 109 (99), 20 (20) |
| A `tmpfs`, and `GOGC=off` in both | 18 (4), 41 (71), 12 (1) |

**Both guesses were wrong.** With neither a disk nor a collector, the quietest run still had 12 ms, and a read p99 of 9. The figure follows the host's withheld time more than any variant, so the GC setting stays.

Two of those runs failed 19,328 and 34,426 operations, and the generator was up to 141 ms late at p99, although the host withheld little. One was the machine's first run, and the other the first that needed that much memory.
The guess is the host's page faults for memory that the guest had never used. It was not tested alone, but no later `wallet` run failed an operation after 48 GiB had been written first.

**Threads wait for a CPU.** In the final runs at 750,000/s, `schedstat` shows the nodes' threads in a run queue for 27 to 31% of their running time, while more than half of the CPUs are idle.
Three CPUs for each node lower that to 17 to 22%, and the write p99 of `ef65440` to between 8.6 and 9.8 ms. That is the nearest figure to a roofline here.

**The same pinning makes this release much worse**: 34 to 60 ms, or 45 to 64 with keys. Its generator then has 11 CPUs and sends 13 to 26 ms late at p99, where the old one is 0.8 ms late. The cause was not found. The suspects are its [five loops](client-loops.md), which wait in the Go runtime's poller.
Without pinning, the old generator against the new nodes has 11.8 to 13.8 ms, and the new one 11.5 to 18.6.

At 300,000 keyed operations/s, the write p99 is 10.8 to 19.1 ms over 30 s, and 8.4 to 13 in the median second.

## Transfers

| Part | *Quiet*, at 63 µs | *Busy*, at 66 µs | Roofline |
|---|---|---|---|
| Followers' apply jobs | 40% | 35% | 2 µs on each of five replicas, where they take 5 |
| The event loops | 43% | 51% | 2 µs of applying, and two requests with their rounds |
| Checkpoints | 5% | 3% | |
| Garbage collection | 4% | 2% | |

In the busy profile, the largest functions are system calls (12%), prefetches (9%) and copies (7%). No other function of the product has 1.5%.

**Attempts:** [batched decoding, prefetching and no Go maps](apply-cost.md), [credits in peers' frames](credit-channel.md), and the allocations below. Rarer `Settle`s and a second apply worker [gained nothing](apply-cost.md#what-did-not-work).

**In the way:** the loops' 27 µs allow 260,000/s. The two slower runs of 30 s used only 11 to 12 cores, and their worst seconds had a p99 of 210 to 245 ms. That suggests waits for the one disk while history files are copied, which was not measured.

### Buffers that were freed too early

The allocation profile had three buffers that a steady load allocated again and again. Cells are the MB that the function allocated on all nodes, in 6 s at 35,000 transfers/s.

| Buffer | Cause | Before | After |
|---|---|---|---|
| The inbox's frames | It was freed after 16 small iterations, but members outside a quorum get their entries once per tick, which is up to 100 iterations | 115 | 6 to 7 |
| An apply job's entries | Every sweep freed them, also on a busy shard | 55 to 70 | 8 to 13 |
| `codec.AppendBytes` | Each credit message and shared read round was first encoded in a buffer of its own | 31 to 36 | 8 |

All allocations fell from 679 to 436 MB. **The CPU time did not change measurably**: 84.6 µs before, and 86.5, 85.0 and 86.0 after each change, in one busy run each. The profile had promised about 2%.

### Beside TigerBeetle

[The page](../docs/performance.md#beside-tigerbeetle) has the three rounds: 1.09 to 1.17 times its CPU time with random IDs, and 2.6 to 3.4 times with sequential ones. An earlier comparison of `ef65440` had about 1.7 with random IDs.
Most of that difference is TigerBeetle's: it took 40 to 42 µs then, in runs of 8 s on six CPUs, and 68 to 77 in these of 30 s on four. Its cost rises with its data: 60 µs in a run of one million transfers, and 92 in one of 2.5 million.

- A first round with 2.5 million transfers was not repeated, for lack of disk space. TigerBeetle had 37,000/s at 92 µs with random IDs, and 90,000/s at 32 with sequential ones. wqkv, with 8,192 in flight, had 39,000/s at 75 µs, and 20,017 failures.
- TigerBeetle was not available on the quiet machine. Unlike in the earlier comparison, each system ran its own generator. Ours draws accounts by Zipf 0.5, and theirs uniformly.
- One disk for six replicas probably costs TigerBeetle more than us: its files took 14 GiB, half of it preallocated, against 2.5.

## 1,024 shards

| Part (*busy*, `wallet`) | 128 shards, keyed | 1,024 shards |
|---|---|---|
| Ticks, with the entries that they apply on the loop | 9% | 23% |
| Receiving peers' frames | 8% | 15% |
| Flushing shards | 16% | 18% |
| Apply jobs | 15% | 10% |

On the quiet machine the extra 3 µs were cache misses: 0.85 in the receipt of appends and acknowledgements, and 0.8 in the leader's flush. The roofline of 1 needs messages with as many entries as at 128 shards, and they have one or two.

**Attempts:** [shared rounds, prefetched shards and skipped ticks](per-peer-rounds.md), and [the reverted first version](per-shard-cost.md). **In the way:** each entry pays for a cold replica on six nodes. Sending to members outside the quorum every 160 ms might save 0.5 µs, and would leave a write with three copies for that long.

## Small machines of equal size

| Per operation (*quiet*) | Mixed | Equal | Roofline |
|---|---|---|---|
| Clients' frames; their acknowledgements | 2.1; 0.2 | 2.2; 0.3 to 0.4 | 2.1; 0 |
| Peers' frames; their acknowledgements | 0.5; 0.1 | 1.0 to 1.2; 0.3 | 0.33; 0 |
| Flushes | 0.17 | 0.33 | 0.11 |
| Wake-ups | 1.5 | 2.7 | |

A *busy* profile of equal nodes has 37% in socket calls, 26% in the engine, 17% in the loop's waits and the runtime's scheduler, and 13% in the flusher.

**Attempts:** [fewer leading nodes, delayed acknowledgements and the flusher's yield](small-machine-costs.md), and their [run on 27 machines](concentrated-leaders-on-machines.md), which saved 23%. **In the way:** frames and flushes follow the number of nodes that lead, and equal nodes all do.

## Unary gRPC

**It has not become slower.** The 39 to 46 µs known for earlier commits were from other layouts. Through one node of seven, `ef65440` takes 70 to 76 µs, and this release 0.65 to 0.76 times that.

| Part | *Quiet*: one node at 34,000 calls/s | *Busy*: all nodes | Roofline |
|---|---|---|---|
| HTTP/2, protobuf and the router | 65% | About 20% | 12 µs |
| The event loops and the flushers | 25% | 65% | 5 µs, at saturation |

**Attempts:** [pacing, and header blocks without allocations](grpc-cpu.md). The server is already [our own](interfaces.md), with no goroutine per call. **In the way:** grpc-go needs 75 µs per call, so the generator cannot offer a rate at which the nodes batch well. At these rates the store alone takes the whole target.
