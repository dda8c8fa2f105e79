# Runs for the third release

[docs/performance.md](../docs/performance.md) has the commands and the summary. The machine is a 32-vCPU EPYC VM. Latencies are in milliseconds, and cells list the runs in order.
Old and new builds alternated. *Wait* is the time for which the VM's CPUs waited for the host during a run, in seconds.

## Against the second release

`run-local.sh --keys 500000 --duration 8s`. No operation failed, and all answers were verified. Figures marked * are from a starved host.

| | `8f30b3f` | `8fdcc0b` | `8f30b3f`, second series | `016ca21` |
|---|---|---|---|---|
| Wait (second series: with the stall cases) | 12, 2, 1 | 4, 3, 4 | 276, 34, 831 | 40, 2, 969 |
| Saturation, millions/s | 1.65, 1.81, 1.91 | 1.80, 1.81, 1.90 | 0.81*, 1.63, 2.03 | 1.75, 2.06, 0.67* |
| Server µs | 5.92, 5.41, 5.18 | 5.48, 5.45, 5.25 | 7.97*, 5.72, 4.81 | 5.45, 4.92, 9.80* |
| Client µs | 7.46, 7.17, 6.95 | 7.62, 7.65, 7.40 | 7.40*, 7.14, 6.36 | 6.83, 6.31, 9.27* |
| Write p99 | 37, 32, 30 | 31, 33, 31 | 73*, 35, 29 | 33, 30, 81* |
| 750,000/s: server µs | 10.16, 10.07, 10.11 | 10.41, 10.22, 10.35 | 9.92, 10.36, 9.63 | 9.91, 9.69, 9.24* |
| Client µs | 9.37, 9.23, 9.49 | 9.74, 9.58, 9.76 | 9.19, 9.69, 8.66 | 8.15, 7.79, 7.70* |
| Write p99 | 10.4, 10.2, 10.2 | 9.7, 12.4, 12.3 | 12.9, 11.4, 10.2 | 9.9, 8.4, 53* |
| 100,000/s: server µs | 49.1, 46.9, 50.4 | 51.4, 49.9, 49.5 | 47.6, 50.2, 45.5 | 50.7, 47.6, 47.4* |
| Client µs | 23.7, 22.8, 24.8 | 26.4, 25.4, 25.3 | 22.1, 24.3, 21.2 | 25.4, 24.6, 18.7* |
| Write p99 | 5.1, 4.6, 5.2 | 5.5, 4.8, 5.0 | 4.7, 5.3, 4.4 | 5.1, 4.7, 17* |
| The same with 80 ms pauses | 5.4, 4.8, 5.3 | 5.4, 5.0, 5.3 | | |

`8fdcc0b` cost the client 4 to 7% more CPU time. [Later changes](client-cpu.md) removed that at high rates, but **at 100,000/s the client still needs about 11% more**.
In a pair of profiles at that rate on a busy host (`ba21441` and `8fdcc0b`, 37 s of samples), system calls grew by 1.9 s, `Core.Submit` by 1.1 s and `command.PeekKind` by 0.8 s.

## Stalls

Part of the second series, at six replicas. Cells are the write p99.9 of the worst second, with the healthy p99.9 in brackets. The third runs were starved, and are discarded.

| Case | Rate | `8f30b3f` | `016ca21` |
|---|---|---|---|
| Pause | 10,000 | 5.1 (4.9), 5.4 (3.9), 4.2 (3.4) | 6.0 (3.9), 23 (21), 22 (25) |
| Kill | | 6.8 (4.3), 5.4 (3.7), 50 (4.0) | 6.9 (3.9), 4.8 (3.7), 17 (18) |
| 800 ms | | 5.7 (4.0), 4.7 (4.1), 27 (20) | 5.2 (4.0), 5.7 (4.1), 11 (12) |
| Pause | 100,000 | 9.5 (5.5), 8.4 (5.6), 38 (31) | 11.5 (6.2), 8.3 (5.8), 37 (27) |
| Kill | | 8.3 (6.7), 9.4 (5.7), 34 (41) | 8.3 (5.9), 9.7 (5.4), 20 (15) |
| 800 ms | | 7.9 (5.3), 35 (5.6), 42 (23) | 9.6 (5.6), 10.4 (5.5), 27 (19) |
| Pause | 750,000 | 54 (19), 24 (23), 608,553 failed | 64 (15), 20 (15), 1,757 failed |
| Kill | | 21 (18), 21 (62), 142,567 failed | 30 (22), 19 (15), 228,731 failed |
| 800 ms | | 67 (24), 55 (73), 616,652 failed | 35 (15), 18 (14), 12 failed |

