# A hold from before an upgrade was captured late

**Superseded** by [an absolute deadline for each hold](hold-expires-at.md), which closed this issue. The rest describes protocol version 4.

**Found by** an independent model-run test of upgrades. Holds that `8f30b3f` or `6a4e5e2` had opened were captured after their timeout, although the version had risen to 4.

**Cause.** Those versions lose time at a restart of all nodes, and version 2 at every change of leader. The upgrade itself does that, before version 4 can record a [gap](k48-outage-not-counted.md#unreachable-survivors).

**Fix.** Their `Advance` entries have a wall time. A store of this release derives the gaps from those that it applies or replays, and keeps them outside its views and its digest, which must equal those of older replicas.
Its leader checks captures against them, and against the last `Advance` while its own first one is pending. The first `Advance` of version 4 replicates the leader's gaps.

| Rejected option | Why |
|---|---|
| Treat every earlier hold as overdue | The upgrade would end holds with a week left |
| One gap for all earlier holds | An outage would shorten the holds that were opened after it |
| Take the wall time from the seals of idempotency keys | A seal can precede a hold by hours, and by another outage |

**Tests.** `TestHoldFromBeforeUpgradeIsNotCapturedLate`, and two mutants.

**Cost.** Up to 20 KB in one `Advance`. The holds that span such a gap depend on wall clocks as after a reboot, and at version 2 all do. A forward step of the wall clocks at version 2 counts as a gap.

**Open.** A checkpoint of version 2 has no wall time for a hold, and one of version 3 only the latest. So time that was lost before the leader's last checkpoint or state copy stays unknown, as does a loss at version 2 that directly follows one, or that precedes the shard's first `Advance`.
Leaders of the earlier releases check nothing, and a backup below version 4 ignores these gaps. The expiry itself stays late by the lost time.

**Unreleased commits.** The new fields are part of version 4, which no release has. An independent model-run test showed what that means for the unreleased dedad21: it takes such a checkpoint for corrupt and deletes it,
and its replicas' digests differ in a mixed cluster. Replicas of 8f30b3f and 6a4e5e2 do not diverge. The changelog says not to mix with or return to such a commit.
