# The speed of transfers

The targets are 300,000 transfers/s among 40 million accounts, with a p99 within 2.5 times that of `Add` at half that rate; 100,000/s to one merchant or from
one payroll account; and 5,000/s to a merchant under reweights and stalls with no failure and a p99 within 1.5 times healthy.

Runs are `bench/run-payments.sh` on a 32-vCPU machine with seven nodes and six replicas, and all were verified. Latencies are p50 / p99 / p99.9 in ms, and a failure
counts as the timeout. The host is shared. *Wait* is the time for which the vCPUs waited for it, as a share of the CPU time that they got.

## Roofline

A transfer is two replicated entries and a share of a settlement, and its caller waits for two commits in series. So its floor is twice an `Add`'s CPU time and twice its latency.

| Limit | Allows |
|---|---|
| Seven event loops, at the measured 765,000 `Add`s/s | 382,000 transfers/s |
| 32 cores, at twice an `Add`'s 15 µs | 1,070,000/s, less the generator's share |
| One loop that takes only credits, as a merchant's leader does | About one key's `Add` rate |
| The same loop for a payroll account: the debit, the credit's request and answer, and the settlement | About half of that |
| Disk: an estimated 130 bytes on each of six replicas | 234 MB/s at 300,000/s, in flushes that are shared anyway |

The loops are the limit, and 300,000/s is 79% of it. A p99 at that load is mostly queueing.

## First measurements

Commit 9741171, one million accounts, 4 s per cell.

| Case | Rate | CPU per operation | Latency | Wait |
|---|---|---|---|---|
| `Add`, closed loop | 765,000, with 922 refused | 15 µs | 9.2 / 40 / 55 | 4% |
| Transfers, closed loop | 316,000 | 51 µs | 25 / 57 / 86 | 4% |
| `Add` at 150,000/s | | 38, 37 µs | 3.2 / 19 / 21; 4.0 / 11 / 15 | 1%, 34% |
| Transfers at 150,000/s | | 85, 80 µs | 11 / 27 / 34; 19 / 39 / 56 | 1%, 34% |
| Transfers at 300,000/s | **140,000, 151,000, 89,000** | 99, 82, 124 µs | Over a third failed | 1%, 37%, 34% |
| Merchant at 100,000/s; closed loop | 383,000 | 76; 31 µs | 6.2 / 14 / 17; 20 / 43 / 58 | 4% |
| Payroll at 100,000/s; closed loop | 158,000 | 67; 47 µs | 8.4 / 28 / 35; 47 / 177 / 224 | 4% |

## Overload collapsed

A closed loop reached 316,000/s, but 300,000 offered gave under half of that. In the profile, `sendCredit` took 13% of a node, nearly all of it called from the tick, and
garbage collection 11%. A full request queue refused credits as often as new transfers, and the sender's router then throttled them. But a refused credit is not shed:
its amount stays in transit, its caller stays in flight, and every tick sends it again.

Now a full queue takes the credits of a frame and refuses the rest, up to twice its usual limit, and the throttle passes credits. They still count toward the queue's length, so they displace new transfers.

A merchant's overload is different, since the sources' queues stay short. Offered 300,000/s on ten busy cores, where a closed loop reached 161,000/s, it served 182,000/s and
refused the rest, but the admitted transfers waited half a second. Refusing at the source as soon as a link's credits are refused should shorten that. It was not built.

Alternating runs on 500,000 accounts, 3 s each with a 2 s timeout, before (52d0f13) and after (434a655) this and the three changes below:

| | Before | After |
|---|---|---|
| Served of 600,000/s offered | 123,000, 117,000, 101,000 | 312,000, 314,000, 371,000 |
| Closed loop | 305,000, 274,000, 200,000 | 238,000, 318,000, 285,000 |
| CPU per transfer in the closed loop, µs | 53, 54, 67 | 56, 50, 51 |
| Wait | 7, 6, 34% | 10, 24, 14% |

The closed loop's difference is within the noise, so the gain under overload is that of the admission change.

## CPU time

| Change | Gain by itself |
|---|---|
| A short link's array lies inside its struct | `BenchmarkTransfer`, five alternating runs on a busy machine: from 2.88 to 3.64 µs to 2.74 to 3.24, which is within the noise |
| A chained table in place of the Go map of unsettled transfers, which every plain write consults too | Then 2.62 to 3.05 µs; the medians are 3.17, 3.15 and 2.70 |
| A ring per link in place of the leader's Go map of deliveries | Map operations on the event loop took 2.0% (lookups) and 1.0% (deletes) of a node's CPU; the ring takes 1.5% |