At 750,000/s, a fault caused 19 to 22 elections, against 22 to 175 before. Reads missed their target once in the first two runs: 45 at the pause at 750,000/s.

## Overload

"Before" is `ba21441`, which has these benchmarks with the second release's router and admission; it ran at 2.5 times only. The other rows are `8fdcc0b`.
The four patterns ran at the same time, each with three CPUs for its nodes and three to nine for its clients. Wait was 29, 97 and 2 before, and 10, 7 and 2 after.
That understates goodput if a probe of saturation ran while the other clusters were less busy. Many runs already refused at 0.8 times, before the overload. The build with leader moves off was not run.

| Case | Saturation, thousands/s | Goodput (worst), % | Refusal p99 | Other failures | Normal after, s | Light p99 / at 0.8 times | Elections |
|---|---|---|---|---|---|---|---|
| Spread, before | 290, 256, 323 | 116 (101), 129 (100), 109 (99) | 194, 340, 215 | 72, 5, 17 | -, 2.1, - | Failures | 431, 221, 243 |
| 0.9 | 385, 362, 315 | 72 (58), 89 (86), 83 (77) | 901, 1,212, 917 | 67, 388, 81 | -, 0, 1.2 | 321/272, 170/125, 286/230 | 40, 0, 36 |
| 2.5 | | 89 (82), 105 (87), 114 (105) | 1,318, 1,163, 995 | 19, 28, 46 | -, -, - | 325/214, 413/179, 378/144 | 6, 14, 17 |
| 8.1 to 8.6 | | 142 (119), 112 (88), 153 (124) | 561, 154, 589 | 41, 23, 26 | 1.8, -, - | 358/250, 397/150, 368/201 | 45, 30, 80 |
| One key, before | 213, 228, 310 | 84 (72), 57 (49), 71 (65) | 44, 142, 33 | 0 | -, 0.7, 0.5 | Failures | 183, 257, 86 |
| 0.9 | 219, 272, 269 | 89 (86), 61 (53), 63 (54) | 0 | 0 | 0, -, - | 95/73, 63/39, 48/43 | 16, 2, 10 |
| 2.5 | | 75 (63), 64 (59), 71 (67) | 0 | 0 | -, -, - | 94/52, 47/55, 87/48 | 10, 5, 1 |
| 10 | | 83 (68), 64 (59), 66 (61) | 0 | 0 | 0.6, -, - | 77/62, 74/58, 69/46 | 1, 0, 1 |
| From one, before | 52, 39, 80 | 60 (11), 14 (0), 27 (0) | 913, 1,310, 946 | 8,698, 40,997, 172 | 1.1, -, 1.4 | Failures | 473, 498, 402 |
| 0.9 | 41, 48, 48 | 88 (77), 64 (41), 88 (83) | 0 | 0 | 2.0, 0, 0 | 78/58, 126/100, 112/71 | 68, 69, 33 |
| 2.5 | | 80 (66), 88 (66), 91 (72) | 0 | 0 | 0.7, 0.8, 0.5 | 156/158, 120/70, 207/80 | 51, 31, 21 |
| 10 | | 85 (67), 71 (42), 118 (105) | 0 | 0, 18, 0 | 0.4, 1.2, 0.8 | 77/80, 232/66, 189/48 | 12, 121, 43 |
| To one, before | 49, 45, 77 | 118 (60), 70 (5), 53 (22) | 950, 1,343, 389 | 2,745, 50,074, 14,246 | 0.6, -, - | Failures | 391, 147, 193 |
| 0.9 | 48, 41, 64 | 66 (60), 72 (63), 56 (45) | 0.1 | 0 | -, 2.5, - | 219/123, 95/119, 268/290 | 32, 1, 31 |
| 2.5 | | 71 (54), 96 (74), 54 (24) | 0.1, 2,490, 2,490 | 0, 0, 91,467 | -, 1.2, - | 130/118, 333/106, 415/118 | 27, 20, 35 |
| 10 | | 90 (71), 107 (91), 83 (62) | 0 | 0, 0, 743 | -, 1.3, 2.4 | 110/109, 102/94, 255/270 | 0, 2, 21 |

