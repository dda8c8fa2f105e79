# K482: a delay that had ended prolonged the debits for a dead destination

**Found by** an independent model-run review of [K481](k481-first-payments-to-slow-cell.md), whose regression it is.

**How it showed.** All 16 nodes were 800 ms slow for 8 s. When a cell was paused 20 s later, transfers into it were debited for 6.4 s instead of 1.2 s. No money was lost.

**Cause.** K481 excuses six round trips of silence, by the read latency of the embedded router's connection. A connection that was dialed during the delay measured 1.6 s.
So did the others, which made all of them healthy, and only a read updates the latency of a healthy connection. A router that carries only credits and writes kept that estimate for good.

**Fix.** On a connection without recent reads, a write that takes under an eighth of the read latency replaces that estimate.

**Wrong guesses.** With one payer the script failed in only 2 of 10 runs, so it has six. A write-only Go client that had connected before the delay kept its failover of about 50 ms.
The first fix kept a second estimate for K481 alone, and would have left the stale one to the router's other timeouts.

**Remainder.** A connection that carries nothing after the delay keeps its estimate until it closes, after a minute.

**Cost.** Two atomic loads for each frame with a write's answer.

**Test.** `TestWriteLowersRoundTripAfterDelayEnds`, with a mutant. On processes, two runs each: 6.4 s before, and 1.2 s after.
