# K455: a replaced request ID gave a lost hold a second timeout

**Found by** an independent model-run test of [the replacement of expired request IDs](k17-long-clock-jump.md#request-ids-that-the-go-client-generates). No release has the bug.

**How it showed.** The Go client replaced the expired ID of a `Hold`, and a restore lost that hold. Its caller resent it when the time reached the ID's date, and its `Capture` applied 17 s after the first `expires_at`. No clock was ahead.

**Cause.** A restored cluster takes a hold for a first send if it is dated after the restore and arrives within 1 s of that date. The guarantee excludes that case only for a caller whose clock was ahead, but the client dated the ID 9 minutes ahead itself.
In the first minute after a restore, the `Capture` of a new hold with such an ID could also need `expires_at`.

**Fix.** `Hold` keeps its ID, and returns the refusal. The shard cannot make up for it, since it cannot tell that resend from a new hold.

**Cost.** A `Hold` without an idempotency key fails for as long after a long jump of all clocks as in the last release.

**Test.** `TestRequestIDOfHoldIsNotReplaced`.