What remains of the loop is flat. As shares of a node's CPU at saturation, of which the loop has 45%: system calls 7.6, applying the leader's entries 7.2, receiving frames 4.5,
decoding a follower's entries for their key hashes 3.3, submitting credits to the router 3.2, the tick of deliveries 1.6. The goroutine that applies for followers has 32%.

Not tried: one entry for many credits. A read waits only for the entries that name its key, and with 128 shards a node has less than one credit per destination in an iteration.

## Against the targets

Commit 434a655, with a wait of 10 to 24%.

| Case | Result | Target |
|---|---|---|
| 300,000/s, 40 million accounts, 10 s | 245,000/s at 57 µs; 581,253 failed; p50 117 | Missed |
| 300,000/s, 500,000 accounts | 294,000/s; 34,920 failed; p50 71 | Missed |
| Transfers at 150,000/s | 32 / 77 / 109 and 22 / 42 / 52 | Missed: 5.3 and 4.7 times `Add`'s p99. The one quiet run, above, had 1.4 times, beside an unusually slow `Add` |
| `Add` at 150,000/s | 5.2 / 15 / 17 and 3.0 / 9.0 / 12 | |
| Merchant at 100,000/s | 8.1 / 24 / 35; none failed | Met |
| Payroll at 100,000/s | 5,071/s; 290,499 failed | Missed; the first measurement met it |
| `hot-transfer` | None failed; p99 24 healthy, 16 reweighted, 11 stalled. At 9741171, with a wait of 51%: 46, 37, 34 | Met, but the host's noise set the healthy p99, so it shows little |

A transfer costs 3.4 `Add`s of CPU at saturation against a floor of 2, and reaches 62 to 83% of the loops' limit. The effect of transfers on concurrent reads and writes was not measured.

## A payroll account collapsed under overload

With `--payment-pattern payroll --rate 150000 --timeout 2s` on a busy machine, a run that falls behind did not recover: about 80,000 transfers were in flight, and within seconds none
finished in time. Every balance was still right. In one such run the nodes used half a core each, and had over 90 elections. In two stack dumps of the generator, its router's tick held the lock of the shard's
partition, which the reader of responses needs too. Writes with an unknown outcome are resent past the throttle, and the generator resends them again after their timeout.

| Tried | Finished per second |
|---|---|
| Nothing | 405, 978, 11,500 |
| The leader refuses new transfers above 16,384 in progress | 1,074, 24,200 |
| A tick advances at most 2,048 operations of a partition | 9,051, 11,500, 1,843 |
| Both, with a limit of 8,192 | 69,000, 2,340, 1,897, 0; a fifth run was stopped after 25 s |

Neither was committed.

### The cause

The runs from here on are `CASES=payroll-100k bench/run-payments.sh WQKV_BINARY --keys 50000 --timeout 2s`, with the generator and all nodes on 12 cores of a machine whose load average was 40 to 60.
Temporary counters in the generator's router, per half second, and its CPU profile showed three stages:

| Stage | Measured |
|---|---|
| The shard's leader changes repeatedly. Each change makes the proposed transfers unknown, and every transfer in flight is resent | 3 to 12 changes of the route, 130,000 to 187,000 redirects, and 5,000 to 12,000 successes. Only 4,000 to 23,000 answers were refusals, so the throttle did not stop the growth to 80,000 in flight |
| The tick polls every waiting write, under the mutex that the reader of responses needs | Up to 1.5 million calls of `advance`; the tick ran for 300 to 490 of 500 ms. The collapse outlasted the leader changes: with none, and no refusal, up to all answers arrived after their call had ended |
| The generator resends each unknown transfer from a goroutine of its own | 43% of its CPU time was in `spinMutex.Lock`, and its schedule was 2 s late |

So the resends are a consequence. Each stage costs in proportion to the transfers in flight to one shard, which only `MaxInFlight` bounded. A leader cannot bound them, since a node that redirects refuses nothing.

| Tried, at 150,000/s | Finished per second |
|---|---|
| The writes of a shard share 100,000 polls per second, while they have an attempt in flight | 11,256, 4,202 |
| The same for all waiting writes | 7,328, 9,343 |
| The router refuses a shard's new writes at 8,192 in flight | 130,037, 125,037; with the shared polls 115,509 |
| At 16,384 | 125,771; with the shared polls 96,068 |
| At 32,768 | 123,091, 111,661 |

At 300,000/s the three limits gave 153,880, 101,826 and 59,978, one run each. The shared polls gain nothing and were dropped. The limit is 16,384: it recovers at twice the rate of the
original case, and admits twice the burst or pause that 8,192 does. The refusal takes the same path as the throttle's, so the resend of an unknown transfer stays unknown.

Alternating runs of the committed change, all verified:

