# K52: backups and exports deleted or replaced other runs' files

**Found by** independent model-run tests of backups.

| How it showed | Cause | Fix |
|---|---|---|
| A suspended backup resumed after its directory was deleted and written anew, and removed all 130 files | It checked its claim once, and then truncated and removed by path | Every change is a rename to or from a staging directory with a random name |
| Under a parent of mode 0711, a complete backup was deleted | The last step opened the parent to flush it | Parents are flushed first, all the created ones, and an unreadable one is skipped |
| Two exports to one path both exited with 0, in 8 of 40 rounds | The flush lay between the check and the rename | Without `--overwrite` the file is published by `link`, and its directory is flushed |

**Options for the first.** `os.Root` protects against `rm -r DIRECTORY`, but not against `rm -r DIRECTORY/*`, which a mount point needs. Comparing inodes before each change fails because inode numbers are reused,
and a run can be suspended between any check and its change. A lock would refuse the second backup while the first is suspended. A rename through the staging directory is the check and the change in one system call.

On a file system without hard links, an export reserves its name with an empty file and renames over it. `RENAME_NOREPLACE` is missing on NFS and outside Linux.

**Tests.** `TestStaleRunLeavesLaterBackupUnchanged`, `TestOneConcurrentRunClaimsTheDirectory`, `TestFailedRunLeavesDirectoryEmpty`, `TestBackupUnderUnreadableParent`, `TestConcurrentExportsDoNotReplaceEachOther`.

**Cost.** One rename per file. An incomplete backup contains the directory `incomplete` in place of `manifest.json.partial`.

## The fix let a backup succeed without its files

**Found by** an independent model-run test of this fix. After `rm DIRECTORY/*` during a backup, it exited with 0, and shard files were missing.

**Cause.** Without `-r`, `rm` deletes the finished files and skips the staging directory, so every later rename succeeded. The earlier claim was a plain file, which it deleted too.

**Fix.** Before it writes the manifest, a backup reads each file back and compares its SHA-256. Afterwards it checks that each still exists, since the reading can take long.
Metadata would not do: inode numbers are reused, and an overwritten file can keep its size.

**Test.** `TestBackupFailsIfAWrittenFileIsDeletedOrChanged`. It does not cover a deletion between the two checks. **Cost:** one more read of the backup, not timed.
