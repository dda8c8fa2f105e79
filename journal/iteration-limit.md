# Refusals at 80% load: the limit per iteration

**Reverted.** The code that this entry describes is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

## Problem

A pause, a kill or 800 ms on one node at 80% of the survivors' saturation refused up to 301,000 operations.
All runs below have seven nodes on two CPUs and four clients on four more, unless stated. With three CPUs each, the clients were saturated too.
The host had load averages of 10 to 120, and **its speed varied by up to 40% between consecutive runs**. Only large differences between alternating runs mean anything.

A trace of each router's windows, every 250 ms, showed refusals before the fault as well, nearly all for the three to five hottest of 128 shards.
Iterations appeared to take 25 to 40 ms, with every CPU busy. At 1,600 units each, the busiest node was capped below its share of the load,
and whatever waited for one more iteration was marked. Marks throttle only the windows that are full, so the hottest shards bore the whole deficit.

## Attempts

Refusals in alternating runs of `peak-*` at a fixed rate. Later rows include the [fix of the baseline](feedback-loops.md#pings-lowered-the-baseline).

| Change | Without, thousands | With, thousands |
|---|---|---|
| Pings keep the baseline (three CPUs) | 0, 111 | 1, 200 |
| Mark only a flow that has not been empty for 100 ms, as CoDel does | 24, 9, 104 | 8, 27, 302 |
| A shard whose queue is longer than the average ignores marks | 24, 9, 104 | 355, 134, 167. It had halved them in the simulator |
| No budgeted hedges (three CPUs, with the CoDel rule) | 9, 18 | 16, 9 |
| No reads on followers either | 16, 9 | 100, 29 |
| A fixed limit of 6,400 | 24, 9, 104 | 0.8, 0, 8 |
| 1,600 for each 6 ms since the last iteration, up to 2 times | 148, 62, 42 | 0, 0, 0; later, on a slower host, 2 to 203 in nine runs |
| The same up to 3 times | 86, 66 (2 times) | 0.5, 0 |
| The same up to 4 times | 292, 74, 68; 148, 62, 42; 86, 66 (2 times) | 0.1, 0, 0; 0, 0, 0; 0, 12 |

The scaled limit leaves a fast node as it was. Four times has two costs, and each has a rule:

- In the simulator, ten times saturation caused takeovers and 88% goodput. The limit is not scaled while the queue overflows.
- Transfers from one account at 2.5 times caused 182 and 299 takeovers, against 19 and 34 unscaled. Transfers and credits keep the base limit, which gave 0 and 33.
  Their goodput was 79 and 88% scaled, 70 and 80% unscaled, and 52 and 58% in the final two runs.

Under overload the light client's p99 is about twice that with the fixed limit (simulator: 70, 135 and 232 ms at 1, 2 and 4 times), and more compare-and-sets time out.

The final code refused 0, 0 and 0 operations at 80% of 226,504/s. Minutes before, saturation had measured 312,104/s, and 80% of that refused 132,586, 1,869 and 358,795,
twice with a p50 of 300 ms before the fault. **The target needs a quiet machine to be decided.** `TestShortExcessOfSkewedLoadIsNotRefused` replays the cause from a seed.

## The timeouts are conflicts

In one run with 566 failures, every operation that reached its deadline, warm-up included, was a compare-and-set with 11 to 18 retries, on 30 of 100,000 keys.
The most popular key gets about 40 of them per second, and at 100 ms for a read and a write, at most about 10 can succeed. A closed loop of 8,192 has them too.
With turns, 295 failed. The workload and the check are unchanged, so `failed operations` is still missed.

## The node's persistent backlog

A queue that has refused for 100 ms takes 30 ms of work, as in 8f30b3f, and its test has that bound again. The effect on real processes was not measured.

## Overload after these changes

One run each of `c3e7f30`, which still scaled the limit for transfers, at load averages of 52 to 73. Cells are the goodput in percent, with the worst second in brackets.

| Pattern | Saturation (its worst second) | 0.9 times | 2.5 times | 10 times | Other failures | Normal after, s |
|---|---|---|---|---|---|---|
| Spread; the clients reached 1.4 times | 210,967 (87) | 91 (83) | 107 (94) | 102 (74) | 872, 553, 898 | 0, 0.8, 1.6 |
| One key | 75,882 (76) | 90 (87) | 120 (94) | 102 (77) | 0 | 0, 0, 0.2 |
| From one | 18,479 (91) | 64 (38) | 40 (19) | 55 (26) | 0, 3,993, 8,930 | - |
| To one | 17,944 (82) | 83 (58) | 93 (56) | 59 (21) | 0, 3,261, 35,732 | 2.4, -, - |

The light client's p99 was at most 1.9 times that at 80% load. It was refused in one run, 23 times, with spread load at 10 times.
With the base limit for transfers, at 2.5 times the rates of 15,000, 15,000 and 18,000/s: from one 52 (36) and 58 (28) with no timeout, and to one 52 (40) with 273.

## On an idle machine

Three alternating runs, four clusters at a time on 3 CPUs each, at 2.5 times the sustained saturation.

| Limit scaled up to | Spread: goodput, thousand/s | Light client's p99, ms | Takeovers | `peak-*`: saturation, thousand/s | `peak-*`: refused, thousands |
|---|---|---|---|---|---|
| 2 times | 632 to 705 | 309 to 383 | 0 to 11 | 399 to 552 | 0 to 149 |
| 4 times | 687 to 730 | 406 to 518 | 10 to 20 | 504 to 580 | 18 to 174 |

It is a trade-off between throughput and the tail under overload, and 4 stays. In another sandbox, with 4 times against `6a4e5e2`, spread load had 427 to 579 against 341 to 468 thousand/s, but
65 to 155 takeovers against 1 to 83, and 2 to 8 verdicts against none. At 80% of a closed loop's saturation the cluster's p50 is already 25 to 150 ms before the fault, so those cases start in overload.
