# Healthy clusters replaced their leaders constantly (K334, K226)

## How it showed

The project's runs on 300 virtual machines had 18 to 64 elections per second with no fault, against a target of 3, and up to 12 vote changes against 0.6.
An independent model-run test of the limits saw 12 to 40 takeovers per second among 63 busy nodes on shared CPUs.

## Reproduction

[`noisyhosts`](../internal/testsupport/sim/noisy_hosts.go) simulates cells of nine machines with 1, 2 and 4 cores. The average machine is paused for 10% of the time and the worst tenth for 40%,
and a machine's share changes about every 3 minutes. The lengths of the pauses follow a Lomax distribution of shape 3, fitted to the real echo. Clients are not paused, so the latencies are below the real ones.

| | Echo p99 / p99.9, ms | Elections/s per 300 nodes | Takeovers; returns | Vote changes/s |
|---|---|---|---|---|
| Real machines | 83 to 183 / 240 to 500 | 18 to 64 | About half each | Up to 12 |
| The model, 11 seeds of a minute | 135 / 297 | 68 | 34; 32 | 21 |

## Causes

1. **The excused lateness ended at about 200 ms,** because a peak is at most 48 ms. The pauses have a heavy tail, and each one beyond that limit emptied a node.
2. **A pause during a flush passed for a slow disk,** which is a verdict of Slow and a probation of 16 s.
3. **A verdict on the tail moved votes,** although the late machines change as their hosts' load does.
4. **Shards returned after 4 to 16 s,** to a host that was still busy.

## The losing design: waiting out the pauses

