# K13: acknowledged writes in files that a restart would not find

**Found by** a review of the known issues; independent model-run tests then showed each of its three parts.

## Overwritten or deleted files

**Symptom.** After `cp` of an older copy over the files of five running nodes, they acknowledged up to 152 more writes, all lost. If the copy was younger than the last periodic check, they never stopped: 2,492 acknowledged, 2,477 after a restart.

**Cause.** A flush compared only its segment's inode and size, which an overwrite in place keeps.

| Option | Result |
|---|---|
| Read the previous block back after every flush | Exact for that segment, but a direct read on the path of every write |
| Fail at any change time that is not the store's own | `chmod -R`, `touch` or a backup by hard links would stop all nodes at once |
| inotify | Cannot tell own writes from others, and a user has 128 instances |
| A changed time triggers a check of the contents | Chosen |

**Fix.** Each flush reads the change times of its segment (before and after), the manifest and the directory. An unexpected one makes it read blocks back, or run the whole periodic check, before it acknowledges.
An update of the manifest checks first, since it would hide the overwrite.

**Remainder.** A change within one tick of the kernel's coarse clock (up to 4 ms) of the store's own change of the same file has the same time. A whole-directory copy still shows in the manifest; any other is left to the periodic check and the scrub.

## tmpfs

Five nodes on tmpfs passed `status --check`, and a power loss erased everything. Nothing looked at the file system's type. A server now refuses tmpfs and ramfs without `--allow-volatile-storage`, which `dev` and `demo` pass.
`--enable-fault-injection` was not reused as the declaration, because drills set it in production.

## Damage that accumulates

**Symptom.** One inverted byte in each checkpoint of three running nodes went unnoticed. After a restart no key was readable.

**Cause.** A running node never read its files.

**Fix.** A scrub reads every file at up to 5 MiB/s, with 10 s between passes. Failing the node would turn damage on a majority into the very outage, so it repairs from memory:
a checkpoint is written anew; the map, a manifest slot and a segment header are rewritten; for a log block, every shard is checkpointed and the log is truncated past it.
An idle node would never leave its current segment, so truncation can now also move the log's start within one. The manifest could already express that, and no format changes.
A checkpoint that is corrupt at a start is now logged.

**Tests.** `TestFirstAppendAfterOverwriteInPlaceFails`, `TestFirstAppendAfterDeletionOfAnyFileFails`, `TestChangeOfMetadataIsNoFailure`, `TestDataDirectoryOnTmpfsRequiresItsFlag`,
`TestDamageOnAllIdleNodesIsRepairedFromMemory`, `TestScrubAcceptsEveryOwnChange`. `TestOverwriteInPlaceFailsTheStore` required the append after an overwrite to succeed, and now accepts its refusal.

**Cost.** Four more `stat` calls per flush; three block reads per new segment, or when the flusher was descheduled just before its write; 20 background reads a second. A pass over 10 GB takes over half an hour.

**A review** found that no mutant removed the comparison of the open segment's inode and size alone any more. `flush_skips_segment_identity` does, and `TestFirstAppendAfterResizeOfTheOpenSegmentFails` catches it.
