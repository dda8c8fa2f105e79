# K349: one file without a copy stops its shard's merges, and then its keyed writes

**Found by** an independent model-run test of the journal's caveats.

**How it showed.** One young outcome file was removed from every node, with 256 KiB for filters. After 10 s of keyed writes the shard had 137 files, and 100 of 100 new keyed writes got `ARCHIVE_UNREADABLE`.

**Cause.** The policy knew only the catalog, so it planned the same failing merge for ever. The filters of the new tails then evicted that of the lost file, which nothing can load again. Every check had to read that file.

**Options.**

| Option | Why not |
|---|---|
| Merge without the file | That is a drop, which only an operator may decide: a copy can return |
| Plan only among the runs after the file | The young runs before it lose their filters, and each costs every write a read |
| Skip the inputs of any merge that fails repeatedly | A full disk would look like a lost file |
| Members report the names of their unavailable files | A new field, and no help at version 5. The leader learns them from its own fetches |

**Fix.**

- A run is *blocked* if its next merge would read an unavailable file. The policy plans the sequences between blocked runs separately, newest first. It merges the young runs of an earlier sequence into one once the newer filters begin to evict theirs. History merges leave such a file out too.
- A leader that is a substitute never fetches its old files. While a member reports that some file is unavailable, it treats all of those as blocked.
- The filter of a file that is damaged or unavailable comes first in its shard's allowance. A node that has restarted gets the answer from a peer's filter, as before.
- `filesync` asserts that the catalog would accept each planned task, and `lookup` that each shard stays within its allowance.

**Cost.** None on the request path, and no format changes. While a file is unavailable, a check can read four files on each side of it. If the blocked run is a merge in progress, the hashes beyond the file also visit each of its sources.

**What no fix can do.** If no member has the filter in memory, as for an old file or after all have restarted, nothing shows that a write is new. Writes whose hash is in that file's range are then refused until its repair or drop.

**Tests.** `files_unavailable_test.go` in package `engine`, `TestUnavailableFileBlocksOnlyItsRun`, `TestNewerFiltersNeverEvictThatOfALostFile`, and `mutants_tasks_test.go`.

## A damaged copy of a merged file

A review found that a member whose check of a merged file failed on its own copy kept that copy as intact. It counted as a holder once the others had added the file. If too many copies were damaged, the task waited for its timeout.
After a failed check the member now verifies the file's name. A mismatch makes it fetch the file and check again. A match means a faulty build, which it refuses as before, and now also logs and counts as a failed job. `TestMemberReplacesItsDamagedCopyOfAMergedFile` shows it.
