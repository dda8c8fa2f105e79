# A hold was forgotten before its closing

**Found by** a model-run test of payments, and one that followed its leads.

**Symptom.** A `Capture` waited 16 s for its destination, with a retention of 20 s. A rerun of the payment 8 s after its outcome paid again. Without any fault,
a key that was reused at the end of its retention for a rejected hold had its `Capture` answered as `applied`: 16 of 96.

**Cause.** The hold's outcome is recorded when the `Capture` is logged, and the closing's when the transfer is settled. They can be in different generations, so the hold's expires first.

**Fix.** A leader does not log a hold whose identity has a closing. It answers with the first outcome or, if that is forgotten, with `failed_precondition`.
It must answer even while the record exists, because an `Advance` ahead in the log can remove it.

From protocol version 4 the sweep keeps a hold's expired record while its closing is in transit or unexpired, so a repeat always gets the first outcome.
The two records have one hash and so one segment, which is rebuilt in one step: they vanish together. A backup has the kept record too. The leader's check remains for closings whose hold an earlier release has forgotten.

Recording both at the settlement, the obvious fix, would change the effect of existing entries: during an upgrade only some replicas would debit.
Even at version 4 it would need the hold's outcome in every encoding of a transfer, and would miss those in transit at the upgrade.

**Tests.** `TestRerunOfHoldWithDelayedCaptureDebitsOnce` at both versions, `TestHoldAndClosingAreForgottenTogether`, and two mutants.

**Cost.** A new leader accepts holds only after its first commit.
