# K467: the bound on a snapshot's steps cost backups their consistency

**Found by** an independent model-run test of [the fix for K446](k446-snapshot-steps-in-flight.md).

**How it showed.** Five real processes had 2,700 shards, a network delay of 150 ms and 200 payments a second. `wqkv backup` exited with 3 and `consistency: transfers`, in two of two runs. The command of `cc1d362a` reached `snapshot`.

**Cause.** With 256 steps per node in flight, a round took three round trips instead of one. The first shards' pause, which is at most 1 s, then ended before the last shards were prepared.

**Fix.** Each attempt that has no error, and whose pause was too short, doubles the limit of the next paused attempt. The first attempt, those without a pause, the renewals and the releases keep the bound, and a failed attempt does not raise it.
The same backup then reached `snapshot`.

**Rejected.** To lift the limit only for the longer pauses. Those are chosen from the earlier rounds' duration, and never used with `--max-pause`.

**Cost.** A round that is slow for lack of CPU time raises the limit too, at worst to all shards as in `cc1d362a`.

**Test.** `TestStepLimitGrowsAfterShortPause`.