| | Before | After |
|---|---|---|
| Finished of 150,000/s | 18,415, 3,611, 4,921 | 108,687, 127,419, 130,306 |
| In the last of the five seconds | 0, 0, 0 | 121,847, 148,383, 151,331 |
| Ended as unknown and resent | 260,549, 268,106, 291,979 | 0, 0, 219 |
| Finished of 100,000/s | 77,905, 1,125, 8,380 | 55,851, 71,987, 83,817 |
| In the last of the five seconds | 98,011, 0, 0 | 98,644, 101,061, 99,620 |

### What remains

- The first one or two seconds of every run are still slow, so no run met the target of 100,000/s without a failure. In the one run with counters the route changed up to 24 times per half second then, and the nodes
  counted 764 takeovers over all shards. Why the takeovers repeat was not examined.
- `Add`s to one key collapse too. With `--workload merchant --hot-clients 1 --hot-rate 600000`, 414 and 2,760 finished per second. The same limit on all writes gave 177,196 and 50,628 at 16,384, and 17,544 at 32,768;
  the last two runs ended at 0. That is no reliable fix, and it would refuse bursts that the first release accepts, so the limit covers only transfers and captures.

## The hand-written indexes were deleted

Each had to gain a fifth of the CPU or the throughput by itself. The runs are `CASES='transfer-peak payroll-peak' bench/run-payments.sh WQKV_BINARY --keys 500000`, alternating, on an
otherwise idle 32-vCPU machine. Rates are thousands per second, and CPU is µs per transfer.

| Deleted | Case | With | Without |
|---|---|---|---|
| `transferIndex`, for a Go map (ecdc8e1) | Spread | 297, 341, 353 at 53, 46, 45 µs | 296, 355, 325 at 54, 46, 50 µs |
| | Payroll | 172, 233, 183 | 150, 229, 187 |
| The inline arrays of a link's ends (bc374a2) | Spread | 257, 256, 239 at 60, 60, 62 µs | 252, 242, 243 at 60, 63, 59 µs |
| `deliveryWindow`, for a Go map (d021a4a) | Spread | 306, 328, 316, 336, 339 at 50, 49, 48, 48, 48 µs | 326, 325, 316, 317, 334 at 50, 50, 52, 47, 47 µs |
| | Payroll | 202, 170, 138, 172, 168 | 166, 227, 120, 160, 151 |

No median rate differs by more than 6%. A first series for `deliveryWindow`, with a wait of 27 to 55%, gave 150, 199, 227 against 150, 193, 182. In it every payroll run without the
window had failures and none with it, which suggested that a new leader adopts its transfers too slowly with a map. The second series refuted that: all five runs with the window had failures, and two without.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### The iteration limit of transfers stays

The goodput of 52% in [iteration-limit.md](iteration-limit.md) did not recur on CPUs without other load, so its cause was not found. One run each of d9cdd17, with seven nodes on two CPUs; cells are percent, with the worst second in brackets. Nothing timed out.

| Pattern | Saturation | 0.9 times | 2.5 times | 10 times |
|---|---|---|---|---|
| From one | 36,254 | 90 (84) | 88 (68) | 93 (79) |
| To one | 31,798 | 90 (82) | 95 (86) | 96 (82) |

The second with 68% was the onset, with 31 takeovers. Then 525a72f alternated with the commit "Remove the separate iteration limit of transfers", at 90,000/s, in percent of 36,000/s:

| | With the limit | Without |
|---|---|---|
| From one | 111 (103), 122 (101), 106 (92) | 111 (94), 133 (116), 97 (68) |
| To one | 116 (85), 116 (105), 111 (86) | 141 (129), 106 (69), 119 (82) |
| Light client's p99, ms: from one; to one | 95, 99, 94; 116, 111, 97 | 157, 114, 140; 138, 287, 344 |
| Spread transfers in a closed loop on 32 CPUs, thousand/s | 296, 310, 319 | 326, 333, 327 |

The limit costs 5% of the peak, and keeps the worst second and the light client's tail under overload, so it was restored.

### A million expiring holds

`expiry` on five CPUs raised other writes' p99 from 2.1 to 49 ms. Three nodes' profiles of its first seconds show 0.46 cores each: applying releases 33% (the heap 14%, the idempotency table 10%)
and garbage collection 23%. Every hold is two heap objects that the collector marks.

Keeping the deadlines in the heap, which was not merged, took `BenchmarkHoldRemoval` from 1,182, 1,188 and 1,183 ns to 1,125, 1,076 and 1,107. That is far less than the profile suggested, probably because a swap still writes to each hold.
The scenario then gave 6.6 and 34 ms, in one run of a later base. Not tried: holds in pointer-free pages, buckets by deadline instead of a heap, and releases of fewer shards per tick.
