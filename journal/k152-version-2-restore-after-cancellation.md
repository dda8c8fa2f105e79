# K152: a restore of version 2 still contradicted a cancellation

**Found by** an independent model-run test of [the fix of K5](k5-request-ids-around-a-restore.md).

**How it showed.** An open cluster canceled a request ID, and then accepted a backup with that write, so the caller's new attempt paid twice. It took the `restore` of commit 8f30b3f, or nodes that are held at protocol version 2.

**Cause.** The leader's check copied the version condition of the store's own check. There it keeps old entries' effect; in the leader it only spared old tools a phase that they do not know.

**Fix.** The leader checks every step, for idempotency keys too, and answers one of version 2 with an error in place of that phase.

**Test.** `TestLeaderRefusesVersion2RestoreAfterCancellation`.

**Cost.** None beyond that of K5. A leader of an earlier release still lacks the check.
