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

With two pairs of clocks it admits the ID, since refusing would stop all writes in the slow case. Except for [a hold](k215-future-hold-reported-missing.md), that causes no wrong answer: an outcome stays until the horizon passes its ID, whatever admitted it.
`TestFutureRequestIDAdmittedAfterRebootAppliesOnce` resends and resolves such a write from the correction of the clocks until after its date.

## Clocks that are behind the log

An independent model-run review noted that slow clocks are behind a shard's log if the outage is shorter than their error, as after a reset of the hardware clock.

**Fix.** Before its first agreement, a node compares the second latest clock with the shard's latest applied request ID. If that clock would refuse the ID by over 60 s, it has gone back, and the latest live clock sets the limit.
The wall time of the last `Advance` was rejected as the evidence, since a shard without holds and keys logs none. If the applied ID was itself from the future, one fast clock admits more of them, and each applies once.
The rule does not cover `first_sent_at`, nor the request ID of a hold, because [their lead affects answers](k215-future-hold-reported-missing.md).

**Tests.** `request_lead_test.go`, and a mutant.

**Open.** Request IDs are still refused if the shard has applied none, or its last one is older than the clocks' error less 11 minutes. Those are the two histories above.

## Each test was seen to fail

Each part of the fix was undone by itself.

| Undone | Fails |
|---|---|
| The latest clock for the horizon of keys | `TestSlightlySlowMinorityCancelsNoAppliedWrite`, with one and two nodes dead |
| The earliest clock for the expiry, or for the age | `TestSlightlyFastMinorityExpiresNoRequestIDEarly`, with two dead |
| The second latest clock | `TestSlowHalfOfLiveClocksRefusesNoRequestID` |
| Its restriction to the time before an agreement | `TestFastHalfOfLiveClocksAdmitsNoFutureRequestID` |
| The inherited time | `TestRestartBesideSlowClocksRefusesNoRequestID`, `TestRestartBesideFastClocksAdmitsNoFutureRequestID` |
| Its replacement at the first agreement | `TestCorrectionOfAllClocksDuringRestartRefusesNoRequestID` |

The two tests with slow clocks and refusals fail only without the comparison with the log, which serves their histories too. `TestSlowClocksRefuseNoRequestIDAfterLongOutage` repeats them where it cannot, and fails for each.

## A wrong guess: fast clocks delay readiness

`/readyz` once failed for 60 s after a start with two fast clocks. In 70 starts with them and 70 with right ones, the longest waits were 8.3 s and 7.6 s.
Every recorded reason was "repeated stalls" on a node under the emulator that shifts its clock. No wall clock enters that verdict.

## The latest clock sets the limit after all

The rule that "no rule serves both" weighed two unequal costs. Refusing a right request ID stops every write. Admitting one from the future keeps one outcome longer, and needs a fast client as well as a fast node.
So until a node's first agreement the latest clock that answers sets the limit, for holds and `first_sent_at` too. The comparison with the log and the special case of holds are deleted: since version 4 a seal [bounds the request IDs of its holds](k215-future-hold-reported-missing.md) whatever admitted them.

`TestOneFastClockAdmitsNoFutureRequestIDAfterReboot` required the opposite, and became `TestFutureRequestIDThatOneFastClockAdmitsAppliesOnce`. The case "reboot with one right clock" of `TestSlowClocksRefuseNoRequestIDAfterLongOutage` is the fix's test, with a mutant.
