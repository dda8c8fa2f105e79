# K306: an upgraded cluster applies a late resend again

**Found by** an independent model-run test of the manual's caveats.

**How it shows.** A cluster from protocol version 4 keeps its retention of 24 hours, and accepts idempotency keys without `first_sent_at`. A resend after that time pays twice.
So does the resend of a key that version 4 had forgotten, even after the change to `unlimited`.

**Cause.** Only the setting `require_first_sent_at` refused a write without a time. Neither an expiry nor the upgrade set it.

**Fix.** Two rules, of which the first alone is safe:

- From version 6 a write without a time has the time 0, and meets the same horizon as any other. So a shard that has forgotten a key in any way refuses it. A restore from such a backup sets `require_first_sent_at`.
- A leader lets nothing expire while its shard accepts such writes. Otherwise the first expiry would refuse the clients without notice. This needs no new entry, so it holds at version 5 too.

A shard that already refuses such writes continues to expire, so a cluster that has run for longer than its retention needs no more disk than before.

**Rejected.** To set `require_first_sent_at` in the map at the raise would also refuse the clients of a cluster that has forgotten nothing.

**Cost.** The clients of a cluster that has forgotten a key must send `first_sent_at` before its raise to version 6. A restore at version 4 counts as that, since it raised the same horizon.
Any other upgraded cluster keeps every key until its operator sets the requirement.

**Remainder.** Until the raise, a key that was already forgotten can apply again: the log of version 5 must keep its effect.

**Tests.** `forgetting_test.go` in `engine` and `outcome`. The simulator used to send no undated write under a finite retention without the requirement, and now does: without the two rules, seed 8 fails. `mutants_forgetting_test.go`.
The engine's tests of expiry now set the requirement after their undated write, and one that expected the second debit expects the refusal.
