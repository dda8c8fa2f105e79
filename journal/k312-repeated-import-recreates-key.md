# K312: an import recreates a key that a client has deleted during its run

**Found by** an independent model-run test of the manual's caveats. The case of `--recreate-deleted` was found by reading the first fix.

**How it shows.** An import with `--create-absent` is interrupted. A client empties and deletes an account that the run had not reached. The repeat gives it the file's balance again, so the money exists twice.
With `--recreate-deleted`, the same happened in a first run that was merely slow.

**Cause.** A key left a tombstone only once a run had reached it. And `--recreate-deleted` overrode every tombstone, since none has a version.

**Fix.** From version 6, [every deletion leaves a tombstone while a run is unfinished](import.md#deletions-during-a-run). The shard also lists those deletions with their versions, and a run recreates only a key that was deleted before its start.
The row of an account passes the same check. The repeat of an interrupted `--recreate-deleted` now finishes it, where it used to recreate nothing.

A version in every tombstone was rejected: it would add half to a permanent record, for a question that only unfinished runs ask.

**Cost.** The list has at most 65,536 deletions in a shard, about 3 MB, counts against the memory limit, and is freed with the last unfinished run. After an overflow the earlier runs recreate nothing, and need `--new-run`.

**Tests.** `TestRepeatOfInterruptedImportCreatesNoDeletedKey`, `TestImportRecreatesNoKeyDeletedDuringItsRun`, `TestTrackedRunRecreatesOnlyKeysDeletedBeforeItsStart`, and two mutants.
