# K307: a resend applies twice after `recover drop-file`

**Found by** an independent model-run test of the archive.

**How it shows.** A caller whose clock is 5 minutes ahead sends a keyed write without `first_sent_at`. The file with its outcome is dropped within those minutes. The caller adds its stored time, as the API allows, and the write applies again.

**Cause.** An expiry adds the allowance for the caller's clock to the horizon that stops writes. A drop added it only to the one that stops cancellations. The restore of a salvage that lacks a file added it to neither.

**Fix.** From version 6 a drop raises the one horizon by the allowance, from the last `Freeze` that had an undated record. The raise to version 6 corrects an earlier drop. A restore does the same for a lost file, and a backup says whether a shard needs that.

**Cost.** If that `Freeze` and the file are both younger than 10 minutes, the shard refuses new keyed writes until one has that age. `drop-file` and `restore` say so.
No horizon avoids that: the resend and a new write with the same time are equal in every field. To postpone the drop would refuse the same writes.
A filter in memory of the last 10 minutes' undated identities would avoid it, at a cost to every such write and every checkpoint. It was not built.

The simulator required a new keyed write to apply after every drop. It now accepts `expired` for one within that period, on such a shard only. The independent tests of lost files date their later writes 10 minutes ahead.
A review found that a permanent refusal then passed the simulator, and that no run on real processes wrote with a right clock after a drop. So each simulated run now ends with a write that is dated after that period, and `TestDropsOfDatedWritesDuringMerges` has no undated write.

**Tests.** `TestDropCoversUndatedWriteOfFastCaller`, `TestSalvageCoversUndatedWriteOfFastCaller`, `mutants_forgetting_test.go`. The simulator resends dropped undated writes with a time that is 5 minutes ahead.

## The restore command of cc1d362a

That command computes the horizons itself, without the allowance, and a cluster at version 5 accepts it. The shard's raise to version 6 cannot correct that, since a restored shard has no record of the lost file.
On processes, a write from before a drop in cc1d362a applied twice after that command had restored its backup into nodes of this release.

A node now adds the allowance to that step before its leader logs it, if the horizons require `first_sent_at` and have forgotten a key. The format and the rules of version 5 are unchanged.
The step does not tell a lost file from an expiry, so the allowance is that of an expiry: 10 minutes, or a quarter of a retention below 40 minutes. An expiry's horizon then stays in the past.
Refusing the step would have stopped that command for every backup with a finite retention.

**Cost.** As above, but that command prints no note. With a retention below 40 minutes a clock that is further ahead than its quarter is not covered, and neither is a shard whose leader runs cc1d362a during the restore.

**Test.** `TestHorizonOfOldRestoreAllowsForFastCallers`.
