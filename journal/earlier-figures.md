# Figures of earlier commits

The manual's [performance page](../docs/performance.md) had these tables until the [final runs](speed-targets.md) of the fifth release. Each names its commit.
They are for `wallet` through the Go client unless stated. Latencies are in milliseconds, and bold figures miss their target.

## One machine

A 32-vCPU AMD EPYC virtual machine runs seven nodes and the generator, without TLS: `bench/run-local.sh WQKV_BINARY --keys 500000 --duration 6s --rate RATE`.
`91330eb` alternated with the fourth, which has no history, and each ran with its own client. Cells list the three runs in order.
**The host withheld CPU time** in the fourth release's second and third runs and in this release's second, so small differences mean nothing. Operations failed only where stated.

| Load | `ef65440` | `91330eb` |
|---|---|---|
| Saturation (`--rate 0 --concurrency 16384`), million operations/s | 1.11, 1.27, 1.10 | 1.54, 1.24, 1.61 |
| Its CPU per operation of the servers; of the client, µs | 7.7, 6.9, 7.7; 9.0, 7.4, 8.0 | **6.6, 7.7, 6.5; 4.2, 5.2, 4.4** |
| The same with `DEV_FLAGS='--shards 1024'`, for 5 s: million/s; server µs | 0.85, 0.60, 0.66; 10.6, 14.3, 13.1 | 0.99, 0.75, 1.17; **9.9, 11.9, 8.5** |
| 750,000/s: server µs | 10.5, 9.7, 10.2 | 11.2, 10.5, 11.3 |
| 750,000/s: write p99 | **10.2, 32, 25** | **14.5, 37, 16.1** |
| 750,000/s with `--idempotency-keys`, for 30 s: write p99 | | **31, 1,032** (1,524 failed), **15.4** |
| 100,000/s, one node paused for 2 s: write p99 | 5.2, 7.4, 6.1 | 5.5, 12.2, 5.5 |
| Transfers (`--workload payments --idempotency-keys --rate 0 --concurrency 8192`), thousand/s | 235, 178, 206 | **199, 181** (113 failed), **231** |
| Their server µs | 71, 82, 77 | **62, 67, 56** |

On quieter hosts the fourth release has reached 1.5 to 1.7 million/s at 6.2 to 6.4 µs, so at 128 shards the two are about level. Each node's event loop [limits the rate](per-peer-rounds.md).

## Payments

`--workload payments --keys 200000 --duration 5s`, with history, in three runs of `a186916c`. The host withheld CPU time in one, which has the worst figures and 157 failures of four payees at 50,000/s.

| Payment | At 50,000/s: p50 | Closed loop: per second | Its server CPU, µs |
|---|---|---|---|
| One leg of a plain key | 7.1 to 9.2 | 165,000 to 257,000 | 50 to 67 |
| One leg between accounts | 11 to 15 | | |
| `--legs 4` | **24 to 109** | 59,000 to 79,000, with up to 1,609 failures | 166 to 204 |
| `--payment-pattern checkout`: one merchant and one fee account in all, with idempotency keys | 18 to 25 | 65,000 to 70,000 | 149 to 160 |

