# K480: each step of a payment among slow nodes ran twice

**Found** by measuring the payments of the known issue K357 with a timeout of 40 s.

**How it showed.** With nine nodes 800 ms slow, a payment between accounts took its 11 delays, 8.8 s, shortly after the onset. It then grew to 14.8 s and stayed there. So most payments exceeded a timeout of 10 s, which had been taken for their floor.

**Cause.** The [credit channel](credit-channel.md) passed an overdue step to the router, and dropped the answer to its own attempt. Its estimate of the latency is limited to 1 s, so a step of 3.2 s was overdue after 3.0 s,
and the router's copy took 3.2 s more. The better the estimate, the more time was lost.

**Fix.** The first result ends the step: the channel's answer, or the router's. A `Claim` with one atomic flag decides, since the router calls back on another goroutine.
The channel keeps at most 16,384 overdue attempts, each until the router's timeout. The router's copy runs to its end, as the channel's attempt did before.

| Rejected on paper | Flaw |
|---|---|
| A higher limit for the estimate | Every rise of the latency still costs up to a whole step while the estimate follows |
| Leave peers with slow answers to the router | Answers without a commit take half as long as the others, so no threshold separates them |

| Nine nodes, all 800 ms slow | Before | After |
|---|---|---|
| Simulated payment with two legs, from 10 s after the onset | 14.8 s | 8.8 s |
| Simulated transfer between plain keys | 7.7 s, and rising | 5.6 s |
| Processes, 300 payments/s for 14 s with a timeout of 10 s, one run each: failed | 3,758 | 211, of which 201 began in the first two seconds |

**Cost.** An allocation and a map entry for each overdue credit.

**Tests.** `TestPaymentsAmongSlowNodesRepeatNoStep`, `TestFirstResultEndsOverdueCredit`, and a mutant for each.