Commits cc716b9e and c9473d09 have it. [The fix](#fix-masking-goes-first) keeps all of its rules but the first.

| Change | Rule |
|---|---|
| The *ordinary pause* is a lower bound of the stall timeout and of the time to Down | The least of 50 x (the cell's peak - 10 ms), 3 x the longest silence of about a minute, and 500 ms |
| It does not apply to what a host cannot explain | A closed connection, or three peers that fall silent at once, which can take a shard's fast quorum |
| A node's own pause is not part of its flush | Above 48 ms |
| A verdict on the tail moves leaders and no votes | Until 16 s after the ordinary pause was last 96 ms, the highest level of lateness |
| Lateness that steal time explains is no verdict on the tail | From 15 points above the median peer. The rule on [starved nodes](starved-nodes.md) then decides alone |
| A shard returns later to the leader that it left | 240 x the ordinary pause after that node's last fault, unless it had shut down or the votes have moved |

The first term is zero in a quiet cell, whatever a minority does. The second keeps bounded noise, such as long iterations, from excusing long pauses. The state is a few numbers per node.

### What each step gained

Per second and 300 nodes, with 11 to 28 seeds of a minute. The seeds' pauses differ between the rows, and one cell with three bad hosts decides a row's vote changes.

| Build | Elections | Takeovers | Vote changes | Healthy write p99.9, ms | Write p99.9 in the first second of one silent node |
|---|---|---|---|---|---|
| Before | 68 | 34 | 21 | 94 | 143 |
| All but the later return | 12.4 | 0.6 | 10 | 176 | 541 |
| The same with a limit of 700 ms | 7.5 | 0 | 7 | 192 | 729 |
| With the later return, and 6 x the longest silence | 1.6 | 0.2 | 0 | 126 | |
| With 3 x the longest silence | 4.3 | 0.3 | 3.3, all in one of 28 cells | 156 | |

A factor of 6 failed `TestOverloadMakesNoNodeFaulty`: after pauses of 130 ms, a dead node was not Down within 400 ms. The limit of 700 ms would hardly mask a delay of 800.

**Other seeds showed that the vote changes were not solved.** A dip of the cell's peak let a verdict on the tail become sustained, so did the first seconds of the noise, and three mildly late nodes passed for a lost fast quorum.
The 16 s and the rule on steal time followed. These rows meet the same pauses, in 14 seeds of 5 minutes and in 7 seeds of the seconds 15 to 35:

| Build | Elections | Takeovers | Vote changes | Write p99 / p99.9, ms | Seconds 15 to 35: elections; vote changes |
|---|---|---|---|---|---|
| Before | 39 | 16 | 18 | 48 / 115 | 58; 69 |
| Without those two rules | 3.9 | 0.3 | 7.2 | 57 / 159 | 8.8; 24 |
| **c9473d09** | **3.1** | **0.4** | **1.0** | 60 / 170 | 0; 0 |

Both targets are narrowly missed in the long runs, which include a pause of over 5 s. The rules were chosen on these seeds.

Real processes on seven CPUs, one run each and before the last two rules, at `add` 3,000/s or `transfer` 5,000 and then 40,000/s:

| Case | Elections | Takeovers | Vote changes | p99 of the median second, ms |
|---|---|---|---|---|
| 9 nodes paused by signals as in the model, 30 s | 95, now 0 | 50, now 0 | 48, now 0 | 41, now 51 |
| 27 nodes and 1,000 shards into an overload, 27 s | 91, now 0 | 30, now 0 | 0 | 1,463, now 1,936 in the overload |

c9473d09 repeated the first row. 63 nodes with 2,400 shards and their clients on seven CPUs had no election in 22 s at 4,000 transfers/s.
In 15 s at twice their capacity they had 42 elections and 20 vote changes.

### Cost

**A pause and the onset of a silent fault cannot be told apart before the pause ends.** So on such hosts one node that hangs, loses power or turns 800 ms slow delays its shards' writes for 500 ms instead of about 150,
and the healthy p99.9 includes the pauses that takeovers used to mask. It stays below the echo's.

| Write p99.9 in the first second, median of 7 seeds, ms | Before | After |
|---|---|---|
| One node 800 ms slow | 126 | 531 |
| One process killed | 124 | 138 |
| The worst three of nine nodes 800 ms slow | 2,306 | 1,948 |

Quiet cells are unchanged. The simulator's four onsets of nine nodes repeat to the millisecond without noise and with `--noise 10ms`. With `--noise 30ms`, the first second of one slow node has a p99.9 of 130 ms instead of 90, and the other three are no slower.

That breaks two conditions: one stalled node stays masked, and no gain may weaken the slow onset's figures. No limit of the wait met both them and the target.
These rows are from `noisyhosts --count 7 --duration 3m --fault delay`, with the median seed's latencies in ms:

| Limit of the wait | Elections/s per 300 nodes | Vote changes/s | Write p99 / p99.9 in the first second of one 800 ms slow node | Healthy write p99.9 |
|---|---|---|---|---|
| 100 ms | 59.1 | 3.0 | 106 / 155 | 116 |
| 250 ms | 18.5 | 0 | 244 / 271 | 139 |
| 500 ms | 8.9 | 0 | 507 / 548 | 179 |

On 300 real machines, in one run each on the same hosts, the healthy phase had 23.2 elections/s with a limit of 500 ms, 3.0 with 100 ms, and 7.8 before the change (in only 8 s).
The cells' mean peak was 6 to 8 ms, so the ordinary pause was mostly zero, and those differences are the hosts' noise. The wait had a sure cost, and no shown gain on real hosts.

## Fix: masking goes first

| Change | Rule |
|---|---|
| The ordinary pause delays a takeover or a verdict of Down only in an overloaded cell | Most reachable nodes have left requests queued for a tenth of the recent time, within the last 2 s. The headers already report that share |
| The later return also applies after a second change of leader | The preferred leader need not be the previous one |

The backlog after one node's pause is a minority's, and the model's noisy cells report none. CPU use cannot serve: it was about 20% on seven overloaded nodes that shared three CPUs.
The counters of the pauses' lengths and of the ordinary pause served the losing design, and are gone.

The same command and pauses:

| Build | Elections/s | Takeovers; returns | Vote changes/s | Write p99 / p99.9 with the slow node | Healthy write p99.9 |
|---|---|---|---|---|---|
| Before both designs (c1899175) | 69.9 | 38.5; 29.2 | 21.9 | 113 / 132 | 109 |
| No wait for noise | 33.4 | 24.5; 7.7 | 3.0 | 105 / 147 | 104 |
| **And the later return after a second change** | **25.8** | 20.9; 4.0 | **3.0** | **108 / 151** | 94 |
| Rejected: returns after 10 minutes instead of 2 | 22.7 | 21.0; 0.8 | 3.0 | 111 / 157 | 95 |

The last row only moves the returns beyond the end of the run. The p99.9 of one second is about its slowest write: a prototype of the bold row gave 129 ms.
With 42 seeds of 20 s, the median seed's p99 / p99.9 with the slow node is 113 / 145 ms, against 111 / 139 before both designs. The worst seed's is 207 / 276, against 158 / 235.

Takeovers of real processes during 6 s of overload, in one run each on a machine that other work kept busy:

| Case | Without any wait | With the wait | The losing design |
|---|---|---|---|
| `scenario limits 1` | 83 | 0 | |
| `scenario limits 6` | 25 | 0 | |
| 27 nodes and 1,000 shards on five CPUs | | 3 | 7 |

Outside the overload, `limits 1` still had 17 takeovers. Its nodes share three CPUs, and pause without a backlog as on a noisy host.
A pause of the whole machine can also leave most nodes with a brief backlog at half the capacity, which then starts the wait for 2 s.

## What stands in the way of 3 elections per second

- **The takeovers that masking requires.** The model's machines pause for over 100 ms 20 times per second and 300 nodes, and for over 250 ms 2.4 times. A pause of a leader that outlasts the stall timeout costs an election for each of its busy shards.
  Even with hardly any returns there are 21 takeovers per second. Only a longer wait avoids them, and it adds its length to every silent fault's latency.
- A silence of over 500 ms is a sustained fault, which moves votes. The model has 0.4 such pauses per second.
- With nine nodes per CPU, an overload caused 94 pauses above 500 ms, and queues that passed for a slow network.
- A cell needs 2 to 4 s to learn of new noise, and a few iterations to report a backlog. A pause in that time causes takeovers.

## Tests

`noisy_hosts_test.go` has the scripted schedules, `pauses_test.go` the rules, and `pause_mutants_test.go` nine mutants.
