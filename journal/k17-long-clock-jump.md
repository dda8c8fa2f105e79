# K17: a long jump of all clocks refused all writes (partly fixed)

**Found** as a stated limit of [the first fix](clock-jumps.md), and reproduced by a model-run test.

**Symptom.** All clocks, the client's too, were an hour ahead for 80 s, with a retention of 5 s. After their correction every request ID was refused as expired, for that hour.

**Cause.** The horizon was one number. To drop the outcomes from the future it had to pass the true time, although nothing in between had ever been stored.

**Fix.** From version 4, an `Expire` keeps the *gaps* below the horizon: ranges of at least a minute in which no outcome was ever dropped (`outcome/horizon_gaps.go`). Request IDs in a gap are accepted.
Gaps only shrink, so an expired timestamp stays expired and no request applies twice, whatever the clocks do. A restore's fence closes all gaps.
A shard keeps 16, and closes the one that is furthest away in its own widths. The widest would be old idle nights, and the newest the pauses since the jump.

**Rejected.** An entry that lowers the horizon into a gap once the clocks are back. A write that `Resolve` had called expired could then apply afterwards.

**Failed attempt.** The first version failed `TestBriefJumpOfAllClocksLeavesNoTrace`: during a brief jump back, it accepted request IDs from before the shard's first write.
A leader now answers `unavailable` to those in a gap until a jump back has lasted 10 s, as for a jump forward.

**Tests.** `TestLongJumpOfClientAndNodeClocksRefusesNoWriteAfterItEnds`, `TestExpiredTimestampsStayExpired`, `TestGapOfJumpOutlastsGapsOfIdleTimesButNoFence`, and two mutants in `mutants_expiry_test.go`.
The simulator's oracle lets a store accept an ID in a gap, and then requires its first outcome. Its first form only asked the store, which an independent model-run review judged weaker; it again requires that an expired ID stays expired.

That review also closed the present gap with 20 `Resolve`s of day-old IDs, because distances were measured from the dropped outcome. The `Expire` now has the leader's time for that: `TestOldResolvesCloseNoGapOfJump`.

**What remains, and why.** When the true time reaches the timestamps that were used during the jump, request IDs are refused for as long as the jump had lasted: 80 s above, instead of an hour.
A new ID with such a timestamp cannot be told from a resend of one whose outcome is gone, so accepting it could apply a write twice. Only keeping every outcome for good would avoid that:

1. All clocks are right for an hour, and a write with the ID x applies and expires. Then all go back by an hour, and later x is resent. It must be refused.
2. All clocks are an hour ahead, a write with another ID of the same second applies and expires, and they are corrected. Later x is sent for the first time. It should apply.

Once the outcome is dropped, the stores are equal, and so are all clock readings. The monotonic clock does not help, since it shows the same step in both.
Writes with idempotency keys are not affected. A horizon that rose before version 4 has no gaps.

**Cost.** One byte per `Expire`, and section 24 of a checkpoint. `Resolve` can now answer `canceled` for an old request ID that was never applied, where it answered `expired`.

## Request IDs that the Go client generates

The proof needs an ID that may have been sent before. One that the client has just generated was not, and the router reports `expired` only if none of its attempts was uncertain.
So the synchronous writes [other than `Hold`](k455-replaced-id-of-lost-hold.md), and `Update`, then continue once under a new ID that is dated 9 minutes ahead. That passes the refused range if it ends within that time, which covers a whole jump of up to 19 minutes at the default retention.

| Not built | Why |
|---|---|
| The shard names the range's end, and admits an ID there however far ahead | A restore relies on the limit of 10 minutes: it could otherwise cancel a write that it has lost |
| The client dates all its IDs ahead for a while, which would cover asynchronous calls | One expired ID just after a restore would make all its holds look like [lost ones](k422-resent-hold-gets-second-timeout.md) |
| Asynchronous calls repeat too | Each would have to copy its request |

**Cost.** A second round trip for such a write, whose outcome stays in memory 9 minutes longer.
**Tests.** `TestOnlyGeneratedRequestIDIsReplacedWhenExpired` and `TestRequestIDOfUncertainWriteIsNotReplaced`.
