# K74: a recovery timeout below 400 ms never ended

**Found by** an independent model-run test of the replication core.

**Symptom.** With `--recovery-timeout 300ms`, two dead nodes and one restart, 7 of 8 shards acknowledged no write for 30 s.

**Cause.** A member is silent after a run of unanswered requests, and a gap of half the timeout ended a run. Requests are repeated every 200 ms, so each began a new one.

**Fix.** The gap is at least two retransmission intervals. The wait for witnesses counted at most a tenth of the timeout per tick, and now at least a whole tick. Refusing short values instead would have stopped such nodes at their upgrade.

**Test.** `TestShortRecoveryTimeoutEnds`, from 1 ns to 399 ms. On real processes every shard served after 0.6 s.

**Cost.** None at 800 ms or more. A timeout below 200 ms acts as about 200 ms, since silence needs a repeated request.
