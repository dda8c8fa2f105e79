# K215: a captured hold with a request ID from the future was reported as never opened

**Found by** a model-run reading of the uses of a request ID's timestamp, for [k154](k154-minority-sets-time.md), and reproduced on real processes.

**Symptom.** Two of four rebooted nodes and the client were over 10 minutes fast. A hold with a request ID was opened and captured.
After `idempotency_retention`, a repeat of the `Capture` was rejected with `hold_not_found` instead of failing with `failed_precondition`. No money moved twice.

**Cause.** A closing without a record presumes that its hold was opened at most 10 minutes before the ID's timestamp, and so is too recent to be forgotten. Without an agreed time, fast clocks could admit a greater lead.

**Fix.** While the clocks do not agree, the lower bound on the wall time limits the request ID of a hold. That bound is right if most of all nodes' clocks are.

**Tests.** `TestFastMinorityMakesNoClosedHoldLookMissing`, `TestSlowClockRefusesNoHoldAfterRestartOrBesideAgreedClocks`, and a mutant.

**Cost.** After a reboot, one live clock that is over 10 minutes slow refuses new holds with request IDs as `unavailable`, until it is corrected or most nodes' clocks agree. Closings, other writes and holds with idempotency keys are not affected.

## A jump of most clocks

If most clocks and the client's jump forward by over 10 minutes, for more than 10 s, such a hold is still admitted. If it was closed during the jump, and the clocks were corrected before its record was sealed, the horizon of forgotten keys stayed below the ID.
A repeat of the closing then got `hold_not_found` once the record was forgotten and the ID was no longer refused.

**Fix.** From protocol version 4, a seal keeps a bound on the shard's applied request IDs if that is over 10 minutes ahead of its wall time. Once the seal expires, a closing below the bound whose hold may have opened fails with `failed_precondition`.
A flag in the `Advance` enables this, so a log of `5b398fd` replays to the same digest from any checkpoint. With correct clocks the bound is empty, or dropped when its seal expires.
A backup lacks the bound, but has the outcomes of future request IDs. So a restored shard fails every closing that finds only an applied outcome.

**Tests.** `TestForgottenHoldWithFutureRequestIDIsNotReportedMissing` and `TestRestoredHoldWithFutureRequestIDIsNotReportedMissing` failed before the fix. `TestCorrectClocksKeepHoldNotFound`, `TestAdvanceWithoutFlagTracksNoRequestID` and a mutant guard it.

**Cost.** Up to 3 bytes per `Advance`, and checkpoint section 28, which `5b398fd` cannot read. After a shard has applied any request ID from over 10 minutes ahead, a closing with an expired ID below that one, or with the ID of an applied write that is no hold, can get `failed_precondition` instead of `hold_not_found`.
In a restored shard the latter always does.

| Rejected option | Why |
|---|---|
| Fail every closing of an applied or expired request ID once the shard has forgotten any key | Healthy clusters would lose `hold_not_found` for every ID that is older than `request_retention` |
| Limit a hold's ID by the time that expiry has settled on | A longer jump has the same effect, and a true correction would refuse holds for `request_retention` |
| Track the IDs of holds when they close | The bound of the unsealed generation would be new state in every shard, and replicas that replay a log of `5b398fd` from different checkpoints would differ in it |

## Closings from before version 4

Those have no bound. The conversion to version 5 stores the shard's highest applied request ID as one for all of them, so below it a closing whose hold may have opened fails with `failed_precondition`.
Later holds need none of this, since [each generation knows its timestamps](identity-timestamps.md). The limit on a hold's request ID without an agreed time [is gone](k154-minority-sets-time.md#the-latest-clock-sets-the-limit-after-all).

**Test.** `TestFutureHoldFromBeforeVersion4IsNotReportedMissing`, with a mutant.
