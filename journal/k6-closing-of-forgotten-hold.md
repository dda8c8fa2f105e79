# A repeated closing denied a payment that was made

**Found by** model-run tests of the known issues and of payments.

**Symptom.** A hold was captured, and then forgotten after `idempotency_retention` or lost in a restore. A repeated `Capture` or `Void` was rejected as `hold_not_found`,
and the hold's resend as `canceled`, although the merchant had the money.

**Causes.**

- A closing without `first_sent_at` presumed a recent hold. The time 1970-01-01T00:00:00Z is encoded like no time.
- Only an idempotency key could give `failed_precondition`. A request ID never did.
- Found while fixing: if `idempotency_retention` is the shorter retention, a request ID's hold is remembered for longer than its closing, which also gave `hold_not_found`.

**Fix.** The leader logs a missing time as -1 ms, which every replica of protocol version 3 takes as earlier than all forgotten keys. For a request ID it refuses the closing
if the hold may have opened and a closing of that age may be forgotten. From version 4 the store applies that rule itself, which covers an expiry between the leader's check and the entry.
It also stops trusting the cancellations that earlier releases stored on that presumption.

Failing every closing of an expired request ID would be simpler. But a closing is kept for a day and a request ID for 10 minutes, so in between `hold_not_found` is provably right, and callers get it today.

**Tests.** `TestClosingDoesNotDenyForgottenCapture`, `TestLoggedClosingDoesNotDenyForgottenCapture` and the mutant `closing_presumes_recent_hold`. `TestFirstVoidOfAShardDoesNotReportAForgottenKeyAsCanceled` expected the wrong answer, and now expects the refusal.
No rule for a `Void` with a time depends on a `Stamp`, so it no longer logs one, and the mutant for that is gone.

**Cost.** Once a shard has forgotten any key, a closing without `first_sent_at` no longer cancels a hold that has not arrived.

## Protocol version 2

Those entries have no time, so I took an idempotency key there for unfixable. An independent model-run reading showed that the leader can refuse it too.

**Fix.** If the key has no record and the shard has forgotten any, the leader logs a `Resolve` without a time in place of the closing. Every release applies that without effect, and the leader turns its `expired` into `failed_precondition`.
A closing of a closed hold also waits while an expiry is due, since the `Advance` could remove its record between the check and the entry.

**Rejected.** A refusal from the leader's state alone. A deposed leader, or one with the hold in an unapplied entry, would give a final error for an open hold.

**Tests.** `engine/closing_probe_test.go`, and the mutants `undated_closing_is_logged` and `undated_closing_follows_expiry`.

**Cost.** As at version 3, a `Void` no longer cancels a hold that has not arrived, once the shard has forgotten any key; a `Resolve` with `first_sent_at` does. A closing that overtakes the commit of its hold gets `unavailable`, and is retried.

**Limit.** A leader that still runs commit 8f30b3f has the bug, and the cancellation that it stores cannot be told from a true one.