A dash means not within the 3 s that followed. Before, every run refused the light client (59 to 3,136 times) and had 2 to 176 verdicts, with up to 205 vote changes. After, none had any of these.
Goodput on one key did not improve, and refusals of spread load became slower.

| Case, five at the same time | Before | After |
|---|---|---|
| `peak-pause`, refusals | 400,027, 86,026, 63,795 | 61,309, 60,196, 22,308 |
| `peak-kill` | 0, 889, 15,031, at a saturation of 288,000 to 321,000/s | 95,462, 30,707, 3,609, at 332,000 to 379,000/s |
| `peak-delay` | 407,070, 0, 21,427 | 301,343, 54,644, 0 |
| Their other failures; elections | 2 to 123; 148 to 364 | 54 to 225; 14 to 42 |
| `outage`, requests per operation | 10.7, 10.5, 10.4 | 1.9, 1.9, 1.9; with `a609b39`, just over 2.0, 1.9, 1.9 |
| `pause-all`, seconds until all have their share | 1.5, 0, 6.8 | 0, 0, 0 |

`expiry` ran on a busy host (load averages 64, 32 and 14). Write p99 rose from 8.8 to 38, 3.3 to 6.8 and 4.9 to 20, nothing failed, and all amounts were back after 28 to 30 s.

One run each, asked for 2.5 times, three at the same time. The proxy had four CPUs of its own.

| Case | Saturation | Offered | Goodput (worst), % | Refusal p99 | Other failures | Light refusals |
|---|---|---|---|---|---|---|
| Spread by stream | 100,000 | 2.2 | 101 (58) | 3,670 | 373,549 | 364 |
| By unary gRPC | 83,000 | 1.1 | 107 (96) | 4,653 | 70 | 2 |
| By proxy | 237,000 | 0.6 | 25 (0) | No refusal | 476,884 | 0 |
| One key by stream | 108,000 | 2.5 | 37 (27) | 252 | 0 | 0 |
| By unary gRPC | 88,000 | 1.2 | 91 (60) | 174 | 0 | 0 |

