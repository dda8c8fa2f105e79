# K413: an account can never pay an account in a slow cell

**Found** by an independent model-run test of payments, on real processes.

**How it showed.** With 800 ms of network delay on one cell, an `Add` there took up to 2.4 s, and a transfer between plain keys applied.
One payment between accounts, resent for 25 s, failed every time as "not answering" or "overloaded".

**Cause.** An attempt waited for its votes for 1 s plus four write latencies of the coordinator's own shard, and every retry started from nothing. The same time made a destination count as silent.

**Options.**

| Option | Why not alone |
|---|---|
| Wait until the router ends the `Prepare` | That takes as long as the caller's timeout, so a payee that is down would give `unknown` instead of `unavailable` |
| A longer fixed time | A destination that is down would take new attempts for longer, and a slower one would still never be paid |
| An estimate for each destination | Each node's first payment to the slow shard would fail |

**Fix.** A node keeps the latency of each destination. Any committed answer raises it at once, also one that came too late for its attempt, and faster answers lower it by an eighth of the difference.
A destination is silent after the old timeout plus that latency. An attempt with a `Prepare` in flight waits that long, and at least 3 s.

**Cost.** The payments that start in the first second of a payee's outage are refused after 3 s instead of 1 s, and keep their reservations meanwhile. Later ones are refused at once, as before.
Until a node had its first answer from a slow shard, it still refused the payments that started more than 1 s after its first step; [K481](k481-first-payments-to-slow-cell.md) ends that. A step's tag has 8 more bytes.

**Tests.** `TestFirstAttemptWaitsForSlowVoter`, `TestLateAnswerExtendsTimeoutsOfItsDestinationOnly` and `TestFastAnswersRestoreSilenceTimeout` in package `coordinator`.
