# Client routing

Unless stated, figures come from the fake nodes of `internal/router/routertest` on loopback, in the benchmark's process, on a
32-vCPU EPYC VM that other jobs kept at a load average of 10 to 16. They measure the client, not a cluster.

## Problem

One process has to drive 750,000 operations a second. When one node in seven turns slow, read p99 must stay
under 25 ms in the first second, and writes must find a new leader within 10 to 20 ms of its election.
`unavailable` is a promise that a write never takes effect, and every retry or hedge puts it at risk.

## No goroutine, timer or map entry per operation

Operations live in reusable slots, in 16 partitions by shard. The wire ID holds the partition, slot,
generation and attempt index, so a response needs no lookup table. One goroutine scans dense arrays of wake
times every 2 ms. A timer heap was considered and not built: nearly every operation ends before its timer, and
a few thousand entries are scanned in microseconds. A shard's route is under the same mutex as its operations,
so a new leader redirects all waiting writes in one pass.

`go test -bench Submit -cpu 2,4,8 ./internal/router` (80% reads, 2,048 in flight, fake nodes on the same cores):
983,000, 1,066,000 and 797,000 ops/s, and 740,000 in a profiled run on 4 cores; no allocation per operation. In
that profile the router's response and submit path takes 40% of the samples, about 2.2 µs per operation, and
system calls at both ends 30%. More cores did not help; smaller frames are the suspected cause, not yet measured.

## Hedging

`go test -bench Onset -benchtime 1x ./internal/router`: the first second after the fault, open loop at 100,000
ops/s, leaders moved after 150 ms. Three runs with hedging, one without. No operation failed in any.

| Fault | Read p99, no hedging | Read p99 | Read p99.9 | Slowest write |
|---|---|---|---|---|
| Killed | 3.2 ms | 4.1 to 5.5 ms | 6 to 9 ms | 151 to 155 ms |
| Silent | 3,944 ms | 3.4 to 5.8 ms | 16 to 32 ms | 152 to 154 ms |
| 800 ms slow | 800 ms | 4.2 to 7.2 ms | 28 to 47 ms | 152 to 160 ms |

Hedging gains nothing for a killed process, whose connection closes at once. The slowest write ends within
10 ms of the leader change.

One run against seven real processes (`wqkv dev`, `wallet`, 50,000 keys, 50,000 ops/s for 14 s, load average up
to 27) agreed. In the second in which a node turned 800 ms slow, read p99 was 4.1 ms and the slowest write took
150 ms; when another was killed, 3.3 ms and 144 ms. No operation failed and the balances verified.

**A wrong guess.** At first a hedge from a degraded node to a healthy one was free, as "failover". The budget test
then saw 1,980 hedges for a burst of 2,000 reads: the burst itself delayed the node's ping, and its whole queue
was duplicated. Under overload every node would do that in turn. Now only a node silent for 100 ms is left for
free; other hedges spend a budget of one per five reads. With free hedges, one run gave p99 3.3 and 4.5 ms and
p99.9 21 and 27 ms (silent, slow), within or just below the ranges above.

Silence is judged by pings, not by unanswered operations: a healthy follower holds writes during an election,
and would otherwise look dead at the moment it is needed.

## Keeping `unavailable` true, and reachable

Reporting `unknown` is always safe, but a client on the minority side of a split would then never give a
definite answer. Four rules keep attempts from being left in doubt:

- Requests never queue behind a dial, so a failed dial leaves nothing sent.
- No write goes to a connection that has ignored a ping for 100 ms, and no probe to a node not heard from in
  250 ms. The first write into a fresh partition is still `unknown`; pinging before every write would cost a
  round trip.
- Retries stop twice the slowest refusal before the deadline, so the deadline does not cut one off.
- Request IDs that ended as `unknown` are remembered, so a caller's own resend cannot become `unavailable`.

A second mistake: the first map load counted against the refresh rate limit. Writes to a node added just
afterward waited 400 ms and went by relay, and the map stayed old. The first load no longer counts.

## `Update` on a hot key

Callers in one process share a compare-and-set. Between processes, the one with the shortest round trip wins
every time, and never sees a conflict that would tell it so. `go test -bench HotKey -benchtime 1x ./client`,
closed loop, round trip about 4.5 ms, one 3 s run each. Cells are updates/s in all, updates/s of the slowest
client, and the longest call. "Far" means that one client has three times the injected delay.

| Clients x callers | No pause | Pause after conflicts, and every 32nd commit | The same, at random 1 in 32 (kept) |
|---|---|---|---|
| 1 x 1 | 103, 103, 14 ms | 103, 103, 12 ms | 94, 94, 50 ms |
| 2 x 1 | 201, 101, 18 ms | 68, 32, 98 ms | 69, 28, 99 ms |
| 2 x 1, far | 126, 3, 1,152 ms | 98, 8, 933 ms | 52, 15, 129 ms |
| 8 x 32 | 8,117, 522, 575 ms | 4,897, 544, 114 ms | 5,027, 555, 107 ms |
| 8 x 64 | 14,066, 1,329, 256 ms | 9,235, 1,056, 111 ms | 9,296, 1,072, 118 ms |
| 8 x 64, far | 14,213, 21, 3,042 ms | 9,021, 558, 275 ms | 9,046, 640, 278 ms |
| 2 x 64, far | 8,664, 21, 3,023 ms | 5,399, 663, 179 ms | 6,332, 494, 335 ms |

Without a pause the far client commits nothing until the others stop. The counter failed for a sequential caller,
whose per-key state is dropped between calls, so it never reached 32; a random choice needs no state (its gap is
also 6 round trips instead of 4). Fairness costs a third of closed-loop throughput, and two thirds for two
sequential callers. That was accepted: a starved payment fails, and in open loop a pause only makes the next
batch larger.