At 1,000 to 10,000 payments a second, four payees take **2.0 to 2.6 times** the p50 of one leg; the target is 2. [The journal](payments-with-legs.md#cost) has each run.

## Stalls

`go run -C bench ./scenario --short --keys KEYS --rate RATE first-pause-long first-kill first-delay-800ms`, in two runs of `016ca21`. No operation failed.
Cells are the write p99.9 of the worst second. The target is the run's healthy p99.9 plus 5, 10 and 15 at the three rates.

| One node | 10,000/s, 20,000 keys | 100,000/s, 100,000 keys | 750,000/s, 500,000 keys |
|---|---|---|---|
| Healthy, over the whole period | 3.7 to 4.1, once 21 | 5.4 to 6.2 | 14 to 22 |
| Paused for 1 to 3 s | 6.0, 23 | 11.5, 8.3 | **64**, 20 |
| Killed | 6.9, 4.8 | 8.3, 9.7 | 30, 19 |
| Delayed by 800 ms | 5.2, 5.7 | 9.6, 10.4 | **35**, 18 |

## Overload

`go run -C bench ./scenario --server-cpus 0-2 'overload-*'`: seven nodes share three CPUs, and four or five such clusters share the machine and its disk. Ranges cover three runs of `8fdcc0b`, which queued 200 ms under overload.
Saturation is the best 2 s probe, which the nodes cannot always sustain. Cells are the goodput in percent of it, with the worst second in brackets; the target is 90 in every second (87 at 0.9 times).

| Pattern | Saturation, per second | 0.9 times | 2.5 times | 10 times (spread: 8) |
|---|---|---|---|---|
| Spread | 315,000 to 385,000 | 72 to 89 (**58**) | 89 to 114 (**82**) | 112 to 153 (**88**) |
| `Add`s on one key | 219,000 to 272,000 | 61 to 89 (**53**) | 64 to 75 (**59**) | 64 to 83 (**59**) |
| Transfers from one account | 41,000 to 48,000 | 64 to 88 (**41**) | 80 to 91 (**66**) | 71 to 118 (**42**) |
| Transfers to one account | 41,000 to 64,000 | 56 to 72 (**45**) | 54 to 96 (**24**) | 83 to 107 (**62**) |

| Case | Target | Result |
|---|---|---|
| Refusal p99 | 100 | 0.1 or less for one key or account, but **2,490** in 2 of 27 runs; **150 to 1,320** for spread load |
| Timeouts and other failures | None | **Under 400** per run of spread load; **91,000** in one run of transfers to one account |
| Back at 0.8 times | Normal latency within 1 s | In **10 of 36** runs |
| A light client on other keys | No refusal; p99 within 3 times | No failure; **3.1 to 3.9 times** in 4 of 36 runs |
| Verdicts and vote changes | None | None. On a busy host, **3 of 48** runs had some |
| `peak-*`: a pause, a kill or 800 ms at 0.8 times | No failure | **Up to 301,000 refusals**, and some timeouts, of about 2.6 million operations |
| `outage` of four nodes | 2 requests per operation | 1.9, 1.9 and **just over 2.0** (`a609b39`) |
| `pause-all` under contended `Update`s | Each client has its share within 2 s | At once |
| `expiry` of a million holds, on a busy host | Write p99 within 2 times | **2.1 to 4.3 times** (6.8 to 38); all amounts are back after 30 s |
| Stream at 2.2 to 2.5 times; one run | As above | Spread: 101 (**58**), **374,000** other failures and **364** refusals of the light client. One key: 37 (**27**) |
| Unary gRPC, whose generator reached only 1.1 to 1.2 times; one run | As above | Spread: 107 (96). One key: 91 (**60**) |
| Proxy on four CPUs of its own, asked for 2.5 times; one run | As above | Spread: 25 (**0**), with no refusal and **477,000** other failures. One key: **did not finish** in 60 s |

[The journal](third-release-runs.md) has every run, and those of the earlier code.

## Interfaces

Commit `8f30b3f`, with five replicas on 15 CPUs of that machine and every write a compare-and-set: `go run -C bench . --concurrency 8192`.

| System | Operations/s | Server CPU per operation, µs | Read p99 |
|---|---|---|---|
| etcd 3.7 | 77,000 to 94,000 | 130 to 150 | 174 to 195 |
| Go client | 840,000 to 1,034,000 | 6.1 to 6.9 | 12 to 15 |
| Streaming gRPC | 547,000 to 622,000 | 20 to 23 | 26 to 34 |
| Unary gRPC | 216,000 to 245,000 | 39 | 81 to 83 |

## A cell of small machines

`bench/small-machines/run.py` emulates nine of 300 nodes at the peak on a 32-vCPU machine, with TLS and 100 clients. Figures are per operation, in three alternating runs. The targets are 0.65 times the CPU time of `ef65440`, and 3.2 packets.

| Hardware | `ef65440`: server µs; packets | `0c8d609`: server µs; packets |
|---|---|---|
| Capacities 1, 3 and 7 | 195 to 203; 3.9 | 116 to **133**; 2.9 to 3.2 |
| Equal | 218 to 220; 4.1 | **207 to 211**; **3.9 to 4.0** |

On [27 separate machines](concentrated-leaders-on-machines.md) of mixed hardware, the nodes' CPU time fell from 130 to **100** µs. [The journal](small-machine-costs.md) has each change, and what remains.

## 1,000 machines

One run of `many-machines.toml` with `016ca21` on one-core machines, each with a node and a generator, with TLS. `init` took **94 s**.
A closed loop reached 2.85 million operations/s, 83% of the rate per machine on 30, and **3,830** of its 23 million operations failed. Of 333 groups of keys, 330 were verified, two lacked results, and
**one balance differed**, probably through a [race in the benchmark](large-runs.md#the-differing-balance). Only 445 generators started the open loop in time, so its latencies are not representative.

With 300 nodes on one machine and 1% of them dead, `init` took 10 to 13 s and `status` 1.1 to 1.4 s, once 7 s.

[The journal](second-release-runs.md) has earlier runs of transfers, the proxy and backups.

## Before the limit cases

Saturation on one machine, with `906fecc` and `--rate 0 --concurrency 16384 --duration 6s`:

| Load | Figure | `ef65440` | `906fecc` | Target |
|---|---|---|---|---|
| Saturation | Million/s | 1.84, 2.02, 1.96 | **1.76, 1.78, 1.75** | Twice |
| | Server CPU | 5.6, 5.3, 5.4 | **6.3, 6.1, 6.0** | 0.65 times |
| | CPU of the client and the generator | 6.8, 6.4, 6.5 | **4.3, 4.0, 4.1** | 3 |

Write p99 of the same commits. [The generator's pinning](late-generator.md) explains the last row.

| Operations/s | `ef65440` | `906fecc` |
|---|---|---|
| 750,000 | 15.0, 9.7, 11.3 | 13.7, 11.5, 18.6 |
| 750,000, with the generator of `ef65440` | | 11.8, 12.2, 13.8 |
| 750,000, with `CPUS_PER_NODE=3`, which leaves the generator 11 | 9.8, 8.6, 8.9 | **60, 34, 43** |

Large writes with `4d0fbae`:

| Case | Result |
|---|---|
| `large-writes-1`, `-8` and `-64`: a light client's write p99 beside saturating writers, as a multiple of its 2.2 to 3.5 alone | 1 KiB: 4.1, 4.2, **6.0**. 8 KiB: 3.5, 2.7, **7.5**. 64 KiB: 4.7, **5.7**, 3.5. The target is 5. The large writers get 14 to 35 MiB/s, and up to 5 of their operations are refused |

Overload by four clients, with `906fecc`. One run of `go run -C bench ./scenario --server-cpus 0-2 --multiples 2.5 overload-from-one overload-to-one`: seven nodes on three CPUs get 2.5 times their saturation. The target is a goodput of 90% of saturation in every second.

| Transfers | Saturation, per second | Goodput; in the worst second | Normal latency after |
|---|---|---|---|
| From one account | 70,000 | 74%; **64%** | 0.9 s |
| To one account | 53,000 | 85%; **73%** | **1.7 s** |

The excess was refused within 0.1 ms at p99, and a light client had no failure. With one destination, **592** transfers failed at 0.8 times saturation.