One key by proxy was stopped after 60 s with no result. One key by stream had one vote change. So CPUs of its own do not help the proxy; [the likely cause](overload-gateways.md#missed-targets) is still untested.

### On a busy host

One cluster at a time, beside other work (load averages 24 to 103), with `016ca21`. The `peak-*` cases refused 0 to 304,422 operations there.

| Case, multiple | Saturation | Goodput (worst), % | Refusal p99 | Other failures | Light failures | Verdicts, vote changes |
|---|---|---|---|---|---|---|
| from-one, 0.9 | 44,015 | 90 (82) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 0.9 | 40,420 | 73 (47) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 0.9 | 35,749 | 90 (82) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 2.5 | 44,015 | 92 (74) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 2.5 | 40,420 | 87 (68) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 2.5 | 35,749 | 97 (70) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 0.9 | 218,724 | 88 (75) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 0.9 | 262,991 | 86 (79) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 0.9 | 255,258 | 89 (78) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 2.5 | 218,724 | 111 (95) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 2.5 | 262,991 | 63 (55) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 2.5 | 255,258 | 65 (56) | 0.0 | 0 | 0 | 0, 0 |
| spread, 0.9 | 218,562 | 90 (88) | 0.0 | 8 | 0 | 0, 0 |
| spread, 0.9 | 322,076 | 86 (82) | 696.3 | 115 | 0 | 0, 0 |
| spread, 0.9 | 234,587 | 90 (87) | 4751.4 | 38 | 0 | 0, 0 |
| spread, 2.5 | 218,562 | 155 (134) | 884.7 | 22 | 0 | 0, 0 |
| spread, 2.5 | 322,076 | 109 (99) | 913.4 | 75 | 3 | 0, 0 |
| spread, 2.5 | 234,587 | 153 (130) | 1089.5 | 52 | 0 | 0, 0 |
| to-one, 0.9 | 64,842 | 41 (34) | 0.0 | 169 | 0 | 0, 1 |
| to-one, 0.9 | 35,936 | 89 (78) | 0.1 | 0 | 0 | 0, 0 |
| to-one, 0.9 | 41,018 | 80 (71) | 0.1 | 0 | 0 | 0, 0 |
| to-one, 2.5 | 64,842 | 42 (35) | 0.0 | 0 | 0 | 0, 0 |
| to-one, 2.5 | 35,936 | 71 (38) | 2719.7 | 21,909 | 0 | 0, 0 |
| to-one, 2.5 | 41,018 | 75 (54) | 2490.4 | 0 | 0 | 0, 0 |

Earlier runs of `8fdcc0b` on that host, as busy:

| Case, multiple | Saturation | Goodput (worst), % | Refusal p99 | Other failures | Light failures | Verdicts, vote changes |
|---|---|---|---|---|---|---|
| from-one, 0.9 | 30,397 | 90 (84) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 0.9 | 36,762 | 50 (36) | 0.1 | 0 | 0 | 4, 0 |
| from-one, 10 | 30,397 | 144 (131) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 10 | 36,762 | 58 (33) | 0.2 | 59 | 0 | 0, 7 |
| from-one, 2.5 | 30,397 | 99 (76) | 0.0 | 0 | 0 | 0, 0 |
| from-one, 2.5 | 36,762 | 56 (35) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 0.9 | 236,902 | 69 (57) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 0.9 | 188,746 | 67 (59) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 10 | 236,902 | 81 (70) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 10 | 188,746 | 69 (63) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 2.5 | 236,902 | 64 (57) | 0.0 | 0 | 0 | 0, 0 |
| one-key, 2.5 | 188,746 | 60 (46) | 0.0 | 0 | 0 | 0, 0 |
| spread, 0.9 | 322,356 | 82 (69) | 884.7 | 53 | 0 | 0, 0 |
| spread, 0.9 | 210,384 | 90 (86) | 0.0 | 152 | 0 | 0, 0 |
| spread, 10 | 322,356 | 108 (95) | 856.1 | 52 | 0 | 0, 0 |
| spread, 10 | 210,384 | 154 (117) | 794.6 | 93 | 0 | 0, 0 |
| spread, 2.5 | 322,356 | 142 (123) | 864.3 | 139 | 0 | 0, 0 |
| spread, 2.5 | 210,384 | 142 (100) | 786.4 | 91 | 0 | 0, 0 |
| to-one, 0.9 | 44,456 | 69 (48) | 0.0 | 0 | 0 | 0, 0 |
| to-one, 0.9 | 28,573 | 88 (83) | 0.1 | 0 | 0 | 0, 0 |
| to-one, 10 | 44,456 | 60 (11) | 2506.8 | 261,812 | 0 | 0, 0 |
| to-one, 10 | 28,573 | 47 (25) | 2490.4 | 56,327 | 0 | 0, 0 |
| to-one, 2.5 | 44,456 | 109 (98) | 0.0 | 0 | 0 | 0, 0 |
| to-one, 2.5 | 28,573 | 65 (46) | 2490.4 | 0 | 0 | 0, 0 |
