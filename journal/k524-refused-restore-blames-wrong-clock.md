# K524: a refused restore blamed the wrong clock

**Found by** an independent model-run test of the commands under wrong clocks.

**How it showed.** Two of five new nodes were down, one was 20 minutes fast, and the command's clock was 3 s off. `restore` failed after 61 s with "request_id is 1190118 ms ahead of the cluster's time: check the client's clock".

**Cause.** No node agreed with the command's clock, so the restore took the latest time that may be right, which the cluster refused. The refusal is correct: the two slower nodes may be the wrong minority, and [a restore that they date](k453-one-slow-machine-dates-restore.md) lets a resend apply again.

**Fix** (`backup/cluster_clock.go`). The command at once prints how far the clocks differ, which time it takes, and the three remedies. It still refuses, and a repeat then succeeds.

**Rejected.** A wider tolerance for the command's clock would let more pairs of wrong clocks date a restore. Failing whenever the bounds are wide would refuse K453's case, in which the latest time is right.

**Test.** `TestRestoreNamesClocksThatDisagree`.
