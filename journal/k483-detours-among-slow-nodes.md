# K483: payments among slow nodes took detours that could not succeed

**Found by** an independent model-run review of [K480](k480-overdue-step-starts-again.md), from a lead of that fix.

**How it showed.** With all nodes 800 ms slow, each payment caused nine relays. No call failed at 100 payments/s, but the nodes served over twice the requests.

**Cause.** A router sent a credit or a step through a relay after 400 ms without an answer, and through the next one every 400 ms. A step takes 3.2 s there, and a relay gives up after 2 s.

**Fix.** If the leader's connection is healthy, no relay has a much faster one, so the detour also waits for three of its round trips. A leader that is silent, or slower than the other nodes, still gets it after 400 ms.

**Rejected on paper.** A longer timeout for the relay would remove its repeats, but not the first three copies, whose answers follow the direct one.

| 16 processes, 1,500 payments from 10 s after the onset, two runs each | Before | After |
|---|---|---|
| Relays | 13,539 and 13,714 | 433 and 572 |
| Requests | 32,240 and 32,132 | 13,988 and 14,328 |

**Cost.** A route whose presumed leader answers pings, but cannot reach the shard, gets its detour three round trips later.

**Remainder.** Until the routers have measured the delay, every node seems silent, and the detours start as before.

**Test.** `TestCreditAmongSlowNodesTakesNoDetour`, with a mutant.
