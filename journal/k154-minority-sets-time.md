# K154: a minority of slow clocks set the cluster's time

**Found by** an independent model-run test of histories.

**Symptoms.** One of five nodes was dead, and two had slow clocks. At 50 s, with a retention of 10 s, `Resolve` canceled 32 of 32 applied writes. At 15 minutes, after a restart, those two refused right request IDs as from the future.

**Cause.** One number, the lower median of the live clocks, served every purpose. Beside dead nodes it can be a wrong minority's, and clocks agree within 60 s, which a short retention does not cover.

**Fix.** The clocks that agree are a majority, so they include a right one. Each use now takes the end of their span that is safe for it.

| Use | Time |
|---|---|
| The horizon of forgotten idempotency keys | The latest clock that last agreed |
| The expiry and the age of request IDs | The earliest |
| The limit on a request ID's lead, without agreement | The second latest live clock |

The second row is the same mistake in the other direction: two clocks that were 50 s fast, beside two dead nodes, expired new request IDs.

**Rejected.** The latest live clock in the third row. One fast clock beside dead nodes would then admit request IDs whose outcomes stay until that time.
So a restarted node still refuses writes if only one live clock is right, and the others are over 10 minutes slow.

**Tests.** `clock_minority_test.go`, with none, one and two nodes dead.

**Cost.** One clock that is up to 60 s fast makes `Resolve` answer `expired` instead of `canceled` that much earlier. One that is as slow keeps outcomes that much longer.

## Regression: a fast minority admitted request IDs from the future

**Found by** an independent model-run test of this fix. With two of five clocks a day fast and one node dead, a request ID that was a day ahead applied. The release refused it.

**Cause.** The second latest clock also overrode the last agreed time, which already shows which half of the live clocks is right.

**Fix.** The third row now holds only until a node's first agreement. After it, the time is again the later of the median and the last agreed time.

**Test.** `TestFastHalfOfLiveClocksAdmitsNoFutureRequestID`, with a fast leader and with a right one.

**Remains.** A node that starts in that state admits such an ID until most clocks agree. It sees two pairs of clocks, exactly as beside two slow ones, so no rule on these clocks serves both cases.
Admitting keeps one outcome for longer, and the write still applies once; refusing would stop all writes in the slow case. As in the release, fast clocks that are most of the live ones also admit it.
