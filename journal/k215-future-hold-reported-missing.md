# K215: a captured hold with a request ID from the future was reported as never opened (partly fixed)

**Found by** a model-run reading of the uses of a request ID's timestamp, for [k154](k154-minority-sets-time.md), and reproduced on real processes.

**Symptom.** Two of four rebooted nodes and the client were over 10 minutes fast. A hold with a request ID was opened and captured.
After `idempotency_retention`, a repeat of the `Capture` was rejected with `hold_not_found` instead of failing with `failed_precondition`. No money moved twice.

**Cause.** A closing without a record presumes that its hold was opened at most 10 minutes before the ID's timestamp, and so is too recent to be forgotten. Without an agreed time, fast clocks could admit a greater lead.

**Fix.** While the clocks do not agree, the lower bound on the wall time limits the request ID of a hold. That bound is right if most of all nodes' clocks are.

**Tests.** `TestFastMinorityMakesNoClosedHoldLookMissing`, `TestSlowClockRefusesNoHoldAfterRestartOrBesideAgreedClocks`, and a mutant.

**Cost.** After a reboot, one live clock that is over 10 minutes slow refuses new holds with request IDs as `unavailable`, until it is corrected or most nodes' clocks agree. Closings, other writes and holds with idempotency keys are not affected.

## Open

If most clocks and the client's jump forward by over 10 minutes, for more than 10 s, such a hold is still admitted. If it is closed during the jump, and the clocks are corrected before its record is sealed, the horizon of forgotten keys stays below the ID.
A repeat of the closing then gets `hold_not_found` once the record is forgotten and the ID is no longer refused, until that horizon passes the ID less 10 minutes.

| Rejected option | Why |
|---|---|
| Fail every closing of an applied or expired request ID once the shard has forgotten any key | Healthy clusters would lose `hold_not_found` for every ID that is older than `request_retention` |
| Limit a hold's ID by the time that expiry has settled on | A longer jump has the same effect, and a true correction would refuse holds for `request_retention` |

A fix needs the store to keep the latest timestamp among closed holds, which changes the checkpoint format. It was not built.
