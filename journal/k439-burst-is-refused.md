# K439: an idle cluster refused a part of a burst

**Found by** an independent model-run test of the overload fixes.

**How it showed.** One client sent 50,000 payments within 100 ms, with a timeout of 30 s. The cluster needs about 6 s for them, and the client refused 17 to 39% with `resource_exhausted`. Holds did the same.

**Cause.** A router's queue takes 600 ms of work, and 48 operations before its throughput is known. An operation also left the queue of a node after 1 s. Neither limit depended on the timeout, and the first refusal shortened the queue to 90 ms.

## Options

| Option | Verdict |
|---|---|
| A limit in proportion to the timeout | An idle router knows no throughput to multiply. A lasting overload would first fill seconds of queue, and keep them |
| Accept everything for a fixed time after the first overflow | The ordinary load behind a burst would then find the queue full, and so would a second batch |
| Accept while the backlog has grown only briefly (chosen) | A burst differs from an overload only in that it ends |

**Fix.** `router/core/burst.go` adds up the time in which the router's operations in flight reach new peaks while a queue is at its limit. Up to a sixteenth of the timeout above 5 s, and at most 2 s, new work may exceed the limits.
Beyond that, or if the backlog has not halved within half of the timeout, the load is an overload. The excess that the queues have taken is then refused within 250 ms, so they are as short as without this rule.
`MaxInFlight` bounds the excess. The windows are unchanged, so the nodes get no more requests.

## Results

Real processes, on three CPUs with the generator, one run each unless a count is given:

| Burst | Refused before | After |
|---|---|---|
| 50,000 payments with two legs, 30 s | 8,733 and 13,123 | 0 in three runs |
| 50,000 holds with their closings, and 50,000 transfers, 30 s | Not run | 0 and 0 |
| 20,000 payments with two legs, 10 s | Not run | 0 |
| 50,000 holds with their closings, 10 s | Not run | 8,622 |

The simulator's limit cases, with 5 s of overload. None had a timeout or an error:

| Case | Timeout | Goodput of the five seconds before, % | After | Normal after, s |
|---|---|---|---|---|
| Transfers, 10 times, 16 clients | 10 s | 94, 108, 109, 110, 109 | 93, 107, 111, 108, 110 | 0.5 in both |
| | 30 s | 94, 108, 109, 109, 110 | 90, 103, 111, 111, 108 | 0.5, and now 1 |
| Transfers, 2.5 times, 2 clients | 10 s | 98, 110, 112, 109, 111 | 97, 113, 112, 111, 108 | 0.5 in both |
| Payments, 2.5 times, 256 clients | 10 s | 81, 88, 89, 89, 91 | 82, 87, 89, 87, 90 | Not within 5 s in either |

On processes, with a generator that was itself short of CPU time, 16 clients offered 100,000 transfers/s for 5 s, with a timeout of 10 s. The goodput was 20,000/s twice before, and 24,000 and 21,000 after.
The backlog was longer: 332,000 and 367,000 succeeded in all against 270,000, and the median, which counts failures as 10 s, rose from 5.1 and 6.2 s to 6.6 and 7.2 s. None timed out.

**Cost.** With a timeout above 5 s, the first refusals of an overload come later: by about 0.3 to 0.6 s at 10 s, and more if the backlog grows only in steps. With the default timeout nothing changes. An operation below the limits costs nothing.

**Tests.** `TestBurstThatFitsItsTimeoutIsNotRefused`, and `TestOverloadRefusesTheExcessOfItsOnset` with a mutant.
