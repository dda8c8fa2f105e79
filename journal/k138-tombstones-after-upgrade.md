# K138: deletes raise memory after an upgrade (open)

**Found** by an independent model-run test of the fix of [K119](k119-import-of-first-release.md). 10,000 balances from before version 4 took 405 KB, and 645 KB once deleted.

**Cause.** That fix marks every older key as imported, and a tombstone of about 65 bytes exceeds a small key.

**Why the fix stays.** Without it a repeated import creates money, which is worse. Imported keys have had such tombstones all along.

**Not attempted.** Sorted runs of 16 bytes would make a tombstone smaller than any key.
