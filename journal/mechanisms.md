# What each mechanism gains

## Method

`bench/scenario` with `--mechanisms` and `--client-hedging`, on a 32-vCPU EPYC VM; one run per row, six replicas unless stated.
Without `votes` the tables are equal. Without the servers' `hedging`, every round goes to every voter, so that baseline already
waits only for the fastest quorum. Latencies are in milliseconds. The first and third tables ran on a shared machine at 5,000 operations a second:
differences of a few milliseconds in them are noise.

## One node of seven at 800 ms, outbound

Healthy read p99 was 2 to 3 ms and write p99 5 to 7 ms.

| Enabled | First second: read p99 | write p99 | After 3 s: read p99 | write p99 | Failed |
|---|---|---|---|---|---|
| Nothing | 1,638 | 3,293 | 2,294 | 3,277 | 3 |
| Server hedging | 1,638 | 3,359 | 2,196 | 3,277 | 0 |
| Client hedging | 2.5 | 3,277 | 651 | 1,638 | 0 |
| Both hedgings | 2.8 | 3,260 | 647 | 1,638 | 2 |
| Votes | 1,638 | 3,375 | 2,196 | 3,260 | 2 |
| Replicas | 1,720 | 3,375 | 2,245 | 3,277 | 2 |
| Leaders | 1,131 | 1,122 | 1.7 | 4.2 | 0 |
| Leaders and both hedgings | 3.8 | 103 | 2.6 | 7.1 | 0 |
| Everything | 3.2 | 70 | 2.4 | 13.4 | 0 |

- **Moving leaders gives the whole steady state, and client hedging the first second.**
- **Weights gain nothing here.** Five fast replicas of six hold any majority. On a quiet machine at a third of saturation, write p99 after 3 s
  was 9.9 ms with equal votes and 9.7 ms with weights; before the fault, 8.9 and 9.2 ms.
- Votes alone left the node after 8.9 s, because the slow leader has to commit that change itself. Replicas alone move only after the rebuild delay.
- With a slow disk and nothing enabled, write p99 stayed at 6.4 ms: a leader commits on its followers' flushes without its own.
- **Asking only the fastest quorum gained nothing on loopback.** Saturation was 1.21 million operations a second with it and 1.38 million without, and
  healthy write p99 9.2 against 8.2 ms. It sends fewer urgent frames, which may matter where frames are expensive; that was not measured here.

## Several slow nodes

p99 from 10 s after the fault. `six-of-42` puts four of its six slow nodes in one shard; quiet machine, 30,000 operations a second.

| Enabled, besides leaders and hedging | `three-of-7`: read | write | `six-of-42`: read | write |
|---|---|---|---|---|
| Nothing | 750 | 811 | 1,270 | 1,638 |
| Votes | 2.9 | 8.1 | 1,245 | 1,638 |
| Replicas | | | 643 | 807 |
| Votes and replicas | | | 3.5 | 7.1 |

**Weights pay when exactly half of six replicas are slow**: 1 1 1 1 1 0 needs three where equal votes need four. With four slow, neither
mechanism is enough alone: a move restores three fast replicas, and only weights make three a quorum.

Placement matters too. With three sites 30, 50 and 80 ms apart, moving leaders and their extra vote lowered write p50 from 67 to 36 ms and p99 from 148 to 69 ms. With
flush delays of 0 to 12 ms, the modelled commit latency fell from 7.5 to 6.7 ms, and the measured p50 from 8.0 to 7.6 ms. Both equal the best allowed table.

## Lower policy limits

`four-of-7`, from 10 s after the fault. At seven replicas there is no spare node; at five and six, a shard with too few fast members can
borrow one of the three fast nodes. These runs allowed 8 corrective joins per leader, and moves were probably still in progress; the limit is now 24, not measured again.

| Replicas | `min_write_copies` | `failure_margin` | Read p50 / p99 | Write p50 / p99 / p99.9 |
|---|---|---|---|---|
| 7 | 4 (default) | default | 1.7 / 1,606 | 807 / 1,425 / 2,408 |
| 7 | 3 | default | 1.2 / 3.9 | 3.8 / 16.8 / 26 |
| 7 | 3 | 2 | 1.5 / 5.3 | 3.9 / 10.9 / 15 |
| 6 | 3 (default) | default | 1.8 / 827 | 4.1 / 807 / 1,614 |
| 6 | 3 | 1 | 1.2 / 3.7 | 3.5 / 9.7 / 729 |
| 6 | 2 | 1 | 1.1 / 4.7 | 3.4 / 8.8 / 12 |
| 5 | 3 (default) | default | 1.2 / 305 | 3.2 / 807 / 1,606 |
| 5 | 2 | 1 | 1.1 / 2.1 | 2.7 / 13.4 / 1,860 |

- With a slow majority and no spare, the defaults leave every write at 800 ms. Weights still keep most reads fast (R = 2).
- One copy fewer makes writes fast again. The cost is durability: losing that many disks loses acknowledged writes, and it is now a minority of the replicas.
- A lower margin alone cannot shrink the write quorum below `min_write_copies`, and left p99.9 slow. Its cost is that two failures can stop writes.
- Healthy write p50 was 2.3 to 4.7 ms under every setting, with no order that exceeded the noise. The defaults stay.

## Weights against stalls and mixed hardware

With one node stalling 20% of the time, equal votes and weights were within the noise of each other ([tail-health.md](tail-health.md#on-processes)). A comparison for late messages, late flushes, a bandwidth cut and
mixed hardware ran on a host that withheld a third of its CPUs, and shows nothing. On mixed hardware two of three runs with equal votes refused operations and none with weights did, which the host alone may explain.

The rest is a model: log-normal round trips and flushes, the eager quorum asked first and the others after the hedge delay. Cells are p50 / p99 in ms.

| Table | Small VMs: write | With the successor stalled | Takeover, after detection | Loopback: write | Takeover |
|---|---|---|---|---|---|
| 1 1 1 1 1 1 | 6.7 / 15.0 | 14.4 / 19.4 | 14.6 / 23.2 | 1.3 / 3.4 | 2.6 / 4.0 |
| The leader has 2 (chosen) | 5.9 / 14.3 | 14.0 / 17.5 | 14.6 / 23.2 | 1.2 / 3.1 | 2.6 / 4.0 |
| The successor has 2 | 5.9 / 14.8 | 15.4 / 20.6 | 10.8 / 16.4 | 1.2 / 3.1 | 2.0 / 2.9 |
| 1 1 1 1 1 0 | 5.9 / 14.7 | 14.4 / 19.3 | 12.7 / 20.8 | 1.2 / 3.1 | 2.3 / 3.6 |

- **The extra vote stays with the leader.** A takeover then needs four of five, but so it does with equal votes. On the successor, the vote saves 1 to 7 ms per takeover, and costs at p99 of every healthy write and whenever the
  successor stalls. It would also fix the successor, which now follows the ranking with no table change. That design was not built.
- **Where weights gain:** at 6 replicas, about a tenth of a healthy write's p50 in this model, and everything when three of six are slow. For a hot shard on mixed hardware, the extra vote lets the cell's three strong nodes form a quorum alone.
- **Where they do not:** against any one slow, stalling or lossy node, and for writes at 5 or 7 replicas.
