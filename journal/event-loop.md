# The event loop: from 35 µs to 5 µs per operation

## Roofline

For `wallet` on six replicas, per logical operation (0.9 reads, since a compare-and-set reads first, and 0.2 writes):

| Work | Estimate |
|---|---|
| Key lookup, cache misses overlapped: 0.9 x 0.5 µs | 0.45 µs |
| Apply on six replicas: 0.2 x 6 x 0.9 µs | 1.1 µs |
| Decoding, validating and answering: 1.1 x 0.7 µs | 0.8 µs |
| Replica messages, 3 or 4 operations per round | 1 µs |
| Per iteration, whatever its size: about 9 socket writes and reads, a sleep, a share of a 140 µs flush | 250 to 300 µs |

So the floor is about 3.5 µs plus 275 µs divided by the operations per iteration. At 750,000 operations/s and one iteration
every 0.5 ms that is 8.5 µs; with long iterations it tends to 3.5. Latency pulls the other way: a read crosses three iterations,
a write five and a compare-and-set eight. On this VM a thread's sleep and wake-up costs 45 to 60 µs of CPU, and an idle loopback
round trip 143 µs (`go run -C bench ./roofline`).

## Steps

"Idle" is an otherwise unused 32-vCPU EPYC VM, three alternating runs. "Busy" is the same model under other load, single runs, where
only CPU per operation means much. Seven nodes, `bench/run-local.sh`, every run verified.

| Change | Gain by itself |
|---|---|
| Prefetch an iteration's keys (`ffc8e08`) | Get 1,330 to 470 ns and Add 1,550 to 910 ns in the state machine's benchmark. Not measured alone on a cluster. |
| One goroutine polls, reads and writes the sockets (`76ae345`) | Busy: 2,103 to 1,437 µs at 1,000/s, 212 to 131 µs at 50,000/s, 18.2 to 14.9 µs at 400,000/s. |
| Raw system calls in that goroutine (same commit) | Busy: 1,353 to 910 µs at 1,000/s. Seven idle nodes use 0.2 cores, against 0.38 before both. |
| Pacing by CPU use (`f567963`) | Busy, 400,000/s: 14.9 to 12.6 µs, and read p99 134 to 10 ms. It costs latency at medium load: read p50 0.9 to 1.4 ms at 25,000/s, for 357 to 130 µs with the two rows above. |
| The client pauses 250 µs between frames and writes them itself (`f9bdf7e`) | Busy, 650,000/s: client 10 to 5.4 cores, servers 8.5 to 7.8 µs. Two small generator changes are included. |
| The leader catches up a follower that coordinates a read | Redirects fell from 22% of a node's reads to under 0.1%; closed loop 412,000 to 482,000/s, busy. |
| Spinning router locks; 64 partitions instead of 16 | Busy, 16,384 in flight: 457,000 to 582,000 to 703,000/s, but a repeat gave 486,000. Unproven. |
| One generator client per 250,000 operations/s | Idle, 16,384 in flight: 1.28 to 1.43 million/s at 4.7 to 5.3 µs. The limit had been the client, not the cluster. |
| Maximum interval 700 to 350 µs | Idle, 750,000/s: read p50 4.1 to 3.2 ms, p99 unchanged at 9; 7.2 to 8.3 µs. |
| Followers apply after the frames are sent | Idle, 750,000/s: read p99 9.1 to 11.4 down to 6.6 to 7.2 ms, write p99 15.4 to 19.2 down to 11.6 to 12.4; 7.9 to 8.2 µs. |
| Staged directory prefetch, a few shards at a time (`6c94da5`) | Busy, 40 million keys: lookups 20.6% to 14.7% of the profile. No change in the microbenchmark, where the directory stays cached. |
| Maximum interval 400 against 200 µs and none | Idle, 750,000/s: write p99 12.0 to 17.3 against 12.7 to 16.2 and 15.4 to 18.9 ms; 8.2 against 9.4 and 10.4 µs. 400 was kept until the changes in [peak-latency.md](peak-latency.md). |
| No client pause, with three generator clients | The same latency, 0.6 µs more on the servers and a quarter more CPU on the machine; one of nine runs had refusals. The pause is kept. |

The design with a goroutine per socket and direction is commit `5ca1315`; [transport.md](transport.md) has its experiments.

## What went wrong

- **An own poller first made sysmon the largest cost.** The Go runtime takes the scheduler slot from a goroutine that has been in
  a system call for 10 ms, and its monitor thread then polls every 20 µs for a while: 2,300 wake-ups a second, 31% of a lightly loaded node.
  Raw system calls keep the slot, so the poller adds one to `GOMAXPROCS`.
- **Hedging halved the throughput.** In a closed loop, 690,000/s without hedging and 412,000/s with. Followers outside the fastest
  quorum get the log up to 20 ms late, so under steady writes a hedged read nearly always found its follower behind and was redirected.
- **The remaining collapse was blamed on lock convoys and on polling overdue reads.** Polling less often gained nothing, and spinning locks
  little. An execution trace showed one response goroutine of the single client saturated at 7 µs per operation, mostly cache lines
  arriving from other cores, while the nodes answered in 2.6 ms. At 40 million keys the same limit made 20 million operations time out.
- **Checkpoints were the suspect for the tail.** Turning them off changed p99 by less than the spread between runs. Timing every iteration showed
  that a third of the time passed in iterations above 1.3 ms, each with two or three times the usual bytes: the followers' 20 ms batches.
- **Prefetching a whole iteration at once defeats itself under load.** With 1,024 reads and their writes, lookups missed again, probably in the TLB.

## Event loop count

One loop per node. It makes the whole node deterministic, which the simulator relies on, and gives each peer one frame per iteration. At the
design load a node coordinates 2,500 operations/s. The price is a ceiling of about 200,000 operations/s per node, less with a large state, which
the busiest node approaches when seven nodes carry the whole peak. A larger machine should run several nodes with the same `--machine`.
Several loops in one process were not built; a second goroutine applies the followers' entries instead.

Fewer shards mean more operations per message: 56 instead of 128 saved 8% of the CPU and 1 to 2 ms of write p99 at 750,000/s (idle). The
default stays 128, because the count is fixed for the cluster's life and 56 cannot spread evenly over 42 nodes.

## Latency

These steps left write p99 at the full peak at 14 ms against a target of 10. [peak-latency.md](peak-latency.md) continues from there.

Asking only the fastest quorum, against asking every voter, gave 1.56, 1.75 and 1.97 million operations/s against 1.19, 1.62 and 1.86 in three paired runs.
An earlier single pair had favoured asking everyone.
