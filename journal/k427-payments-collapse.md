# K427: an overload by payments of accounts stopped all of them

**Found by** a model-run test with 64 Go clients, after K330 had shown the same for transfers.

**How it showed.** Seven nodes on two CPUs carried 4,000 payments/s with four legs. At 15,000/s they completed none from the third second on, and none in the 11 s after the load had fallen to 1,000/s.
They refused 150,000 requests per second, and 17,000 postings were still pending at the end.

**Cause.** A payment costs its leader one request, and the cluster two steps for each further key. Nothing refused it before the node had 24,576 steps in flight, which is seconds of work.
Attempts then timed out after their `Prepare`s had committed, and each added aborts, inquiries and a resend by its caller. A refused `Prepare` was sent again every 20 ms.
Starting steps before new work is not enough: new work keeps a share of each iteration, and that share causes several times its weight in steps.

## The fix

- Steps count in the node's measure of its credits in flight. While their answers have marks, a leader refuses a payment before its first `Prepare` if the steps to one of its shards, or to all, would take 100 ms.
  That is half of a credit's limit, because a payment has two rounds. A slow or dead shard causes no marks, and so no such refusal.
- A new hold is refused at the same limit for its first payee, because its `Capture` follows. A `Capture` has four times the limit. A `Void`, an expiry, a `Finish` and an abort have none.
- The resends of a refused `Prepare` back off: five in a second, in place of 50. None is sent after the caller's deadline. An attempt that has all its votes commits.
- The iteration that starts a hold, or a payment with several legs, is also charged for the writes that follow, which no mark can report yet.

## Measurements

The machine was shared, and its speed varied by a factor of two between runs, so the figures of processes show only large effects. The capacity was fixed by hand from an earlier probe.

| `scenario limit-payments`, 64 clients, 2.5 times 10,000/s, 5 s timeout | Mean goodput | Worst second | Timeouts | Afterward |
|---|---|---|---|---|
| Steps start before new work (K330) | 37% | 17% | 61,000 | 156 of 5,277/s after 4 s |
| And the limit on steps | 98% | 41% | 4,343 | Normal after 3.5 s |
| And the routers' window per node | 122% | 82% | 0 | No failure after 2 s, at over twice the earlier latency |

With the last two, the case with four legs from above completed 3,200 to 8,100/s at 15,000 and 60,000/s offered, refused the rest without a timeout, and was normal 2 s later.

The simulator (`overload limit`, seed 1) separates the charge of the iteration. These are the shares of the capacity in the overload's three seconds, and the timeouts.

| Load | Without the charge | With it |
|---|---|---|
| Payments, 2.5 times, 64 clients | 86, 102, 97%; 0 | 91, 103, 104%; 6 |
| The same with a timeout of 300 ms in place of 2 s | 60, 91, 92%; 2,875 | 83, 100, 101%; 803 |
| Payments, 10 times, 256 clients | 50, 92, 98%; 119 | 62, 94, 96%; 123 |
| Holds, 2.5 times, 64 clients | 85, 110, 116%; 60 | 92, 102, 115%; 135 |
| The same with 300 ms | 87, 106, 109%; 1,168 | 93, 107, 108%; 801 |
| Holds, 10 times, 256 clients | 51, 106, 105%; 45 | 56, 99, 101%; 55 |

**What failed.** Charging the queue too made a node refuse part of a burst of 2,000 holds. A limit of 200 ms in place of 100 ms lowered the first second at ten times the capacity from 50% to 43%.

**Cost.** A node decodes each `Transfer` once more. A hold can be refused because its payee's shard is overloaded, although it would not yet have sent that shard anything.
A closed loop with 8,192 payments of four legs in flight, on six CPUs, completed 19,000 and 29,000/s with 13,000 and 21,000 refusals in 5 s. Before this work and that on K330 it completed 17,000 and 21,000/s, with 8,800 and 6,900.

## Open

At ten times the capacity, the first second stays below 85%, and some of its operations time out. Every window is open until the first marks return, and the work that was admitted until then takes about a second.
A limit that needs no mark would also refuse payments beside a slow node. A payment with one leg from an account is not charged, since only its shard knows that it needs votes.
