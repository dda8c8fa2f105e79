# K419: a substitute and its keeper counted as a copy of files that neither had

**Found by** an independent model-run test of the fix of [K302](k302-incomplete-archives.md).

**Symptom.** Two of five members were slow. Their substitutes were down for some seconds under load, and returned by a state copy. 73 of 81 files then had three copies, no shard was below its margin, and `status --check --without` approved the loss of two of the three.

**Cause.** A substitute does not fetch the files that arrive with a whole state. The leader paired any incomplete substitute with any keeper, whatever each lacked.

**Fix.** From protocol version 6 the keeper's request names the last catalog of which it had every file, and the substitute's report names the catalog of its last whole state, which lists all files that it skips.
A name is an applied index and the sum of the files' hashes. The keeper has the skipped files if its index is at least as high, or if the sums are equal. Otherwise the leader makes the substitutes fetch everything after 5 s.
The pair also counts only while the substitute has all other files, by the rule for any member. `assignKeepers` decides for the margin, for `--without` and for the fetches.

| Option | Why not |
|---|---|
| Compare the last tail numbers | A merge during the absence lists a new file of old tails, which neither has |
| Compare only the sums | Under load a keeper that leaves after its substitute has joined has a later catalog |
| Compare only the indexes | A stalled keeper is always behind, even if no file was added |

**Cost.** About 12 bytes in a keeper's request and 16 in a substitute's report. A substitute fetches the whole archive if its keeper had not fetched a file that its state lists, which is likely on a busy shard.
It also does after its own restart, if its checkpoint is later than a file that the keeper lacks.

**What remains.** Until the cluster is raised to version 6, the messages lack the catalogs, and any keeper is paired as before.

**Tests.** `TestSubstituteCountsOnlyIfItsKeeperHasItsMissingFiles`, with the mutants `any_keeper_has_the_old_files` and `substitute_counts_without_new_files`.
