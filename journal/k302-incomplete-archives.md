# K302: a node with one file, or none, counted as having the archive

**Found by** an independent model-run test of the operator's procedures, as leads, and shown by a test of suspected losses.

**Symptom.** Two wiped members turned slow after their first files, and their substitutes fetched nothing. Three nodes had the files, and `status --check` succeeded without two of them.
And `clear-lost-state --all` accepted copies of the data directories that all lacked the subdirectory `archive`.

**Cause.** A former member's request for its release also told the leader that it kept the files, and any one file made it send that request. The checks of `clear-lost-state` ignored files.

**Fix.** A former member that the map still assigns to the shard is never released, so its request has only that second meaning. It now sends none unless it had the archive when it lost the replica, and has neither restarted nor found damage since.
Its silence makes the substitute fetch everything, also under a leader of the previous release, so no message changes. Once substitutes have begun to fetch, the return of a former member no longer stops them, since that member lacks the files of its absence.
The leader pairs each substitute with such a *keeper*, and `--without` counts the substitute only while its keeper remains.

`clear-lost-state` requires for each shard one node that has all files of a catalog with the newest tail, or `--accept-damage`. A node that is cleared by name checks the shards in which it lacks files.

| Option | Why not |
|---|---|
| The leader remembers the member's last report | The leadership often moves together with the slow member's replica |
| A substitute always fetches everything | Each fault of a minute would copy gigabytes beside a slow node |
| Compare the union of all nodes' files | It needs lists of up to 300,000 names, and copies that are all incomplete should be repeated anyway |

**Cost.** The restart of a slow former member now makes its substitutes fetch the old files.

**What remains.** A file that is added between a keeper's last entry and its substitute's copy of the state was on neither, until [K419](k419-pair-without-files.md).

**Tests.** `TestFormerMemberKeepsTheArchiveOnlyWithEveryFile`, `TestCheckMaintenance` and `TestClearLostStateRefusesCopiesWithoutArchive`.
