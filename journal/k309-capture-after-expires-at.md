# K309: a Capture applied after `expires_at` on slow links, and after a restore

**Found** by an independent model-run test of the manual's caveats. The links from 8 of a cell's 13 nodes turned 1.8 s slow, and up to 5 late captures applied. All clocks were right.
The manual also admitted a late `Capture` after the restore of a hold that had opened under fast clocks.

## Slow links

**Cause.** The leader corrected each peer's wall time by the average round trip, which is far too low just after a delay begins. Its own clock made up for at most 0.5 s, since one fast leader must not refuse every `Capture`.

**Fix** (`engine/capture_clock.go`). Nodes already keep bounds on each peer's monotonic clock, which no delay can make wrong. Each frame with such a reading also has the peer's wall time, so the two give bounds on its wall clock.
A `Capture` is compared with the median of the upper bounds. Where the leader's own clock is within a peer's bounds, it stands for that peer. The allowance of 0.5 s is gone.

| Option | Verdict |
|---|---|
| Raise the allowance | Any allowance fails at a longer delay, and a fast leader refuses captures by that much |
| Always the upper bounds | On a network with a delay of 600 ms, right clocks would refuse captures 600 ms early, which was K223 |
| Use these bounds for every wall time | A peer has no upper bound until it has returned a reading, so a fast node would decide alone just after its start. That only refuses a `Capture`, but it could raise a horizon for good |

The first scripted schedules passed without the fix. When most members are slow, the leader holds writes back until its round trips have risen, and it also probes the destination first.
So the test has two slow links beside a slow leader, and only the test on real processes has slow nodes that are no members.

## Restore

**Cause.** Clocks are 50 s fast when a hold of 30 s opens, and are corrected. The hold is backed up, and restored 50 s later. Its `expires_at` is still ahead, and its timeout starts again.
An outage [already lowered](hold-expires-at.md) such an `expires_at` to the end of the timeout. A backup did not, so that slow clocks during a backup would refuse nothing.

**Fix.** One function, `boundExpiresAtMs`, now serves both. It uses the wall time of the last `Advance`. The present time of the node that is read was rejected: after a salvage it can be anything.
A refused `Capture` can be replaced by a new payment, and a late one cannot be undone, so the earlier trade-off was the wrong one.

**Cost.** One more sort of a cell's clocks per tick. If most clocks are slow in the 2 s before a backup, the restored holds refuse captures early by that error. No format changes.

**What remains.** Clocks that are fast from the opening until the backup leave no trace of their error. [Guarantees](../docs/guarantees.md#holds) has that as an assumption.

**Tests.** `TestLongSuddenDelayAdmitsNoCaptureAfterExpiresAt`, `TestCorrectionOfFastClocksPreventsLateCaptureAfterRestore`, and the mutants in `mutants_late_capture_test.go`.
