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

## A restart in that state

**Fix.** A process [inherits the last agreed time](k48-outage-not-counted.md#a-restart-without-a-reboot) of its predecessor in the same boot, which settles both cases.
Its first own agreement replaces that time at once, so a correction of all clocks before a restart refuses no write.

**Tests.** `TestRestartBesideSlowClocksRefusesNoRequestID`, `TestRestartBesideFastClocksAdmitsNoFutureRequestID`, `TestCorrectionOfAllClocksDuringRestartRefusesNoRequestID`.

**Remains.** After a reboot, a node has only the live clocks. One right clock beside two slow ones looks exactly like one fast clock beside two right ones after a shorter outage.
A request ID with the latest clock's time must apply in the first history, and must be refused as from the future in the second. No rule serves both, and the node refuses.

With two pairs of clocks it admits the ID, since refusing would stop all writes in the slow case. That causes no wrong answer: an outcome stays until the horizon passes its ID, whatever admitted it.
`TestFutureRequestIDAdmittedAfterRebootAppliesOnce` resends and resolves such a write from the correction of the clocks until after its date.

**Untried.** An independent model-run review noted that slow clocks are behind a shard's last logged wall time if the outage is shorter than their error. That would tell the cases apart, unless the logged time was itself fast.

## A wrong guess: fast clocks delay readiness

`/readyz` once failed for 60 s after a start with two fast clocks. In 70 starts with them and 70 with right ones, the longest waits were 8.3 s and 7.6 s.
Every recorded reason was "repeated stalls" on a node under the emulator that shifts its clock. No wall clock enters that verdict.
