# K308: a Capture behind its uncommitted Hold applied late

**Found** by an independent model-run test with a history checker. With flushes of 3 s, a `Capture` that was sent 1.5 s after the `expires_at` of a hold of 0.5 s paid the merchant. All clocks were right.

**Cause.** The leader checks both deadlines before it logs a `Capture`, and looked for the hold only in its applied state. It logged a `Capture` without a hold unchecked, since that normally repeats a closing or cancels a hold.
But the `Hold` could be in the log just before it. Apply then compared the deadline with the last `Advance`, which was older than the hold. The check for a silent destination was skipped in the same way.

**Fix.** A `Capture` without an applied hold waits while an unapplied entry is a `Hold` with its identity, and is then routed again.

| Option | Verdict |
|---|---|
| Log the leader's two clocks in each `Capture`, and compare them in apply | A new format, which a shard would have only after its upgrade. It leaves the destination unchecked |
| Wait for every unapplied entry of the key | A busy merchant always has one, so the resend of its `Capture` would starve |
| **Wait for the `Hold` with that identity** | Chosen. It needs no new version |

The `Capture` of an account or of several legs was not affected: without votes its entry has no effect, and it is checked again with them. A `Void` does not wait, since it is right at any time.

**Cost.** A `Capture` without an open hold, such as a resend, searches the unapplied entries. One that overtakes its `Hold` takes one more commit, and gets `unavailable` if the disks stall.

**Tests.** `TestCaptureBehindUncommittedHoldMeetsItsDeadlines`, and the mutant `capture_passes_unapplied_hold`. The simulator now fails if a hold is captured although every `Capture` was sent after its `expires_at`.
