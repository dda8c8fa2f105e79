# K138: deletes raise memory after an upgrade

**Found** by an independent model-run test of the fix of [K119](k119-import-of-first-release.md). 10,000 balances from before version 4 took 405 KB, and 645 KB once deleted.

**Cause.** That fix marks every older key as imported. A tombstone has 16 bytes, but a list and a map of them took about 65, more than a small key.

**Fix.** Tombstones of version 4 are kept in sorted runs of at most 128, without an index. An insertion replaces its run, so views share the runs as they shared the list.
They are saved in sorted order, in sections that do not depend on the runs, so that digests agree. Unsorted sections still load.

**Rejected on paper.** A B-tree library leaves about a third of its nodes empty. Tombstones of version 3, about 32 bytes each, keep their order of insertion, which the digests of a mixed cluster depend on.

**Test.** `TestDeletingOldBalancesFreesHalfOfTheirMemory`.

**Cost.** Deleting an imported key copies up to 2 KiB. Its tombstone is still permanent.
